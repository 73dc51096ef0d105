package io.flotilla.cluster.protocol;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.common.runtime.Lane;
import io.flotilla.raft.Member;
import java.util.List;
import java.util.Map;

/** The endpoints between the controller and the nodes. */
public final class ControlEndpoints {
  /** Served by every node. */
  public static final Endpoint<GroupRequest, GroupResponse> GROUP =
      Endpoint.create("group", Lane.REPLICATION, GroupRequest.class, GroupResponse.class);

  /** Served by every node. Answers Accepted once the replica exists durably, or Refused. */
  public static final Endpoint<CreateReplica, GroupResponse> CREATE_REPLICA =
      Endpoint.create("create-replica", Lane.CONTROL, CreateReplica.class, GroupResponse.class);

  /** Served by every node. Answers Accepted once the tombstone is durable. */
  public static final Endpoint<DeleteReplica, GroupResponse> DELETE_REPLICA =
      Endpoint.create("delete-replica", Lane.CONTROL, DeleteReplica.class, GroupResponse.class);

  /** Served by every node from format version 2 on. Answers Accepted or Refused. */
  public static final Endpoint<DeleteFailedVoter, GroupResponse> DELETE_FAILED_VOTER =
      Endpoint.create(
          "delete-failed-voter", Lane.CONTROL, DeleteFailedVoter.class, GroupResponse.class);

  /**
   * Sent by every node and served by the catalog module. Answers NotLeader, or Encoded {@link
   * Settings}.
   */
  public static final Endpoint<NodeReport, GroupResponse> REPORT =
      Endpoint.create("report", Lane.CONTROL, NodeReport.class, GroupResponse.class);

  /** Served by every node. */
  public static final Endpoint<StartScrub, ScrubProgress> SCRUB =
      Endpoint.create("scrub", Lane.CONTROL, StartScrub.class, ScrubProgress.class);

  /** Served by every node from format version 2 on. Answers Encoded {@link Topology}. */
  public static final Endpoint<Endpoint.Empty, GroupResponse> GET_TOPOLOGY =
      Endpoint.create("get-topology", Lane.BULK, Endpoint.Empty.class, GroupResponse.class);

  public static final Codec<Topology> TOPOLOGY_CODEC = Codec.create(Topology.class);

  private ControlEndpoints() {}

  /** The settings that an operator has set. */
  public record Settings(Map<ClusterSetting, Long> values) {
    public static final Codec<Settings> CODEC = Codec.create(Settings.class);
  }

  /** Starts a pass, unless one is running or the latest was requested with {@code requestId}. */
  public record StartScrub(String requestId) {}

  /** The state of the latest requested pass. */
  public record ScrubProgress(
      boolean finished, long bytesTotal, long bytesChecked, int damagedSegmentCount) {}

  /**
   * Creates a replica. Refused if the directory ID of {@code member} is not the node's, if a
   * tombstone covers it, or while the node hosts another replica of the group: delete that first.
   *
   * @param initialVoters the first configuration of a new group, or empty for a learner
   */
  public record CreateReplica(int groupId, Member member, List<Member> initialVoters) {}

  /**
   * Deletes the node's replica of the group if its ID is at most {@code replicaId}, and forbids
   * creating such a replica. Send it only when the removal, or the group's deletion, is committed.
   */
  public record DeleteReplica(int groupId, long replicaId) {}

  /**
   * Deletes a voter that the leader of {@code term} cannot use, before its successor is created on
   * the same node. A voter in a later term is not deleted, because it can have caught up since.
   */
  public record DeleteFailedVoter(int groupId, long replicaId, long term) {}
}
