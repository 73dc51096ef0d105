package io.flotilla.catalog.admin;

import io.flotilla.common.log.Retention;
import io.flotilla.common.runtime.ClusterSetting;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** An operator's request. Any of them can be answered with {@link AdminResponse.Failure}. */
public sealed interface AdminRequest {
  /**
   * Founds the cluster. Answered with {@link AdminResponse.Initialized} once every group has a
   * leader. While nodes are missing it fails as unavailable and can be repeated.
   */
  record Init(int groups, int expectedNodes, int replicationFactor) implements AdminRequest {}

  /** Answered with {@link AdminResponse.Status}. */
  record GetStatus() implements AdminRequest {}

  /**
   * Creates all of {@code names} or none. Answered with {@link AdminResponse.TopicList}.
   *
   * @param requestId chosen by the client; a retry with the same value succeeds again
   * @param retentionMs see {@link Retention}, as for {@code retentionBytes}
   */
  record CreateTopics(
      String requestId,
      List<String> names,
      int partitionCount,
      long retentionMs,
      long retentionBytes)
      implements AdminRequest {
    public CreateTopics(String requestId, List<String> names, int partitionCount) {
      this(requestId, names, partitionCount, Retention.UNLIMITED, Retention.UNLIMITED);
    }
  }

  /**
   * Changes the retention limits that are not null. Answered with {@link
   * AdminResponse.TopicDescription}.
   */
  record AlterTopic(String name, @Nullable Long retentionMs, @Nullable Long retentionBytes)
      implements AdminRequest {}

  /**
   * Adds partitions up to {@code partitionCount}. Answered with {@link AdminResponse.TopicList}.
   */
  record ExtendTopic(String name, int partitionCount) implements AdminRequest {}

  /**
   * Deletes a topic and its records. Answered with {@link AdminResponse.TopicDeleted}.
   *
   * @param topicId if not null, a retry succeeds again and never deletes a later topic of that name
   */
  record DeleteTopic(String name, @Nullable UUID topicId) implements AdminRequest {}

  /** Answered with {@link AdminResponse.TopicList}. */
  record ListTopics() implements AdminRequest {}

  /** Answered with {@link AdminResponse.TopicDescription}. */
  record DescribeTopic(String name) implements AdminRequest {}

  /**
   * Answered with {@link AdminResponse.Submitted}, or with {@link AdminResponse.Plan} for a dry
   * run.
   *
   * @param requestId chosen by the client; a retry with the same value returns the same operation
   */
  record SubmitOperation(String requestId, OperationSpec spec, boolean dryRun)
      implements AdminRequest {}

  /** Answered with {@link AdminResponse.OperationList}. */
  record ListOperations() implements AdminRequest {}

  /** Answered with {@link AdminResponse.Operation}. */
  record GetOperation(long operationId) implements AdminRequest {}

  /** Answered with {@link AdminResponse.Operation}. */
  record ControlOperation(long operationId, Action action) implements AdminRequest {}

  /**
   * Starts a scrub of a node, or joins the running one. Answered with {@link AdminResponse.Scrub}.
   *
   * @param requestId chosen by the client; a repetition with the same value reports the progress
   */
  record ScrubNode(String requestId, int nodeId) implements AdminRequest {}

  /** A request about maintenance, settings or problems. */
  sealed interface MaintenanceRequest extends AdminRequest {}

  /**
   * Starts or ends the maintenance of {@code nodes}, or of all nodes in {@code zone} if that is not
   * empty. Answered with {@link AdminResponse.Maintenance}; a repetition reports the progress.
   */
  record SetMaintenance(List<Integer> nodes, String zone, boolean enabled)
      implements MaintenanceRequest {}

  /** Answered with {@link AdminResponse.ProblemList}. */
  record ListProblems() implements MaintenanceRequest {}

  /** Answered with {@link AdminResponse.PartitionLoadList}. */
  record ListBusiestPartitions(int limit) implements MaintenanceRequest {}

  /**
   * Restarts a group that has lost its majority for good. Group 0 is the catalog. Answered with
   * {@link AdminResponse.RecoveryPlan} once the recovery has begun.
   */
  record RecoverGroup(int group, boolean acceptDataLoss, boolean dryRun)
      implements MaintenanceRequest {}

  /** Answered with {@link AdminResponse.RecoveryStatus}. */
  record GetRecovery() implements MaintenanceRequest {}

  /**
   * Makes {@code partitions}, or {@code all}, writable after a recovery. Answered with {@link
   * AdminResponse.RecoveryStatus}.
   */
  record ResumePartitions(List<String> partitions, boolean all) implements MaintenanceRequest {}

  /** Answered with {@link AdminResponse.SettingList}. */
  record ListSettings() implements MaintenanceRequest {}

  /** A null {@code value} restores the default. Answered with {@link AdminResponse.SettingList}. */
  record SetSetting(ClusterSetting key, @Nullable Long value) implements MaintenanceRequest {}

  /** Answered with {@link AdminResponse.UserList}. */
  record ListUsers() implements AdminRequest {}

  /** Answered with {@link AdminResponse.AccessChanged}. */
  record ChangeAccess(AccessChange change) implements AdminRequest {}

  /** A change to an unfinished operation. */
  enum Action {
    PAUSE,
    RESUME,
    CANCEL
  }
}
