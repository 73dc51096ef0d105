package io.flotilla.cluster.protocol;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.common.runtime.Lane;
import io.flotilla.raft.Member;
import io.flotilla.schema.Since;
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

  /**
   * Answers Accepted once the tombstone is durable, or Refused. It also stops a lost member that
   * returns with the previous release after an upgrade.
   */
  public static final Endpoint<DeleteReplica, GroupResponse> DELETE_REPLICA =
      Endpoint.create(
              "delete-replica-up-to-term", Lane.CONTROL, DeleteReplica.class, GroupResponse.class)
          .withoutVersion();

  /**
   * Sent by every node and served by the catalog module. Answers NotLeader, or Encoded {@link
   * Settings}.
   */
  public static final Endpoint<NodeReport, GroupResponse> REPORT =
      Endpoint.create("report", Lane.CONTROL, NodeReport.class, GroupResponse.class);

  /** Served by every node. */
  public static final Endpoint<StartScrub, ScrubProgress> SCRUB =
      Endpoint.create("scrub", Lane.CONTROL, StartScrub.class, ScrubProgress.class);

  /** Served by every node. Answers Encoded {@link Topology}. */
  public static final Endpoint<Endpoint.Empty, GroupResponse> GET_TOPOLOGY =
      Endpoint.create("get-topology", Lane.BULK, Endpoint.Empty.class, GroupResponse.class);

  /** Answers the Encoded {@link Topology} that a recovery of the catalog would have, or Refused. */
  public static final Endpoint<PreviewRecovery, GroupResponse> PREVIEW_RECOVERY =
      Endpoint.create(
          "preview-catalog-recovery", Lane.BULK, PreviewRecovery.class, GroupResponse.class);

  public static final Codec<Topology> TOPOLOGY_CODEC = Codec.create(Topology.class);

  /** Asks a node which groups it leads. */
  public static final Endpoint<Endpoint.Empty, Leaderships> LIST_LEADERSHIPS =
      Endpoint.create("list-leaderships", Lane.CONTROL, Endpoint.Empty.class, Leaderships.class);

  private ControlEndpoints() {}

  /** The first command of a recovered catalog, and its log index. */
  public record PreviewRecovery(long index, byte[] command) {}

  /** The groups that a node leads. */
  public record Leaderships(List<Integer> groupIds) {}

  /**
   * The response to a report.
   *
   * @param values the settings that an operator has set
   * @param draining the node is about to be switched off, and sends all its clients to other nodes
   * @param deferringElections the node is degraded, short of CPU time or in maintenance, so other
   *     voters campaign first
   */
  public record Settings(
      Map<ClusterSetting, Long> values,
      @Since(4) boolean draining,
      @Since(5) boolean deferringElections) {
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
   * creating such a replica.
   *
   * @param maxTerm a replica in a later term is kept, because it can have caught up since the
   *     leader of this term was unable to use it
   */
  public record DeleteReplica(int groupId, long replicaId, long maxTerm) {
    /** The {@code maxTerm} of a replica whose removal, or whose group's deletion, is committed. */
    public static final long ANY_TERM = Long.MAX_VALUE;
  }
}
