package io.flotilla.coordinator;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.GroupSummary;
import io.flotilla.common.consumer.ConsumerGroupService.MemberIdentity;
import io.flotilla.common.consumer.ConsumerGroupService.MemberProfile;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import java.util.List;
import java.util.Map;

/**
 * A change of one consumer group. Each sets or removes a value regardless of the earlier state, so
 * a replay can start at any offset up to that of the last compaction.
 */
sealed interface GroupRecord {
  Codec<GroupRecord> CODEC = Codec.create(GroupRecord.class);

  String groupId();

  /**
   * The phase and generation of a group.
   *
   * @param lastActiveMillis a wall clock time, which only releases of format version 1 read
   * @param idleMillis a lower bound of the time that the group has had no member and no commit
   * @param partitionIdLimit a topic whose first partition has this ID or a higher one can be newer
   *     than the group's assignments; 0 if unknown
   */
  @Tag(0x8099cead)
  record Header(
      GroupSummary summary,
      long lastActiveMillis,
      @Since(2) long idleMillis,
      @Since(3) int partitionIdLimit)
      implements GroupRecord {
    /** Creates the header of a group that is in use. */
    Header(GroupSummary summary, long lastActiveMillis) {
      this(summary, lastActiveMillis, /* idleMillis= */ 0, /* partitionIdLimit= */ 0);
    }

    @Override
    public String groupId() {
      return summary.groupId();
    }
  }

  /**
   * Also replaces another member with the same instance ID, as the leader too.
   *
   * @param deletedTopicNames topics that were deleted while the member subscribed to them, oldest
   *     first. librdkafka, and any member with a pattern, omits them from its next subscription
   */
  @Tag(0x892776ba)
  record Member(
      String groupId,
      MemberIdentity identity,
      MemberProfile profile,
      byte[] assignment,
      @Since(5) List<String> deletedTopicNames)
      implements GroupRecord {
    Member(String groupId, MemberIdentity identity, MemberProfile profile, byte[] assignment) {
      this(groupId, identity, profile, assignment, List.of());
    }

    String getMemberId() {
      return identity.memberId();
    }
  }

  @Tag(0x158f13d2)
  record MemberRemoval(String groupId, String memberId) implements GroupRecord {}

  @Tag(0x06edc620)
  record Offsets(String groupId, Map<PartitionKey, CommittedOffset> offsets)
      implements GroupRecord {}

  @Tag(0xf0a8bfb9)
  record OffsetRemoval(String groupId, List<PartitionKey> partitions) implements GroupRecord {}

  @Tag(0x360b908d)
  record GroupRemoval(String groupId) implements GroupRecord {}
}
