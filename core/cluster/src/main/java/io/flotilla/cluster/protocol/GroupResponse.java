package io.flotilla.cluster.protocol;

import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import java.util.List;
import java.util.Map;

/** The answer of a node to a request for the leader of a group. */
public sealed interface GroupResponse {
  /** As a leader hint: no leader is known. */
  int NO_LEADER = 0;

  /** The node is not the leader, or lost the leadership while the outcome was open. */
  @Tag(0xb73c519c)
  record NotLeader(int leaderNodeId) implements GroupResponse {}

  @Tag(0x83e903c7)
  record Accepted() implements GroupResponse {}

  @Tag(0xa3ecbab0)
  record Refused(String reason) implements GroupResponse {}

  /**
   * A committed deletion. {@code firstLeaderEpoch} exceeds the epochs of its partitions, and {@code
   * endOffsetsById} their offsets.
   */
  @Tag(20)
  @Since(2)
  record Deleted(int firstLeaderEpoch, @Since(5) Map<Integer, Long> endOffsetsById)
      implements GroupResponse {}

  /** The committed end of imports. {@code endOffsetsById} includes the gaps that it has left. */
  @Tag(7300)
  @Since(5)
  record ImportsEnded(Map<Integer, Long> endOffsetsById) implements GroupResponse {}

  /** A result in the encoding that the endpoint defines. */
  @Tag(0x036a1cee)
  record Encoded(byte[] bytes) implements GroupResponse {}

  /** The state directly after a step of a recovery. */
  @Tag(0x9bc79af6)
  record Reconciled(Recovery.Inventory inventory) implements GroupResponse {}

  /** The state of each requested move, in request order. */
  @Tag(0x04714ea2)
  record Moves(List<MoveState> states) implements GroupResponse {}

  /**
   * The partitions that the group owns.
   *
   * @param heldBytes the size of sealed copies that other groups have not released yet
   * @param heldPartitionIds the partitions that have such a copy
   * @param drained the group owns and holds nothing and has delivered all its seals and releases,
   *     so it can be deleted unless a move to it is open
   * @param adoptionBlockers the nodes of the voters that adoption of remote history waits for
   * @param copyingSalvagedHistory a recovery has found history on its voters that no quorum has yet
   */
  @Tag(0x793b26e9)
  record Partitions(
      List<PartitionStatus> partitions,
      long heldBytes,
      int[] heldPartitionIds,
      boolean drained,
      List<Integer> adoptionBlockers,
      @Since(4) boolean copyingSalvagedHistory)
      implements GroupResponse {}

  /** The state of a move according to the source's committed log. */
  enum MoveState {
    /** Neither sealed nor cancelled. */
    @Tag(0x021c1577)
    PENDING,
    /** Decided. The source's leader keeps delivering the seal without further requests. */
    @Tag(0x918d435c)
    SEALED,
    /** The destination has committed the handoff and takes appends. */
    @Tag(0xb246d9b1)
    ACTIVATED,
    @Tag(0xc2803931)
    CANCELLED
  }

  /**
   * An owned partition.
   *
   * @param sizeBytes all its history, local or remote
   * @param remoteBytes history that is not adopted yet
   * @param uncopiedBytes the part of {@code remoteBytes} that the slowest voter still lacks
   * @param settled all history is adopted and every former holder has committed its release
   */
  record PartitionStatus(
      int partitionId,
      int epoch,
      long startOffset,
      long endOffset,
      long sizeBytes,
      long remoteBytes,
      long uncopiedBytes,
      boolean settled,
      double appendsPerSecond,
      double bytesPerSecond) {}
}
