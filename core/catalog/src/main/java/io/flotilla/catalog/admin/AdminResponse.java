package io.flotilla.catalog.admin;

import io.flotilla.common.consumer.ConsumerLag;
import io.flotilla.common.quota.ClientUsage;
import io.flotilla.common.quota.Quota;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.Grant;
import io.flotilla.common.security.Role;
import io.flotilla.schema.Release;
import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The answer to an {@link AdminRequest}. Leaders, voters and learners are node IDs. */
public sealed interface AdminResponse {
  /** {@code message} names the cause and the remedy. */
  @Tag(0x2274c96a)
  record Failure(FailureKind kind, String message) implements AdminResponse {}

  /** The class of a {@link Failure}. */
  enum FailureKind {
    /** A parameter is malformed or out of range. */
    @Tag(0xbcf1dc07)
    INVALID_REQUEST,
    @Tag(0x3cfe1ed6)
    NOT_FOUND,
    /** The request is well-formed, but conflicts with the state of the cluster. */
    @Tag(0x6b7faeb0)
    REFUSED,
    /** No answer in time. The request may have taken effect, and can be repeated. */
    @Tag(0x58a96c30)
    UNAVAILABLE,
    @Tag(0xfc175328)
    NOT_INITIALIZED,
    /** The request has no valid credentials. */
    @Tag(0xcd5a8216)
    UNAUTHENTICATED,
    /** The principal lacks the role that the request needs. */
    @Tag(0xffb6abd9)
    FORBIDDEN
  }

  /** With {@code alreadyInitialized}, the call changed nothing. */
  @Tag(0xacf74eb4)
  record Initialized(boolean alreadyInitialized, int nodeCount, int groupCount)
      implements AdminResponse {}

  /** With {@code stale}, the catalog did not answer and this is the local node's knowledge. */
  @Tag(0x9432bc12)
  record Status(
      boolean healthy,
      boolean stale,
      @Since(2) @Nullable Integer formatVersion,
      CatalogStatus catalog,
      List<NodeStatus> nodes,
      List<GroupStatus> groups)
      implements AdminResponse {
    public Status withVersions(int newFormatVersion, List<NodeStatus> newNodes) {
      return new Status(healthy, stale, newFormatVersion, catalog, newNodes, groups);
    }
  }

  /** Every node supports {@code formatVersion}, and the cluster uses it. */
  @Tag(100)
  @Since(2)
  record UpgradeFinished(int formatVersion) implements AdminResponse {}

  /** The catalog group. */
  record CatalogStatus(
      @Nullable Integer leader, long term, List<Integer> voters, List<Integer> learners) {}

  /**
   * A node. {@code replicaCount} includes a catalog replica. {@code running} is set only in
   * maintenance, where {@code state} does not show it.
   */
  record NodeStatus(
      int id,
      NodeState state,
      String host,
      String zone,
      String peerAddress,
      String kafkaAddress,
      String adminAddress,
      int replicaCount,
      @Since(2) @Nullable Release release,
      @Since(3) @Nullable Boolean running) {
    public NodeStatus withRelease(@Nullable Release newRelease) {
      return new NodeStatus(
          id,
          state,
          host,
          zone,
          peerAddress,
          kafkaAddress,
          adminAddress,
          replicaCount,
          newRelease,
          running);
    }

    public NodeStatus withoutClientAddresses() {
      return new NodeStatus(
          id, state, host, zone, peerAddress, "", "", replicaCount, release, running);
    }

    public NodeStatus withRunning(@Nullable Boolean newRunning) {
      return new NodeStatus(
          id,
          state,
          host,
          zone,
          peerAddress,
          kafkaAddress,
          adminAddress,
          replicaCount,
          release,
          newRunning);
    }
  }

  /** The state of a node as operators see it. */
  enum NodeState {
    @Tag(0x00000a9b)
    UP,
    @Tag(0x57a8132e)
    DEGRADED,
    @Tag(0x934286f3)
    MAINTENANCE,
    @Tag(0x00201ca2)
    DOWN,
    @Tag(0x1bb08218)
    RETIRING,
    @Tag(0x6c3f7f89)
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
  @Tag(0x8e94e24d)
  record TopicList(List<TopicSummary> topics) implements AdminResponse {}

  /**
   * No group serves the topic any more. Its files are removed at the next checkpoint of each node.
   */
  @Tag(0xb15dec0a)
  record TopicDeleted(String name) implements AdminResponse {}

  /** One topic. */
  record TopicSummary(String name, int partitionCount) {}

  /** A topic, with its partitions ordered by index. A retention limit of -1 means unlimited. */
  @Tag(0x9517df6d)
  record TopicDescription(
      String name,
      UUID topicId,
      long retentionMs,
      long retentionBytes,
      List<PartitionStatus> partitions,
      @Since(4) Map<String, String> settings)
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
  @Tag(0x76589af3)
  record Maintenance(List<Integer> nodes, boolean enabled, @Nullable String pendingReason)
      implements AdminResponse {}

  /** Each of {@code nodes} has stored the confirmation of its disk. */
  @Tag(4100)
  @Since(4)
  record DisksConfirmed(List<ConfirmedDisk> nodes) implements AdminResponse {}

  /** {@code groups} are those whose replica on the node has stopped waiting; 0 is the catalog. */
  record ConfirmedDisk(int id, List<Integer> groups) {}

  /** The progress of a scrub. Damaged segments are repaired from other replicas. */
  @Tag(0x04c05a0f)
  record Scrub(
      int nodeId, boolean finished, long bytesTotal, long bytesChecked, int damagedSegmentCount)
      implements AdminResponse {}

  /** The problems, most severe first. {@code healthy} and {@code stale} are those of the status. */
  @Tag(0x61aa27bd)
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
    @Tag(0x6261e147)
    NO_LEADER,
    @Tag(30)
    @Since(2)
    REPLICA_DIVERGED,
    @Tag(0x41a5c6cd)
    RECOVERY_PENDING,
    @Tag(0x657b0cb5)
    READ_ONLY,
    @Tag(0xad5fc7f1)
    DISK_FULL,
    @Tag(0xc397a0bf)
    NODE_DOWN,
    @Tag(130)
    @Since(3)
    NODE_STALLED,
    @Tag(0xa9fdf66f)
    MISSING_VOTER,
    @Tag(0x02ea22b1)
    VOTER_BEHIND,
    @Tag(0xd5e5f51b)
    SLOW_DISK,
    @Tag(5900)
    @Since(4)
    NODE_FLAPPING,
    @Tag(0xc38cc2d4)
    OPERATION_BLOCKED,
    @Tag(70)
    @Since(2)
    LOW_REPLICATION,
    @Tag(71)
    @Since(2)
    ZONE_DEPENDENCY,
    @Tag(6400)
    @Since(4)
    LOAD_SKEW,
    @Tag(5820)
    @Since(5)
    COMPACTION_STALLED,
    @Tag(26)
    @Since(2)
    CONSUMER_GROUP_LIMIT,
    @Tag(20)
    @Since(2)
    PRODUCER_LIMIT,
    @Tag(0x934286f3)
    MAINTENANCE,
    @Tag(100)
    @Since(2)
    UPGRADE_PENDING
  }

  /** Partitions in descending order of their append rate. */
  @Tag(0x7eb1338e)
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
   * @param planId changes with the surviving log, and with each known leader
   * @param lostOffsets null unless all running nodes have answered a dry run for a data group
   * @param exportDirectories in a dry run for a data group, by node ID: where the records are kept
   *     that it gives up as a second owner of partitions
   */
  @Tag(0x812c007e)
  record RecoveryPlan(
      int group,
      int node,
      boolean hasReplica,
      List<Integer> lostNodes,
      List<String> partitions,
      @Since(2) @Nullable Long generation,
      @Since(2) @Nullable UUID planId,
      @Since(3) @Nullable List<LostOffsets> lostOffsets,
      @Since(3) @Nullable Map<Integer, String> exportDirectories,
      @Since(4) @Nullable AdoptedState adopted)
      implements AdminResponse {
    public RecoveryPlan withLosses(
        @Nullable List<LostOffsets> offsets, Map<Integer, String> directories) {
      return new RecoveryPlan(
          group,
          node,
          hasReplica,
          lostNodes,
          partitions,
          generation,
          planId,
          offsets,
          directories,
          adopted);
    }

    public RecoveryPlan withAdopted(AdoptedState state) {
      return new RecoveryPlan(
          group,
          node,
          hasReplica,
          lostNodes,
          partitions,
          generation,
          planId,
          lostOffsets,
          exportDirectories,
          state);
    }
  }

  /** What the catalog will have after its recovery. Only a dry run shows it. */
  record AdoptedState(List<UserSummary> users, List<TopicLimits> topics) {}

  /** The retention limits of a topic; -1 means unlimited. */
  record TopicLimits(String name, long retentionMs, long retentionBytes) {}

  /** Offsets that were assigned, and whose records no running node has. The end is exclusive. */
  record LostOffsets(String partition, long startOffset, long endOffset) {}

  /**
   * The state of recoveries.
   *
   * @param awaitedGroups the groups without a quorum, which a running recovery waits for
   * @param readOnlyPartitions the partitions that may have lost appends and are not resumed
   * @param lostOffsets those of the read-only partitions; null while it runs, or if a running node
   *     has not answered
   * @param copyingGroups those that can still have only one copy of the history that a recovery has
   *     salvaged
   */
  @Tag(0xebbd4407)
  record RecoveryStatus(
      boolean running,
      List<Integer> awaitedGroups,
      List<String> readOnlyPartitions,
      @Since(3) @Nullable List<LostOffsets> lostOffsets,
      @Since(4) List<Integer> copyingGroups)
      implements AdminResponse {}

  /** All cluster settings. */
  @Tag(0x5c1d32ee)
  record SettingList(List<Setting> settings) implements AdminResponse {}

  /** One cluster setting. A value of -1 means unlimited. */
  record Setting(
      ClusterSetting key,
      long value,
      long defaultValue,
      ClusterSetting.Unit unit,
      String description) {}

  /** Users, ordered by name. */
  @Tag(0xf3f49729)
  record UserList(List<UserSummary> users) implements AdminResponse {
    public static UserList create(AccessPolicy policy) {
      return new UserList(
          policy.usersByName().values().stream()
              .map(
                  user ->
                      new UserSummary(
                          user.name(), user.role(), !user.verifiers().isEmpty(), user.grants()))
              .toList());
    }
  }

  /** One user, without its password verifiers. */
  record UserSummary(String name, Role role, boolean hasPassword, List<Grant> grants) {}

  /** The change is committed. {@code unconfirmedNodes} apply it when they reach the catalog. */
  @Tag(0x528b5c90)
  record AccessChanged(List<Integer> unconfirmedNodes) implements AdminResponse {}

  /** The operation is committed to the catalog. */
  @Tag(0x8c3a88db)
  record Submitted(long operationId) implements AdminResponse {}

  /**
   * The result of a dry run.
   *
   * @param steps the plan in sentences
   */
  @Tag(0x0025ff49)
  record Plan(
      int partitionCount, int replicaCount, long bytesTotal, long estimatedMs, List<String> steps)
      implements AdminResponse {}

  /** Unfinished and recent operations, oldest first. */
  @Tag(0x35171e85)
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
  @Tag(0xda8cf547)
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

  /** All quotas, in the order of their creation. */
  @Tag(5723)
  @Since(4)
  record QuotaList(List<Quota> quotas) implements AdminResponse {}

  /** The busiest clients of the nodes, apart from {@code missingNodes}, which did not answer. */
  @Tag(5724)
  @Since(4)
  record ClientList(List<ClientUsage> clients, List<Integer> missingNodes)
      implements AdminResponse {}

  /** Unless {@code complete}, a coordinator did not answer in time, or the list was cut. */
  @Tag(6904)
  @Since(4)
  record LagList(List<ConsumerLag> lags, boolean complete) implements AdminResponse {}
}
