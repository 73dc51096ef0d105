package io.flotilla.catalog.state;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.cluster.protocol.Founding;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.codec.Codec;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.raft.Configuration;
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

  /** The first command. {@code groupNodeIds} has the nodes of data groups 1, 2, and so on. */
  record Found(Founding founding, List<List<Integer>> groupNodeIds) implements CatalogCommand {}

  /** Adds a node or updates its description. */
  record RegisterNode(NodeInfo node) implements CatalogCommand {}

  /** Records a configuration that the group has committed. */
  record RecordConfiguration(int groupId, Configuration configuration) implements CatalogCommand {}

  record BeginReplacement(int groupId, long outgoingReplicaId, int targetNodeId, long operationId)
      implements CatalogCommand {}

  record AbandonReplacement(int groupId, long incomingReplicaId) implements CatalogCommand {}

  /**
   * Substitutes a group with a new ID for one that never had a leader. With the same ID, the first
   * replicas could return and form a second group.
   */
  record RecreateGroup(int groupId, List<Integer> nodeIds) implements CatalogCommand {}

  /** Deletes a dropped group that was seen to be drained. */
  record DeleteGroup(int groupId) implements CatalogCommand {}

  /** With {@code atomic}, creates nothing unless every topic is new and within the limits. */
  record CreateTopics(List<TopicDefinition> topics, boolean atomic) implements CatalogCommand {}

  /** {@code topicId} is chosen by the requester, which recognizes its own topic by it. */
  record TopicDefinition(String name, UUID topicId, int partitionCount, Retention retention) {}

  record ChangeAccess(AccessChange change) implements CatalogCommand {}

  /** Records that the owner has committed the creation of these partitions. */
  record ConfirmPartitions(int groupId, int[] partitionIds) implements CatalogCommand {}

  /** Opens the operation's planned moves of these partitions, each with its next epoch. */
  record BeginMoves(long operationId, int[] partitionIds) implements CatalogCommand {}

  /** Records the outcomes that the source groups have committed. */
  record EndMoves(List<GroupRequest.Move> activated, List<GroupRequest.Move> cancelled)
      implements CatalogCommand {}

  /** Records that the destination has discarded what it prepared for cancelled moves. */
  record ForgetMoves(List<GroupRequest.Move> moves) implements CatalogCommand {}

  record SubmitOperation(String requestId, OperationSpec spec, long atMillis)
      implements CatalogCommand {}

  record StartOperation(long operationId, Plan plan) implements CatalogCommand {}

  record SetPaused(long operationId, boolean paused) implements CatalogCommand {}

  record RecordHandoff(long operationId, long atMillis) implements CatalogCommand {}

  record FinishOperation(long operationId, CatalogOperation.Outcome outcome)
      implements CatalogCommand {}

  /** Applies each change that is valid. All have a topic ID. */
  record ChangeTopics(List<TopicChange> changes) implements CatalogCommand {}

  /** Records that the owner has committed the deletion of these partitions. */
  record ConfirmDeletion(int[] partitionIds) implements CatalogCommand {}

  /** Starts or ends maintenance. A start has no effect if it would leave a group no quorum. */
  record SetMaintenance(List<Integer> nodeIds, boolean enabled) implements CatalogCommand {}

  record SetDegraded(int nodeId, boolean degraded) implements CatalogCommand {}

  /** A null {@code value} restores the default. */
  record SetSetting(ClusterSetting setting, @Nullable Long value) implements CatalogCommand {}

  /**
   * Begins a generation of a data group, at {@code firstIndex}, with one voter on {@code nodeId}.
   */
  record BeginRecovery(int groupId, int nodeId, long firstIndex) implements CatalogCommand {}

  /** The first command of a recovered catalog. {@code topology} can be newer than its state. */
  record RecoverCatalog(Configuration configuration, Topology topology) implements CatalogCommand {}

  /** Records the reconciled owners by partition ID, and ends all open moves. */
  record FinishRecovery(int fenceEpoch, Map<Integer, Integer> owners, List<Integer> readOnlyIds)
      implements CatalogCommand {}

  record ResumePartitions(List<Integer> partitionIds) implements CatalogCommand {}

  /** Gives a recovered group one of the voters that it lacks. */
  record BeginAddition(int groupId, int targetNodeId) implements CatalogCommand {}
}
