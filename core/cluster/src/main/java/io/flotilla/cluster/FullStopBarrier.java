package io.flotilla.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Endpoint.Empty;
import io.flotilla.common.runtime.Lane;
import io.flotilla.schema.FormatVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds back a data directory below {@link FormatVersion#MIN_RUNNING} until no node runs at its
 * version, and then raises it to that one. The node's storage stays closed meanwhile, so its
 * earlier release can still open it.
 */
public final class FullStopBarrier {
  private record StoredVersion(long clusterId, int formatVersion) {}

  /** Only a release that never runs below {@link FormatVersion#MIN_RUNNING} answers. */
  private static final Endpoint<Empty, StoredVersion> GET_STORED_VERSION =
      Endpoint.create("get-stored-version", Lane.CONTROL, Empty.class, StoredVersion.class);

  private static final Logger LOGGER = LoggerFactory.getLogger(FullStopBarrier.class);
  private static final long LOG_INTERVAL_NANOS = SECONDS.toNanos(10);

  private final ClusterContext context;
  private final IdentityStore identity;
  private final TopologyStore topologies;
  private final AddressStore addresses;
  private long nextLogNanos;

  FullStopBarrier(
      ClusterContext context,
      IdentityStore identity,
      TopologyStore topologies,
      AddressStore addresses) {
    this.context = context;
    this.identity = identity;
    this.topologies = topologies;
    this.addresses = addresses;
    nextLogNanos = context.scheduler().getNanoTime();
    context
        .messenger()
        .serveDiscovery(
            GET_STORED_VERSION,
            (_, _, responder) ->
                responder.accept(
                    new StoredVersion(identity.getClusterId(), identity.getFormatVersion())));
  }

  /** Returns whether the node may open its storage. */
  public boolean isOpen() {
    return identity.findBootstrapRecord() == null
        || identity.getFormatVersion() >= FormatVersion.MIN_RUNNING;
  }

  /**
   * Runs {@code onOpen}, possibly at once, when another member has passed the barrier, or when all
   * nodes other than {@code lostNodeIds} have answered in one round.
   */
  public void waitUntilOpen(List<Integer> lostNodeIds, Runnable onOpen) {
    if (isOpen()) {
      onOpen.run();
    } else {
      runRound(listPeerAddresses(lostNodeIds), onOpen);
    }
  }

  /** Includes the local address. A directory at a new address may only contact its seeds. */
  private Set<String> listPeerAddresses(List<Integer> lostNodeIds) {
    Set<String> peerAddresses = new TreeSet<>(List.of(context.options().peerAddress()));
    if (addresses.findPreviousAddress() != null) {
      peerAddresses.addAll(context.options().seedAddresses());
    }
    for (NodeInfo node : Topologies.listUnretiredNodes(topologies.getTopology())) {
      if (node.nodeId() != context.getNodeId()
          && !lostNodeIds.contains(node.nodeId())
          && addresses.isUsable(node.peerAddress())) {
        peerAddresses.add(node.peerAddress());
      }
    }
    return peerAddresses;
  }

  private void runRound(Set<String> peerAddresses, Runnable onOpen) {
    Set<String> silentAddresses = new TreeSet<>();
    List<StoredVersion> responses = new ArrayList<>();
    for (String address : peerAddresses) {
      context
          .messenger()
          .callAddress(
              address,
              GET_STORED_VERSION,
              new Empty(),
              context.tuning().callTimeoutNanos(),
              response -> {
                if (response == null) {
                  silentAddresses.add(address);
                } else {
                  responses.add(response);
                }
                if (responses.size() + silentAddresses.size() < peerAddresses.size()) {
                  return;
                }
                if (silentAddresses.isEmpty() || responses.stream().anyMatch(this::hasPassed)) {
                  raiseVersion(onOpen);
                } else {
                  logWait(silentAddresses);
                  context
                      .scheduler()
                      .schedule(
                          context.tuning().discoveryIntervalNanos(),
                          () -> runRound(peerAddresses, onOpen));
                }
              });
    }
  }

  private boolean hasPassed(StoredVersion peer) {
    return peer.clusterId == identity.getClusterId()
        && peer.formatVersion >= FormatVersion.MIN_RUNNING;
  }

  private void raiseVersion(Runnable onDurable) {
    LOGGER.info("No node runs an earlier release: formatVersion={}", FormatVersion.MIN_RUNNING);
    identity.saveFormatVersion(FormatVersion.MIN_RUNNING);
    identity.waitForWrites(onDurable);
  }

  private void logWait(Set<String> silentAddresses) {
    long nowNanos = context.scheduler().getNanoTime();
    if (nowNanos - nextLogNanos >= 0) {
      nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
      LOGGER.warn(
          "Waiting for the nodes at {}, which are down or run an earlier release. --data-directory has format version {}, whose upgrade needs a full stop: stop all nodes, and start them with this release. Name permanently lost nodes with --upgrade-without-nodes. Until then, this node can return to its earlier release.",
          silentAddresses,
          Math.max(FormatVersion.FIRST, identity.getFormatVersion()));
    }
  }
}
