package io.flotilla.simulator.cluster;

import io.flotilla.common.codec.Codec;
import io.flotilla.raft.Member;
import io.flotilla.raft.RaftMessage;
import java.nio.ByteBuffer;
import java.util.List;

/** A Raft message of the control lane, with the wire layout of a node's envelope. */
public record ControlMessage(
    int groupId, Member sender, long recipientReplicaId, RaftMessage message) {
  private static final int ENDPOINT_POSITION = 16;
  private static final int HEADER_BYTES = 28;
  private static final int ENDPOINT_HASH = "raft-control".hashCode();
  private static final Codec<Frame> CODEC = Codec.create(Frame.class);

  private record Frame(boolean senderDiskFull, List<ControlMessage> messages) {}

  /** Returns no messages for a frame of another endpoint. */
  static List<ControlMessage> parseFrame(byte[] frame) {
    ByteBuffer source = ByteBuffer.wrap(frame);
    return source.getInt(ENDPOINT_POSITION) == ENDPOINT_HASH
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
