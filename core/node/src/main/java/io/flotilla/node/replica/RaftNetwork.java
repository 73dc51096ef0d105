package io.flotilla.node.replica;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.node.context.DiskSpaceMonitor;
import io.flotilla.node.rollback.StartRegistration;
import io.flotilla.raft.Entry;
import io.flotilla.raft.Member;
import io.flotilla.raft.RaftMessage;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Carries Raft messages. Those of one burst to one node share a frame per lane, over all groups.
 */
public final class RaftNetwork {
  private static final Endpoint<Frame, Endpoint.Empty> CONTROL =
      Endpoint.createOneWay("raft-control", Lane.CONTROL, Frame.class);
  private static final Endpoint<Frame, Endpoint.Empty> REPLICATION =
      Endpoint.createOneWay("raft-replication", Lane.REPLICATION, Frame.class);

  /** Keeps a frame of append requests far below the transport's limit. */
  private static final int MAX_REPLICATION_ENVELOPES = 8;

  /**
   * A message of this size ends its frame, which then stays in the CPU's cache from its encoding to
   * the socket, and reaches the follower sooner (journal/experiments/saturated-group.md).
   */
  private static final int LARGE_MESSAGE_BYTES = 64 << 10;

  public record Envelope(
      int groupId, Member sender, long recipientReplicaId, RaftMessage message) {}

  private record Frame(boolean senderDiskFull, List<Envelope> envelopes) {}

  private final Messenger messenger;
  private final DiskSpaceMonitor diskMonitor;
  private final StartRegistration registration;
  private final Consumer<Envelope> receiver;
  private final IntSet fullNodeIds = new IntOpenHashSet();
  private final Int2ObjectMap<List<Envelope>> controlByNode = new Int2ObjectLinkedOpenHashMap<>();
  private final Int2ObjectMap<List<Envelope>> replicationByNode =
      new Int2ObjectLinkedOpenHashMap<>();

  public RaftNetwork(
      Messenger messenger,
      DiskSpaceMonitor diskMonitor,
      StartRegistration registration,
      Consumer<Envelope> receiver) {
    this.registration = registration;
    this.messenger = messenger;
    this.diskMonitor = diskMonitor;
    this.receiver = receiver;
    messenger.serve(CONTROL, (nodeId, frame, _) -> receiveFrame(nodeId, frame));
    messenger.serve(REPLICATION, (nodeId, frame, _) -> receiveFrame(nodeId, frame));
  }

  /** Returns whether the disk of {@code nodeId} was full when its last frame was sent. */
  boolean isDiskFull(int nodeId) {
    return nodeId == messenger.getLocalNodeId()
        ? diskMonitor.isDiskFull()
        : fullNodeIds.contains(nodeId);
  }

  boolean hasFullPeer() {
    return !fullNodeIds.isEmpty();
  }

  void queueEnvelope(int nodeId, Envelope envelope) {
    boolean control = envelope.message.isControl();
    List<Envelope> envelopes =
        (control ? controlByNode : replicationByNode)
            .computeIfAbsent(nodeId, _ -> new ArrayList<>());
    envelopes.add(envelope);
    if (!control && (envelopes.size() == MAX_REPLICATION_ENVELOPES || isLarge(envelope.message))) {
      messenger.send(
          nodeId,
          REPLICATION,
          new Frame(diskMonitor.isDiskFull(), replicationByNode.remove(nodeId)));
    }
  }

  public void sendFrames() {
    sendFrames(controlByNode, CONTROL);
    sendFrames(replicationByNode, REPLICATION);
  }

  private static boolean isLarge(RaftMessage message) {
    long sizeBytes = 0;
    if (message instanceof RaftMessage.AppendRequest request) {
      for (Entry entry : request.entries()) {
        sizeBytes += entry.getSizeBytes();
      }
    }
    return sizeBytes >= LARGE_MESSAGE_BYTES;
  }

  private void receiveFrame(int nodeId, Frame frame) {
    if (frame.senderDiskFull) {
      fullNodeIds.add(nodeId);
    } else {
      fullNodeIds.remove(nodeId);
    }
    registration.deliverFrame(nodeId, () -> frame.envelopes.forEach(receiver));
  }

  private void sendFrames(
      Int2ObjectMap<List<Envelope>> envelopesByNode, Endpoint<Frame, ?> endpoint) {
    for (Int2ObjectMap.Entry<List<Envelope>> entry : envelopesByNode.int2ObjectEntrySet()) {
      messenger.send(
          entry.getIntKey(), endpoint, new Frame(diskMonitor.isDiskFull(), entry.getValue()));
    }
    envelopesByNode.clear();
  }
}
