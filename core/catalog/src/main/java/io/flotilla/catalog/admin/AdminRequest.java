package io.flotilla.catalog.admin;

import io.flotilla.common.log.Retention;
import io.flotilla.common.quota.ClientRanking;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** An operator's request. Any of them can be answered with {@link AdminResponse.Failure}. */
public sealed interface AdminRequest {
  /**
   * Founds the cluster. Answered with {@link AdminResponse.Initialized} once every group has a
   * leader. While nodes are missing it fails as unavailable and can be repeated.
   *
   * @param requestId chosen by the client; a retry with the same value gets the same answer
   */
  @Tag(0x0022d930)
  record Init(int groups, int expectedNodes, int replicationFactor, @Since(2) String requestId)
      implements AdminRequest {
    public Init(int groups, int expectedNodes, int replicationFactor) {
      this(groups, expectedNodes, replicationFactor, "");
    }
  }

  /** Answered with {@link AdminResponse.Status}. */
  @Tag(0xa75712c8)
  record GetStatus() implements AdminRequest {}

  /**
   * Creates all of {@code names} or none. Answered with {@link AdminResponse.TopicList}.
   *
   * @param requestId chosen by the client; a retry with the same value succeeds again
   * @param retentionMs see {@link Retention}, as for {@code retentionBytes}
   */
  @Tag(0x66c30d60)
  record CreateTopics(
      String requestId,
      List<String> names,
      int partitionCount,
      long retentionMs,
      long retentionBytes,
      @Since(4) Map<String, String> settings)
      implements AdminRequest {
    public CreateTopics(
        String requestId,
        List<String> names,
        int partitionCount,
        long retentionMs,
        long retentionBytes) {
      this(requestId, names, partitionCount, retentionMs, retentionBytes, Map.of());
    }

    public CreateTopics(String requestId, List<String> names, int partitionCount) {
      this(requestId, names, partitionCount, Retention.UNLIMITED, Retention.UNLIMITED);
    }
  }

  /**
   * Changes the retention limits that are not null, and the given settings. Answered with {@link
   * AdminResponse.TopicDescription}.
   */
  @Tag(0x4bbe96d9)
  record AlterTopic(
      String name,
      @Nullable Long retentionMs,
      @Nullable Long retentionBytes,
      @Since(4) Map<String, String> settings)
      implements AdminRequest {
    public AlterTopic(String name, @Nullable Long retentionMs, @Nullable Long retentionBytes) {
      this(name, retentionMs, retentionBytes, Map.of());
    }
  }

  /**
   * Adds partitions up to {@code partitionCount}. Answered with {@link AdminResponse.TopicList}.
   */
  @Tag(0x39502615)
  record ExtendTopic(String name, int partitionCount) implements AdminRequest {}

  /**
   * Deletes a topic and its records. Answered with {@link AdminResponse.TopicDeleted}.
   *
   * @param topicId if not null, a retry succeeds again and never deletes a later topic of that name
   */
  @Tag(0x1feed224)
  record DeleteTopic(String name, @Nullable UUID topicId) implements AdminRequest {}

  /** Answered with {@link AdminResponse.TopicList}. */
  @Tag(0x8e00e382)
  record ListTopics() implements AdminRequest {}

  /** Answered with {@link AdminResponse.TopicDescription}. */
  @Tag(0x522bdd04)
  record DescribeTopic(String name) implements AdminRequest {}

  /**
   * Answered with {@link AdminResponse.Submitted}, or with {@link AdminResponse.Plan} for a dry
   * run.
   *
   * @param requestId chosen by the client; a retry with the same value returns the same operation
   */
  @Tag(0x8eee080f)
  record SubmitOperation(String requestId, OperationSpec spec, boolean dryRun)
      implements AdminRequest {}

  /** Answered with {@link AdminResponse.OperationList}. */
  @Tag(0x4515834a)
  record ListOperations() implements AdminRequest {}

  /** Answered with {@link AdminResponse.Operation}. */
  @Tag(0x6c539ad1)
  record GetOperation(long operationId) implements AdminRequest {}

  /** Answered with {@link AdminResponse.Operation}. */
  @Tag(0x05c98caa)
  record ControlOperation(long operationId, Action action) implements AdminRequest {}

  /**
   * Starts a scrub of a node, or joins the running one. Answered with {@link AdminResponse.Scrub}.
   *
   * @param requestId chosen by the client; a repetition with the same value reports the progress
   */
  @Tag(0x99fbdcb1)
  record ScrubNode(String requestId, int nodeId) implements AdminRequest {}

  /**
   * States that the disks of {@code nodes} were not restored, which ends the wait of their replicas
   * for the other voters. Needs no catalog. Answered with {@link AdminResponse.DisksConfirmed}.
   */
  @Tag(4100)
  @Since(4)
  record ConfirmDisks(List<Integer> nodes) implements AdminRequest {}

  /**
   * Raises the cluster's format version to the latest one, if every node supports it. Answered with
   * {@link AdminResponse.UpgradeFinished}.
   *
   * @param withoutNodes lost nodes, which need not answer. With any, the catalog need not either
   */
  @Tag(100)
  @Since(2)
  record FinishUpgrade(List<Integer> withoutNodes) implements AdminRequest {}

  /** A request about maintenance, settings or problems. */
  sealed interface MaintenanceRequest extends AdminRequest {}

  /**
   * Starts or ends the maintenance of {@code nodes}, or of all nodes in {@code zone} if that is not
   * empty. Answered with {@link AdminResponse.Maintenance}; a repetition reports the progress.
   */
  @Tag(0x47717971)
  record SetMaintenance(List<Integer> nodes, String zone, boolean enabled)
      implements MaintenanceRequest {}

  /**
   * Changes nothing. Answered with {@link AdminResponse.Maintenance}, or refused if the maintenance
   * of {@code nodes} is not {@code enabled}.
   */
  @Tag(4200)
  @Since(4)
  record GetMaintenanceProgress(List<Integer> nodes, boolean enabled)
      implements MaintenanceRequest {}

  /** Ends the retirement of {@code nodes}. Answered with {@link AdminResponse.Status}. */
  @Tag(140)
  @Since(2)
  record ReinstateNodes(List<Integer> nodes) implements MaintenanceRequest {}

  /** Answered with {@link AdminResponse.ProblemList}. */
  @Tag(0x0e707c92)
  record ListProblems() implements MaintenanceRequest {}

  /** Answered with {@link AdminResponse.PartitionLoadList}. */
  @Tag(0x98c74088)
  record ListBusiestPartitions(int limit) implements MaintenanceRequest {}

  /**
   * Restarts a group that has lost its majority permanently. Group 0 is the catalog. Answered with
   * {@link AdminResponse.RecoveryPlan} once the recovery has begun.
   *
   * @param generation from the plan of a dry run. The request has no effect once the group has
   *     reached it.
   * @param planId from the same plan. The request is refused if a new plan has another ID. If it is
   *     null, the node that receives the request makes the plan.
   * @param lostNodes the nodes that the operator has switched off or emptied. They must include
   *     those of the plan, unless the list is empty and {@code planId} confirms that plan.
   */
  @Tag(0x7e7aeb9b)
  record RecoverGroup(
      int group,
      boolean acceptDataLoss,
      boolean dryRun,
      @Since(2) @Nullable Long generation,
      @Since(2) @Nullable UUID planId,
      @Since(4) List<Integer> lostNodes)
      implements MaintenanceRequest {
    public RecoverGroup(int group, boolean acceptDataLoss, boolean dryRun) {
      this(group, acceptDataLoss, dryRun, null, null);
    }

    public RecoverGroup(
        int group,
        boolean acceptDataLoss,
        boolean dryRun,
        @Nullable Long generation,
        @Nullable UUID planId) {
      this(group, acceptDataLoss, dryRun, generation, planId, List.of());
    }
  }

  /** Answered with {@link AdminResponse.RecoveryStatus}. */
  @Tag(0xafa264eb)
  record GetRecovery() implements MaintenanceRequest {}

  /**
   * Makes {@code partitions}, or {@code all}, writable after a recovery. Answered with {@link
   * AdminResponse.RecoveryStatus}.
   */
  @Tag(0xaae69ef6)
  record ResumePartitions(List<String> partitions, boolean all) implements MaintenanceRequest {}

  /**
   * Fences the mirror of these topics, or without names of all, and makes them writable after a gap
   * for the offsets that only the source has. Answered with {@link AdminResponse.TopicList}.
   */
  @Tag(6200)
  @Since(4)
  record PromoteTopics(List<String> names) implements MaintenanceRequest {}

  /**
   * Like {@link PromoteTopics}, but leaves no gap. The caller has just seen that the source has no
   * further record.
   */
  @Tag(6201)
  @Since(5)
  record PromoteDrainedTopics(List<String> names) implements MaintenanceRequest {}

  /** Answered with {@link AdminResponse.SettingList}. */
  @Tag(0x9fe7a701)
  record ListSettings() implements MaintenanceRequest {}

  /** A null {@code value} restores the default. Answered with {@link AdminResponse.SettingList}. */
  @Tag(0x9e6f73ae)
  record SetSetting(ClusterSetting key, @Nullable Long value) implements MaintenanceRequest {}

  /** Answered with {@link AdminResponse.UserList}. */
  @Tag(0x2deebfea)
  record ListUsers() implements AdminRequest {}

  /** Answered with {@link AdminResponse.AccessChanged}. */
  @Tag(0xe49d8554)
  record ChangeAccess(AccessChange change) implements AdminRequest {}

  /** Answered with {@link AdminResponse.QuotaList}. */
  @Tag(5721)
  @Since(4)
  record ListQuotas() implements AdminRequest {}

  /** Answered with {@link AdminResponse.LagList}, by the node that receives it. */
  @Tag(6902)
  @Since(4)
  record ListConsumerLag() implements AdminRequest {}

  /** Like {@link ListConsumerLag}, for each partition of one consumer group. */
  @Tag(6903)
  @Since(4)
  record DescribeConsumerLag(String group) implements AdminRequest {}

  /** Answered with {@link AdminResponse.ClientList}, by the node that receives it. */
  @Tag(5722)
  @Since(4)
  record ListBusiestClients(List<ClientRanking.Field> by, ClientRanking.Order sort, int limit)
      implements AdminRequest {
    public static final int MAX_LIMIT = 1000;
  }

  /** A change to an unfinished operation. */
  enum Action {
    @Tag(0x04862dd6)
    PAUSE,
    @Tag(0x8fe0bc2d)
    RESUME,
    @Tag(0x760d227a)
    CANCEL
  }
}
