package io.flotilla.node.rollback;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.FormatUpgrade;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.rollback.PeerStartCounters.Registration;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Withholds a peer's Raft messages until that peer has stored this node's start counter.
 *
 * <p>A data directory that continues on another machine finds no {@link VolatileMarker} there, and
 * raises its counter. The old directory still matches the marker of the former machine, but it gets
 * no vote, request or entry from a peer without learning of the higher counter first.
 */
public final class StartRegistration {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** A peer loses the counter with its disk. */
  private static final long RENEWAL_INTERVAL_NANOS = SECONDS.toNanos(2);

  /** Raft repeats the messages of a dropped frame. */
  private static final int MAX_DEFERRED_FRAMES = 16;

  /** The format version of the first release that stores counters. */
  private static final int MIN_FORMAT_VERSION = 4;

  private static final class Peer {
    final ArrayDeque<Runnable> deferredDeliveries = new ArrayDeque<>();
    long lastRequestNanos;
    boolean admitted;
  }

  private final Messenger messenger;
  private final Scheduler scheduler;
  private final LongConsumer counterListener;
  private final Int2ObjectMap<Peer> peers = new Int2ObjectOpenHashMap<>();
  private @Nullable Registration registration;

  /** {@code counterListener} gets the other counter that a peer knows, before its admission. */
  StartRegistration(Messenger messenger, Scheduler scheduler, LongConsumer counterListener) {
    this.messenger = messenger;
    this.scheduler = scheduler;
    this.counterListener = counterListener;
  }

  /** Runs {@code delivery} of a frame from {@code nodeId} now, after the registration or never. */
  public void deliverFrame(int nodeId, Runnable delivery) {
    Peer peer = registerIfDue(nodeId, RENEWAL_INTERVAL_NANOS);
    if (peer.admitted) {
      delivery.run();
    } else if (peer.deferredDeliveries.size() < MAX_DEFERRED_FRAMES) {
      peer.deferredDeliveries.add(delivery);
    }
  }

  /** Registers with a node that sends no Raft messages, unless it has stored the counter. */
  void registerOnce(int nodeId) {
    registerIfDue(nodeId, /* renewalIntervalNanos= */ Long.MAX_VALUE);
  }

  private Peer registerIfDue(int nodeId, long renewalIntervalNanos) {
    Peer peer = peers.get(nodeId);
    if (peer == null) {
      peer = new Peer();
      peers.put(nodeId, peer);
      registerStart(nodeId, peer);
    } else if (scheduler.getNanoTime() - peer.lastRequestNanos
        >= (peer.admitted ? renewalIntervalNanos : RETRY_INTERVAL_NANOS)) {
      registerStart(nodeId, peer);
    }
    return peer;
  }

  /** Registers with each peer anew. Null admits no peer, while a new counter is not durable. */
  void setRegistration(@Nullable Registration updated) {
    registration = updated;
    peers.clear();
  }

  private void registerStart(int nodeId, Peer peer) {
    Registration request = registration;
    if (request == null) {
      return;
    }
    peer.lastRequestNanos = scheduler.getNanoTime();
    messenger.call(
        nodeId,
        PeerStartCounters.REGISTER_START,
        request,
        TIMEOUT_NANOS,
        acknowledgment -> {
          if (acknowledgment != null && request.equals(registration)) {
            counterListener.accept(acknowledgment.otherCounter());
            admitPeer(peer, request);
          }
        });
    if (!peer.admitted && messenger.getFormatVersion() < MIN_FORMAT_VERSION) {
      messenger.call(
          nodeId,
          FormatUpgrade.GET_RELEASE,
          new Endpoint.Empty(),
          TIMEOUT_NANOS,
          release -> {
            if (release != null && release.formatVersion() < MIN_FORMAT_VERSION) {
              admitPeer(peer, request);
            }
          });
    }
  }

  private void admitPeer(Peer peer, Registration request) {
    peer.admitted = request.equals(registration);
    while (peer.admitted && !peer.deferredDeliveries.isEmpty()) {
      peer.deferredDeliveries.removeFirst().run();
    }
  }
}
