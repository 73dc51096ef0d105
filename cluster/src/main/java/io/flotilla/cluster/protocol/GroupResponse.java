package io.flotilla.cluster.protocol;

import java.util.List;

/** The answer of a node to a request for the leader of a group. */
public sealed interface GroupResponse {
  /** As a leader hint: no leader is known. */
  int NO_LEADER = 0;

  /** The node is not the leader, or lost the leadership while the outcome was open. */
  record NotLeader(int leaderNodeId) implements GroupResponse {}

  record Accepted() implements GroupResponse {}

  record Refused(String reason) implements GroupResponse {}

  /** A result in the encoding that the endpoint defines. */
  record Encoded(byte[] bytes) implements GroupResponse {}

  /** The state directly after a step of a recovery. */
  record Reconciled(Recovery.Inventory inventory) implements GroupResponse {}

  /** The state of each requested move, in request order. */
  record Moves(List<MoveState> states) implements GroupResponse {}

  /**
   * The partitions that the group owns.
   *
   * @param heldBytes the size of sealed copies that other groups have not released yet
   * @param heldPartitionIds the partitions that have such a copy
   * @param drained the group owns and holds nothing and has delivered all its seals and releases,
   *     so it can be deleted unless a move to it is open
   * @param adoptionBlockers the nodes of the voters that adoption of remote history waits for
   */
  record Partitions(
      List<PartitionStatus> partitions,
      long heldBytes,
      int[] heldPartitionIds,
      boolean drained,
      List<Integer> adoptionBlockers)
      implements GroupResponse {}

  /** The state of a move according to the source's committed log. */
  enum MoveState {
    /** Neither sealed nor cancelled. */
    PENDING,
    /** Decided. The source's leader keeps delivering the seal without further requests. */
    SEALED,
    /** The destination has committed the handoff and takes appends. */
    ACTIVATED,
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
