package io.flotilla.simulator.cluster;

import io.flotilla.common.codec.Codec;
import io.flotilla.raft.Member;
import io.flotilla.raft.RaftMessage;
import java.nio.ByteBuffer;
import java.util.List;

/** A Raft message, with the wire layout of a node's envelope. */
public record SentMessage(
    int groupId, Member sender, long recipientReplicaId, RaftMessage message) {
  private static final int ENDPOINT_POSITION = 16;
  private static final int HEADER_BYTES = 28;
  private static final List<Integer> ENDPOINT_HASHES =
      List.of("raft-control".hashCode(), "raft-replication".hashCode());
  private static final Codec<Frame> CODEC = Codec.create(Frame.class);

  private record Frame(boolean senderDiskFull, List<SentMessage> messages) {}

  public static boolean isRaftEndpoint(int endpointHash) {
    return ENDPOINT_HASHES.contains(endpointHash);
  }

  /** Returns no messages for a frame of another endpoint. */
  static List<SentMessage> parseFrame(byte[] frame) {
    ByteBuffer source = ByteBuffer.wrap(frame);
    return isRaftEndpoint(source.getInt(ENDPOINT_POSITION))
        ? CODEC.decode(source.position(HEADER_BYTES)).messages
        : List.of();
  }

  /** Returns whether this grants a vote. A pre-vote does not count. */
  public boolean isGrantedVote() {
    return message instanceof RaftMessage.VoteResponse vote
        && vote.granted()
        && vote.kind() != RaftMessage.VoteKind.PRE_VOTE;
  }
}
