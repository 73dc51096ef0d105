package io.flotilla.common.consumer;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator of the consumer groups whose partition of {@link OffsetsTopic} this node leads.
 * Methods are called on the node thread and callbacks run on it, exactly once. Results are
 * linearizable, and report only committed state.
 */
public interface ConsumerGroupService {
  /** As a generation: the caller is not a member, and commits offsets for assigned partitions. */
  int NO_GENERATION = -1;

  int MAX_OFFSET_METADATA_CHARACTERS = 4096;

  /**
   * Names a member.
   *
   * @param memberId empty until the coordinator has issued one
   * @param instanceId set by a static member, and unchanged by its restarts
   */
  record MemberIdentity(String memberId, @Nullable String instanceId) {}

  /** An assignment strategy that a member supports, with its subscription. */
  record Protocol(String name, byte[] metadata) {}

  /** What a member states about itself. {@code protocols} are in order of preference. */
  record MemberProfile(
      String clientId,
      String clientHost,
      int sessionTimeoutMillis,
      int rebalanceTimeoutMillis,
      List<Protocol> protocols) {}

  /** With {@code memberIdRequired}, a new dynamic member first gets only its member ID. */
  record JoinRequest(
      MemberIdentity identity,
      String protocolType,
      MemberProfile profile,
      boolean memberIdRequired) {}

  /** {@code metadata} is that of the group's protocol. */
  record MemberDescription(
      MemberIdentity identity,
      String clientId,
      String clientHost,
      byte[] metadata,
      byte[] assignment) {}

  /** The state of a group. The protocol name and the leader are empty without a generation. */
  record GroupSummary(
      String groupId,
      GroupPhase phase,
      int generation,
      String protocolType,
      String protocolName,
      String leaderId) {}

  record GroupDescription(GroupSummary summary, List<MemberDescription> members) {}

  /**
   * A member's view of a generation.
   *
   * @param group null with MEMBER_ID_REQUIRED; lists the members only for the leader
   * @param assignmentKept whether a restarted static member took over its previous assignment
   */
  record JoinResponse(String memberId, @Nullable GroupDescription group, boolean assignmentKept) {}

  record SyncResponse(GroupSummary summary, byte[] assignment) {}

  /** Has the topic's ID, so that a new topic with the name of a deleted one inherits no offsets. */
  record PartitionKey(UUID topicId, int partitionIndex) {}

  record CommittedOffset(long offset, int leaderEpoch, String metadata) {
    public CommittedOffset withLeaderEpoch(int newLeaderEpoch) {
      return new CommittedOffset(offset, newLeaderEpoch, metadata);
    }
  }

  /** Marks a stored offset that a mirror has committed. Consumers see no leader epoch instead. */
  int MIRRORED_LEADER_EPOCH = Integer.MIN_VALUE;

  /** Creates {@link OffsetsTopic} unless it exists. The caller then checks the cluster view. */
  void createOffsetsTopic(Runnable callback);

  /** Completes when all members have joined, or after the longest of their rebalance timeouts. */
  void joinGroup(String groupId, JoinRequest request, Consumer<GroupResult<JoinResponse>> callback);

  /** Completes when the leader has supplied {@code assignments}, which are keyed by member ID. */
  void syncGroup(
      String groupId,
      MemberIdentity identity,
      int generation,
      Map<String, byte[]> assignments,
      Consumer<GroupResult<SyncResponse>> callback);

  void renewSession(
      String groupId, MemberIdentity identity, int generation, Consumer<GroupError> callback);

  /** Returns one outcome per member. A static member can be named by its instance ID alone. */
  void removeMembers(
      String groupId,
      List<MemberIdentity> identities,
      Consumer<GroupResult<List<GroupError>>> callback);

  /**
   * {@code connectionOrdinal} is higher for each later connection to this node. A member has given
   * up the commits on its earlier connections, which a proxy can still deliver.
   */
  void commitOffsets(
      String groupId,
      MemberIdentity identity,
      int generation,
      long connectionOrdinal,
      Map<PartitionKey, CommittedOffset> offsets,
      Consumer<GroupError> callback);

  /** Commits for a caller that has no connection. */
  default void commitOffsets(
      String groupId,
      MemberIdentity identity,
      int generation,
      Map<PartitionKey, CommittedOffset> offsets,
      Consumer<GroupError> callback) {
    commitOffsets(groupId, identity, generation, /* connectionOrdinal= */ 0, offsets, callback);
  }

  /** Returns the offsets that exist for {@code partitions}, or all of them for null. */
  void fetchOffsets(
      String groupId,
      @Nullable List<PartitionKey> partitions,
      Consumer<GroupResult<Map<PartitionKey, CommittedOffset>>> callback);

  /** Skips the topics to which a member subscribes, and returns their names. */
  void deleteOffsets(
      String groupId,
      Map<String, List<PartitionKey>> partitionsByTopicName,
      Consumer<GroupResult<Set<String>>> callback);

  void describeGroup(String groupId, Consumer<GroupResult<GroupDescription>> callback);

  void deleteGroup(String groupId, Consumer<GroupError> callback);

  /**
   * Returns the groups that this node coordinates, or has until just now. After
   * COORDINATOR_LOAD_IN_PROGRESS a client asks this node again, and after NOT_COORDINATOR it must
   * ask all nodes again.
   *
   * @param duplicatesAllowed whether the client removes the groups that several nodes list
   * @param omittedNodeIds nodes that the client may not ask, whose groups are listed too
   */
  void listGroups(
      boolean duplicatesAllowed,
      IntPredicate omittedNodeIds,
      Consumer<GroupResult<List<GroupSummary>>> callback);

  /** Returns all groups of one partition of {@link OffsetsTopic}. */
  void listGroupIds(int partitionIndex, Consumer<GroupResult<List<String>>> callback);

  /** Commits those of {@code offsets} that the group lacks, even if it has members. */
  void importOffsets(
      String groupId, Map<PartitionKey, CommittedOffset> offsets, Consumer<GroupError> callback);

  /**
   * Commits those of {@code offsets} whose topic is mirrored, and which the group lacks or has as
   * in {@code expectedOffsets} from a mirror. So neither a delayed request nor a second mirror
   * replaces a later offset, and no mirror replaces a consumer's own commit. Reports what the group
   * then has for these partitions, with {@link #MIRRORED_LEADER_EPOCH} if it came from a mirror.
   */
  void mirrorOffsets(
      String groupId,
      Map<PartitionKey, CommittedOffset> expectedOffsets,
      Map<PartitionKey, CommittedOffset> offsets,
      Consumer<GroupResult<Map<PartitionKey, CommittedOffset>>> callback);
}
