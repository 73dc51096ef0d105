package io.flotilla.node.replica;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.raft.Member;
import io.flotilla.raft.RaftMessage;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Carries Raft messages. Those of one burst to one node share a frame per lane, over all groups.
 */
final class RaftNetwork {
  private static final Endpoint<Frame, Endpoint.Empty> CONTROL =
      Endpoint.createOneWay("raft-control", Lane.CONTROL, Frame.class);
  private static final Endpoint<Frame, Endpoint.Empty> REPLICATION =
      Endpoint.createOneWay("raft-replication", Lane.REPLICATION, Frame.class);

  /** Keeps a frame of the largest append requests below the transport's limit. */
  private static final int MAX_REPLICATION_ENVELOPES = 8;

  record Envelope(int groupId, Member sender, long recipientReplicaId, RaftMessage message) {}

  private record Frame(List<Envelope> envelopes) {}

  private final Messenger messenger;
  private final Int2ObjectMap<List<Envelope>> controlByNode = new Int2ObjectLinkedOpenHashMap<>();
  private final Int2ObjectMap<List<Envelope>> replicationByNode =
      new Int2ObjectLinkedOpenHashMap<>();

  RaftNetwork(Messenger messenger, Consumer<Envelope> receiver) {
    this.messenger = messenger;
    messenger.serve(CONTROL, (_, frame, _) -> frame.envelopes.forEach(receiver));
    messenger.serve(REPLICATION, (_, frame, _) -> frame.envelopes.forEach(receiver));
  }

  void queueEnvelope(int nodeId, Envelope envelope) {
    boolean control = envelope.message.isControl();
    List<Envelope> envelopes =
        (control ? controlByNode : replicationByNode)
            .computeIfAbsent(nodeId, _ -> new ArrayList<>());
    envelopes.add(envelope);
    if (!control && envelopes.size() == MAX_REPLICATION_ENVELOPES) {
      messenger.send(nodeId, REPLICATION, new Frame(replicationByNode.remove(nodeId)));
    }
  }

  void sendFrames() {
    sendFrames(controlByNode, CONTROL);
    sendFrames(replicationByNode, REPLICATION);
  }

  private void sendFrames(
      Int2ObjectMap<List<Envelope>> envelopesByNode, Endpoint<Frame, ?> endpoint) {
    for (Int2ObjectMap.Entry<List<Envelope>> entry : envelopesByNode.int2ObjectEntrySet()) {
      messenger.send(entry.getIntKey(), endpoint, new Frame(entry.getValue()));
    }
    envelopesByNode.clear();
  }
}
