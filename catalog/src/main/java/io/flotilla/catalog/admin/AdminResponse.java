package io.flotilla.catalog.admin;

import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.common.security.Grant;
import io.flotilla.common.security.Role;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The answer to an {@link AdminRequest}. Leaders, voters and learners are node IDs. */
public sealed interface AdminResponse {
  /** {@code message} names the cause and the remedy. */
  record Failure(FailureKind kind, String message) implements AdminResponse {}

  /** The class of a {@link Failure}. */
  enum FailureKind {
    /** A parameter is malformed or out of range. */
    INVALID_REQUEST,
    NOT_FOUND,
    /** The request is well-formed, but conflicts with the state of the cluster. */
    REFUSED,
    /** No answer in time. The request may have taken effect, and can be repeated. */
    UNAVAILABLE,
    NOT_INITIALIZED,
    /** The request has no valid credentials. */
    UNAUTHENTICATED,
    /** The principal lacks the role that the request needs. */
    FORBIDDEN
  }

  /** With {@code alreadyInitialized}, the call changed nothing. */
  record Initialized(boolean alreadyInitialized, int nodeCount, int groupCount)
      implements AdminResponse {}

  /** With {@code stale}, the catalog did not answer and this is the local node's knowledge. */
  record Status(
      boolean healthy,
      boolean stale,
      CatalogStatus catalog,
      List<NodeStatus> nodes,
      List<GroupStatus> groups)
      implements AdminResponse {}

  /** The catalog group. */
  record CatalogStatus(
      @Nullable Integer leader, long term, List<Integer> voters, List<Integer> learners) {}

  /** A node. {@code replicaCount} includes a catalog replica. */
  record NodeStatus(
      int id,
      NodeState state,
      String host,
      String zone,
      String peerAddress,
      String kafkaAddress,
      String adminAddress,
      int replicaCount) {}

  /** The state of a node as operators see it. */
  enum NodeState {
    UP,
    DEGRADED,
    MAINTENANCE,
    DOWN,
    RETIRING,
    RETIRED
  }

  /** A data group. */
  record GroupStatus(
      int id,
      @Nullable Integer leader,
      long term,
      List<Integer> voters,
      List<Integer> outgoingVoters,
      List<Integer> learners,
      int partitionCount) {}

  /** Topics, ordered by name. */
  record TopicList(List<TopicSummary> topics) implements AdminResponse {}

  /**
   * No group serves the topic any more. Its files are removed at the next checkpoint of each node.
   */
  record TopicDeleted(String name) implements AdminResponse {}

  /** One topic. */
  record TopicSummary(String name, int partitionCount) {}

  /** A topic, with its partitions ordered by index. A retention limit of -1 means unlimited. */
  record TopicDescription(
      String name,
      UUID topicId,
      long retentionMs,
      long retentionBytes,
      List<PartitionStatus> partitions)
      implements AdminResponse {}

  /** One partition. The offsets are null if its group did not answer. */
  record PartitionStatus(
      int index,
      int group,
      @Nullable Integer leader,
      @Nullable Long startOffset,
      @Nullable Long endOffset) {}

  /**
   * The nodes whose maintenance has started or ended.
   *
   * @param pendingReason null when, after a start, they lead nothing, or, after an end, they are up
   *     and current
   */
  record Maintenance(List<Integer> nodes, boolean enabled, @Nullable String pendingReason)
      implements AdminResponse {}

  /** The progress of a scrub. Damaged segments are repaired from other replicas. */
  record Scrub(
      int nodeId, boolean finished, long bytesTotal, long bytesChecked, int damagedSegmentCount)
      implements AdminResponse {}

  /** The problems, most severe first. {@code healthy} and {@code stale} are those of the status. */
  record ProblemList(boolean healthy, boolean stale, List<Problem> problems)
      implements AdminResponse {}

  /**
   * Something that needs an operator's attention.
   *
   * @param partitions the first of the {@code partitionCount} affected partitions
   * @param nextCommand a command line that remedies or examines the problem
   */
  record Problem(
      ProblemKind kind,
      String cause,
      int partitionCount,
      List<String> partitions,
      String nextCommand) {}

  /** The class of a {@link Problem}, in descending severity. */
  enum ProblemKind {
    NO_LEADER,
    RECOVERY_PENDING,
    READ_ONLY,
    DISK_FULL,
    NODE_DOWN,
    MISSING_VOTER,
    VOTER_BEHIND,
    SLOW_DISK,
    OPERATION_BLOCKED,
    MAINTENANCE
  }

  /** Partitions in descending order of their append rate. */
  record PartitionLoadList(List<PartitionLoad> partitions) implements AdminResponse {}

  /** The recent load of a partition, which is written {@code TOPIC:INDEX}. */
  record PartitionLoad(
      String partition,
      int group,
      @Nullable Integer leader,
      double appendsPerSecond,
      double bytesPerSecond,
      long sizeBytes) {}

  /**
   * How a group is recovered.
   *
   * @param node the node on which the group continues, with its replica if {@code hasReplica}, and
   *     otherwise empty
   * @param partitions the partitions that the group owns or is receiving
   */
  record RecoveryPlan(
      int group, int node, boolean hasReplica, List<Integer> lostNodes, List<String> partitions)
      implements AdminResponse {}

  /**
   * The state of recoveries.
   *
   * @param awaitedGroups the groups without a quorum, which a running recovery waits for
   * @param readOnlyPartitions the partitions that may have lost appends and are not resumed
   */
  record RecoveryStatus(
      boolean running, List<Integer> awaitedGroups, List<String> readOnlyPartitions)
      implements AdminResponse {}

  /** All cluster settings. */
  record SettingList(List<Setting> settings) implements AdminResponse {}

  /** One cluster setting. A value of -1 means unlimited. */
  record Setting(
      ClusterSetting key,
      long value,
      long defaultValue,
      ClusterSetting.Unit unit,
      String description) {}

  /** Users, ordered by name. */
  record UserList(List<UserSummary> users) implements AdminResponse {}

  /** One user, without its password verifiers. */
  record UserSummary(String name, Role role, boolean hasPassword, List<Grant> grants) {}

  /** The change is committed. {@code unconfirmedNodes} apply it when they reach the catalog. */
  record AccessChanged(List<Integer> unconfirmedNodes) implements AdminResponse {}

  /** The operation is committed to the catalog. */
  record Submitted(long operationId) implements AdminResponse {}

  /**
   * The result of a dry run.
   *
   * @param steps the plan in sentences
   */
  record Plan(
      int partitionCount, int replicaCount, long bytesTotal, long estimatedMs, List<String> steps)
      implements AdminResponse {}

  /** Unfinished and recent operations, oldest first. */
  record OperationList(List<Operation> operations) implements AdminResponse {}

  /**
   * The progress of an operation.
   *
   * @param partitionsMoved partitions that take writes at their destination
   * @param blockedReason why the operation waits, or why it failed
   * @param handoffMs from submission until the last partition took writes at its destination
   * @param durationMs from submission until the end, or until now
   * @param submittedAtMs since the Unix epoch
   */
  record Operation(
      long operationId,
      String description,
      OperationState state,
      int partitionCount,
      int partitionsMoved,
      long bytesTotal,
      long bytesCopied,
      @Nullable String blockedReason,
      @Nullable Long handoffMs,
      long durationMs,
      long submittedAtMs)
      implements AdminResponse {}
}
