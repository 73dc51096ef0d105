package io.flotilla.catalog.state;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.cluster.protocol.BootstrapRecord;
import io.flotilla.cluster.protocol.ChangeId;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.codec.Codec;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.raft.Configuration;
import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the catalog's log. Its proposer may have seen an older state, so each is validated
 * when it is applied, and changes nothing if its precondition no longer holds.
 */
public sealed interface CatalogCommand {
  Codec<CatalogCommand> CODEC = Codec.create(CatalogCommand.class);

  /** Returns this command with the parts of its {@link ChangeId}, if the version vector has one. */
  default CatalogCommand withChangeId(long id, boolean withDigest) {
    return this;
  }

  private static long computeDigest(CatalogCommand command, boolean withDigest) {
    return withDigest
        ? UUID.nameUUIDFromBytes(CODEC.encode(command)).getMostSignificantBits()
        : ChangeId.NO_DIGEST;
  }

  /** The first command. {@code groupNodeIds} has the nodes of data groups 1, 2, and so on. */
  @Tag(0x040ea762)
  record Found(BootstrapRecord bootstrapRecord, List<List<Integer>> groupNodeIds)
      implements CatalogCommand {}

  /**
   * Adds a node or updates its description. Without {@code keepsRetirement}, a new directory ends a
   * retirement.
   */
  @Tag(0xa3fe9b65)
  record RegisterNode(NodeInfo node, @Since(2) boolean keepsRetirement) implements CatalogCommand {}

  /** Ends the retirement of these nodes. */
  @Tag(40)
  @Since(2)
  record ReinstateNodes(List<Integer> nodeIds) implements CatalogCommand {}

  /** Records a configuration that the group has committed. */
  @Tag(0x4f3c4c05)
  record RecordConfiguration(int groupId, Configuration configuration) implements CatalogCommand {}

  @Tag(0x1a93edc9)
  record BeginReplacement(int groupId, long outgoingReplicaId, int targetNodeId, long operationId)
      implements CatalogCommand {}

  @Tag(0x4f7eb87d)
  record AbandonReplacement(int groupId, long incomingReplicaId) implements CatalogCommand {}

  /**
   * Substitutes a group with a new ID for one that never had a leader. With the same ID, the first
   * replicas could return and form a second group.
   *
   * @param persistsSubstitute whether snapshots keep the new ID for the moves that name the old one
   */
  @Tag(0x504ff6b0)
  record RecreateGroup(int groupId, List<Integer> nodeIds, @Since(3) boolean persistsSubstitute)
      implements CatalogCommand {}

  /** Deletes a dropped group that was seen to be drained. */
  @Tag(0x1f38fb74)
  record DeleteGroup(int groupId) implements CatalogCommand {}

  /** With {@code atomic}, creates nothing unless every topic is new and within the limits. */
  @Tag(0x66c30d60)
  record CreateTopics(
      List<TopicDefinition> topics, boolean atomic, @Since(4) List<Integer> stoppedGroupIds)
      implements CatalogCommand {
    public CreateTopics(List<TopicDefinition> topics, boolean atomic) {
      this(topics, atomic, List.of());
    }
  }

  /** {@code topicId} is chosen by the requester, which recognizes its own topic by it. */
  record TopicDefinition(
      String name,
      UUID topicId,
      int partitionCount,
      Retention retention,
      @Since(4) @Nullable UUID importId,
      @Since(4) Map<String, String> settings) {
    public TopicDefinition(String name, UUID topicId, int partitionCount, Retention retention) {
      this(name, topicId, partitionCount, retention, null, Map.of());
    }
  }

  /** A raised topics version and the {@link ChangeId} expose the loss of this entry. */
  @Tag(0xe49d8554)
  record ChangeAccess(
      AccessChange change,
      @Since(3) boolean raisesTopicsVersion,
      @Since(3) long leadershipId,
      @Since(4) long atMillis,
      @Since(5) long digest)
      implements CatalogCommand {
    public ChangeAccess(AccessChange change) {
      this(change, /* atMillis= */ 0);
    }

    /** A deletion revokes the certificates issued until {@code atMillis}, unless that is 0. */
    public ChangeAccess(AccessChange change, long atMillis) {
      this(
          change,
          /* raisesTopicsVersion= */ true,
          ChangeId.NO_LEADERSHIP_ID,
          atMillis,
          ChangeId.NO_DIGEST);
    }

    @Override
    public CatalogCommand withChangeId(long id, boolean withDigest) {
      return new ChangeAccess(
          change, raisesTopicsVersion, id, atMillis, computeDigest(this, withDigest));
    }
  }

  /**
   * Gives a topic to the partitions that a recovery has found, but whose topic no node has kept.
   */
  @Tag(4201)
  @Since(4)
  record AdoptOrphanPartitions() implements CatalogCommand {}

  /** Replaces a key that clients can compute. */
  @Tag(4200)
  @Since(4)
  record SetDecoyKey(UUID key) implements CatalogCommand {}

  /** Records that the owner has committed the creation of these partitions. */
  @Tag(0xa4cedd89)
  record ConfirmPartitions(int groupId, int[] partitionIds) implements CatalogCommand {}

  /** Opens the operation's planned moves of these partitions, each with its next epoch. */
  @Tag(0xb81cb3b9)
  record BeginMoves(long operationId, int[] partitionIds) implements CatalogCommand {}

  /** Records the outcomes that the source groups have committed. */
  @Tag(0x69b47ac7)
  record EndMoves(List<GroupRequest.Move> activated, List<GroupRequest.Move> cancelled)
      implements CatalogCommand {}

  /** Records that the destination has discarded what it prepared for cancelled moves. */
  @Tag(0x1dac40b5)
  record ForgetMoves(List<GroupRequest.Move> moves) implements CatalogCommand {}

  @Tag(0x8eee080f)
  record SubmitOperation(String requestId, OperationSpec spec, long atMillis)
      implements CatalogCommand {}

  @Tag(0x1242cb45)
  record StartOperation(long operationId, Plan plan) implements CatalogCommand {}

  @Tag(0x946b1010)
  record SetPaused(long operationId, boolean paused) implements CatalogCommand {}

  @Tag(0x164a70ef)
  record RecordHandoff(long operationId, long atMillis) implements CatalogCommand {}

  @Tag(0xd53f95f4)
  record FinishOperation(long operationId, CatalogOperation.Outcome outcome)
      implements CatalogCommand {}

  /**
   * Applies each change that is valid. All have a topic ID.
   *
   * @param recordsDeletions whether the creation of a deleted topic can no longer be repeated
   */
  @Tag(0x05b8a914)
  record ChangeTopics(
      List<TopicChange> changes,
      @Since(3) boolean recordsDeletions,
      @Since(3) long leadershipId,
      @Since(4) boolean recordsNames,
      @Since(4) List<Integer> stoppedGroupIds,
      @Since(5) long digest)
      implements CatalogCommand {
    public ChangeTopics(List<TopicChange> changes) {
      this(changes, /* recordsNames= */ false, List.of());
    }

    /** See {@link CatalogState#wasNameDeleted} for {@code recordsNames}. */
    public ChangeTopics(
        List<TopicChange> changes, boolean recordsNames, List<Integer> stoppedGroupIds) {
      this(
          changes,
          /* recordsDeletions= */ true,
          ChangeId.NO_LEADERSHIP_ID,
          recordsNames,
          stoppedGroupIds,
          ChangeId.NO_DIGEST);
    }

    @Override
    public CatalogCommand withChangeId(long id, boolean withDigest) {
      return new ChangeTopics(
          changes,
          recordsDeletions,
          id,
          recordsNames,
          stoppedGroupIds,
          computeDigest(this, withDigest));
    }
  }

  /** Records that the owner has committed the deletion of these partitions. */
  @Tag(0x3107268e)
  record ConfirmDeletion(
      int[] partitionIds,
      @Since(2) int firstLeaderEpoch,
      @Since(5) Map<Integer, Long> endOffsetsById)
      implements CatalogCommand {}

  /** Starts or ends maintenance. A start has no effect if it would leave a group no quorum. */
  @Tag(0x47717971)
  record SetMaintenance(List<Integer> nodeIds, boolean enabled) implements CatalogCommand {}

  @Tag(0x02fe6990)
  record SetDegraded(int nodeId, boolean degraded) implements CatalogCommand {}

  /** A null {@code value} restores the default. */
  @Tag(0x9e6f73ae)
  record SetSetting(ClusterSetting setting, @Nullable Long value) implements CatalogCommand {}

  /**
   * Begins a generation of a data group, at {@code firstIndex}, with one voter on {@code nodeId}.
   */
  @Tag(0x2aa1d33e)
  record BeginRecovery(
      int groupId, int nodeId, long firstIndex, @Since(4) List<Integer> lostNodeIds)
      implements CatalogCommand {}

  /** A node that a recovery has named as lost is running, so its copies count again. */
  @Tag(4501)
  @Since(4)
  record RevokeLoss(int nodeId) implements CatalogCommand {}

  /** A partition approaches the resume offset of the next recovery, which must therefore rise. */
  @Tag(5200)
  @Since(4)
  record RaiseMinFenceEpoch(int epoch) implements CatalogCommand {}

  /**
   * Records the nodes on which a dry run has found replicas, or none once the group has a leader.
   */
  @Tag(0x5b7e21c9)
  @Since(3)
  record RecordSurvivors(int groupId, List<Integer> nodeIds) implements CatalogCommand {}

  /** Only release 0.3 proposes this, and reads its effect. */
  @Tag(0x3c41d7a6)
  @Since(3)
  record SetEpochsUnverified(boolean unverified) implements CatalogCommand {}

  /**
   * The first command of a recovered catalog. {@code topology} can be newer than its state.
   *
   * @param keepsTopics the state can be a backup, so the topology deletes no topic or group and
   *     lowers no retention limit
   * @param revertsVoterCounts whether a cancelled change of the replication factor is reverted
   */
  @Tag(0xdb107e35)
  record RecoverCatalog(
      Configuration configuration,
      Topology topology,
      @Since(3) boolean keepsTopics,
      @Since(5) boolean revertsVoterCounts)
      implements CatalogCommand {}

  /** Only releases 0.2 and 0.3 propose this; see {@link MergeReplay}. */
  @Tag(20)
  @Since(2)
  record MergeTopology(
      Topology topology,
      List<Integer> deletedGroupIds,
      @Since(3) boolean comparesTopicsVersions,
      @Since(3) boolean skipsOperationIds)
      implements CatalogCommand {}

  /** Records the reconciled owners by partition ID, and ends all open moves. */
  @Tag(0xc388f968)
  record FinishRecovery(
      int fenceEpoch,
      Map<Integer, Integer> owners,
      List<Integer> readOnlyIds,
      @Since(2) int firstLeaderEpoch)
      implements CatalogCommand {}

  @Tag(0xaae69ef6)
  record ResumePartitions(List<Integer> partitionIds) implements CatalogCommand {}

  /** Has no effect while an operation changes the catalog's voter count. */
  @Tag(6300)
  @Since(4)
  record SetCatalogVoterCount(int voterCount) implements CatalogCommand {}

  /** Gives a group one of the voters that it lacks. */
  @Tag(0x11270ea5)
  record BeginAddition(int groupId, int targetNodeId) implements CatalogCommand {}
}
