package io.flotilla.cluster.protocol;

import io.flotilla.raft.Member;
import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import java.util.List;
import java.util.Map;

/**
 * A request of the controller to a group's leader, sent to {@link ControlEndpoints#GROUP}. Each is
 * idempotent. Membership requests apply to the catalog group too, and are refused unless {@code
 * configurationIndex} is that of the current configuration; {@link NodeReport} shows their effect.
 */
public sealed interface GroupRequest {
  int groupId();

  /** A request about the members of any group. */
  sealed interface MembershipRequest extends GroupRequest {}

  /** A request about the partitions of a data group. */
  sealed interface PartitionRequest extends GroupRequest {
    /**
     * Returns the group's generation according to the catalog. A leader of a lower generation was
     * elected by lost members, and answers {@link GroupResponse.NotLeader}.
     */
    long generation();
  }

  /** A request that changes partitions without naming an ownership epoch. */
  sealed interface FencedRequest extends PartitionRequest {
    /**
     * Returns the catalog's fence epoch. A leader with a higher one answers {@link
     * GroupResponse.Refused}: the request is delayed, or from a lost catalog.
     */
    int fenceEpoch();
  }

  @Tag(0xeb960e30)
  record AddLearner(int groupId, long configurationIndex, Member learner)
      implements MembershipRequest {}

  @Tag(0x79e7ccad)
  record RemoveLearner(int groupId, long configurationIndex, long replicaId)
      implements MembershipRequest {}

  /**
   * Starts the joint change that promotes a learner and demotes a voter to learner; the group
   * finishes it alone. Refused, with the reason, until the learner is current, so repeat it. A
   * leader that is itself the outgoing voter starts a leadership transfer and refuses. If both IDs
   * are the learner's, no voter is demoted.
   */
  @Tag(0x24c64c94)
  record ReplaceVoter(
      int groupId, long configurationIndex, long learnerReplicaId, long outgoingReplicaId)
      implements MembershipRequest {
    /** Part of the refusal for a learner that copies no faster than its group appends. */
    public static final String SLOW_COPY_REASON = "cannot keep up";
  }

  /**
   * Starts the joint change that demotes a voter to learner, without a successor. A leader that is
   * itself that voter starts a leadership transfer and refuses.
   */
  @Tag(6400)
  @Since(4)
  record RemoveVoter(int groupId, long configurationIndex, long replicaId)
      implements MembershipRequest {}

  /** Starts a leadership transfer, which can still fail. */
  @Tag(0x13b81930)
  record TransferLeadership(int groupId, long replicaId) implements MembershipRequest {}

  /** Creates empty partitions with ownership epoch 1. Answered after the commit. */
  @Tag(0x3cfd0105)
  record CreatePartitions(
      int groupId,
      int[] partitionIds,
      @Since(2) int firstLeaderEpoch,
      @Since(2) long generation,
      @Since(2) int fenceEpoch,
      @Since(4) List<Integer> importingIds,
      @Since(5) Map<Integer, Long> firstOffsetsById)
      implements FencedRequest {}

  /** Deletes partitions that have no open move, with their history. Answered after the commit. */
  @Tag(0x758716f4)
  record DeletePartitions(
      int groupId, int[] partitionIds, @Since(2) long generation, @Since(2) int fenceEpoch)
      implements FencedRequest {}

  /**
   * Asks the source group to run Prepare, Seal and Activate. Answered with {@link
   * GroupResponse.Moves} when each handoff has finished or failed, or else after 400 ms. Repeat it
   * for the partitions that are still pending. The group bounds the size of its own batches.
   */
  @Tag(0x180dd3a0)
  record StartMoves(
      int groupId,
      int destinationGroupId,
      List<Move> moves,
      @Since(2) long generation,
      @Since(2) long destinationGeneration)
      implements PartitionRequest {}

  /**
   * Commits a cancellation in the source's log, where it wins against the seal or loses. Answered
   * with {@link GroupResponse.Moves}. Send {@link DiscardPrepared} for the cancelled ones.
   */
  @Tag(0x04bcc448)
  record CancelMoves(int groupId, List<Move> moves, @Since(2) long generation)
      implements PartitionRequest {}

  /** Frees, in the destination, what Prepare stored for moves that the source has cancelled. */
  @Tag(0x767c3adb)
  record DiscardPrepared(int groupId, List<Move> moves, @Since(2) long generation)
      implements PartitionRequest {}

  /**
   * Commits a step of the recovery that {@code fenceEpoch} names, after which no move up to that
   * epoch is sealed. Answered with {@link GroupResponse.Reconciled}.
   */
  @Tag(0xb271cb2e)
  record Reconcile(int groupId, int fenceEpoch, Recovery.Step step, @Since(2) long generation)
      implements PartitionRequest {}

  /** Makes partitions that a recovery has left read-only writable. Answered after the commit. */
  @Tag(0xaae69ef6)
  record ResumePartitions(
      int groupId, List<Integer> partitionIds, @Since(2) long generation, @Since(2) int fenceEpoch)
      implements FencedRequest {}

  /** Makes importing partitions writable. Refused unless the group owns all of them. */
  @Tag(4400)
  @Since(4)
  record EndImports(
      int groupId,
      List<Integer> partitionIds,
      long generation,
      int fenceEpoch,
      @Since(5) long gapLength,
      @Since(5) Map<Integer, Long> minOffsetsById)
      implements FencedRequest {}

  /** Answered with {@link GroupResponse.Partitions}, after a ReadIndex check. */
  @Tag(0xb01dd814)
  record DescribePartitions(int groupId, @Since(2) long generation) implements PartitionRequest {}

  /**
   * One attempt to move a partition.
   *
   * @param epoch the ownership epoch at the destination: higher than that of any earlier attempt
   */
  record Move(int partitionId, int epoch) {}
}
