package io.flotilla.coordinator;

import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.GroupDescription;
import io.flotilla.common.consumer.ConsumerGroupService.GroupSummary;
import io.flotilla.common.consumer.ConsumerGroupService.MemberDescription;
import io.flotilla.common.consumer.ConsumerGroupService.MemberIdentity;
import io.flotilla.common.consumer.ConsumerGroupService.MemberProfile;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupPhase;
import io.flotilla.common.time.AgeClock;
import io.flotilla.coordinator.GroupRecord.Header;
import io.flotilla.coordinator.GroupRecord.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** The replicated state of one consumer group. Only {@link #applyRecord} changes it. */
final class StoredGroup {
  // Estimates of the memory that the objects need, without their byte arrays and offset metadata.
  static final int GROUP_BYTES = 1024;
  private static final int MEMBER_BYTES = 1024;
  private static final int PROTOCOL_BYTES = 128;
  private static final long NAME_BYTES = 48;

  /** An offset with a key of its own. {@link GroupTable} deducts what shared keys save. */
  static final int OFFSET_BYTES = 128;

  /** The group had been idle for {@code idleMillis} at {@code startMillis} of the age clock. */
  private record IdleBaseline(long idleMillis, long startMillis) {}

  private final Map<String, Member> members = new LinkedHashMap<>();
  private final Map<String, Member> membersByInstanceId = new HashMap<>();

  /** Spares each JoinGroup a scan of all members. */
  private final Map<String, Integer> memberCountsByProtocolName = new HashMap<>();

  private final OffsetTable offsets;
  private Header header;
  private long sizeBytes = GROUP_BYTES;

  /** Not replicated. Null until the first measurement after the load or the last activity. */
  private @Nullable IdleBaseline idleBaseline;

  /** Creates a group that is in no table. */
  StoredGroup(String groupId) {
    this(groupId, new KeyTable());
  }

  StoredGroup(String groupId, KeyTable keys) {
    offsets = new OffsetTable(keys);
    header = new Header(new GroupSummary(groupId, GroupPhase.EMPTY, 0, "", "", ""), 0);
  }

  static long estimateBytes(MemberProfile profile) {
    return MEMBER_BYTES
        + profile.protocols().stream()
            .mapToLong(protocol -> (long) PROTOCOL_BYTES + protocol.metadata().length)
            .sum();
  }

  static long estimateBytes(@Nullable Member member) {
    return member == null
        ? 0
        : estimateBytes(member.profile())
            + member.assignment().length
            + member.deletedTopicNames().stream()
                .mapToLong(name -> NAME_BYTES + name.length())
                .sum();
  }

  static long estimateBytes(@Nullable CommittedOffset offset) {
    return offset == null ? 0 : OFFSET_BYTES + 2L * offset.metadata().length();
  }

  static List<GroupRecord> createOffsetRecords(
      String groupId, Map<PartitionKey, CommittedOffset> offsets) {
    List<GroupRecord> records = new ArrayList<>();
    for (List<PartitionKey> partitions : splitPartitions(offsets.keySet())) {
      Map<PartitionKey, CommittedOffset> part = new LinkedHashMap<>();
      partitions.forEach(partition -> part.put(partition, offsets.get(partition)));
      records.add(new GroupRecord.Offsets(groupId, part));
    }
    return records;
  }

  /** Returns parts that each fit into a record. */
  static List<List<PartitionKey>> splitPartitions(Collection<PartitionKey> partitions) {
    return partitions.stream()
        .gather(Gatherers.windowFixed(CoordinatorLimits.MAX_OFFSETS_PER_RECORD))
        .toList();
  }

  GroupSummary getSummary() {
    return header.summary();
  }

  Header getHeader() {
    return header;
  }

  boolean isEmpty() {
    return getSummary().phase() == GroupPhase.EMPTY;
  }

  /** Returns a lower bound of the time since the last header that recorded an activity. */
  long measureIdleMillis(AgeClock clock) {
    if (idleBaseline == null) {
      idleBaseline = new IdleBaseline(header.idleMillis(), clock.getStartMillis());
    }
    return idleBaseline.idleMillis + clock.getElapsedMillis(idleBaseline.startMillis);
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  Collection<Member> getMembers() {
    return members.values();
  }

  /** Returns the protocols of {@code profile} that all members but {@code excluded} support. */
  List<String> listCommonProtocolNames(MemberProfile profile, @Nullable Member excluded) {
    List<String> excludedNames =
        excluded == null ? List.of() : Protocols.listNames(excluded.profile());
    return Protocols.listNames(profile).stream()
        .filter(
            name ->
                members.size() - memberCountsByProtocolName.getOrDefault(name, 0)
                    == (excluded == null || excludedNames.contains(name) ? 0 : 1))
        .toList();
  }

  OffsetTable getOffsets() {
    return offsets;
  }

  /** Finds a static member by its instance ID, and any other by its member ID. */
  @Nullable Member findMember(MemberIdentity identity) {
    return identity.instanceId() == null
        ? members.get(identity.memberId())
        : membersByInstanceId.get(identity.instanceId());
  }

  GroupError checkIdentity(MemberIdentity identity) {
    Member member = findMember(identity);
    // librdkafka clears its member ID at its own session timeout, and stops if it is fenced.
    if (member == null || identity.memberId().isEmpty()) {
      return GroupError.UNKNOWN_MEMBER_ID;
    }
    return member.getMemberId().equals(identity.memberId())
        ? GroupError.NONE
        : GroupError.FENCED_INSTANCE_ID;
  }

  GroupDescription describeGroup() {
    String protocolName = getSummary().protocolName();
    return new GroupDescription(
        getSummary(),
        members.values().stream()
            .map(
                member ->
                    new MemberDescription(
                        member.identity(),
                        member.profile().clientId(),
                        member.profile().clientHost(),
                        Protocols.getMetadata(member.profile(), protocolName),
                        member.assignment()))
            .toList());
  }

  /** Returns records that recreate the group. */
  List<GroupRecord> listRecords() {
    List<GroupRecord> records = new ArrayList<>(members.values());
    records.addAll(createOffsetRecords(header.groupId(), offsets.copyOffsets()));
    records.add(header);
    return records;
  }

  void applyRecord(GroupRecord record) {
    switch (record) {
      case Header update -> {
        header = update;
        if (update.idleMillis() == 0) {
          idleBaseline = null;
        }
      }
      case Member member -> putMember(member);
      case GroupRecord.MemberRemoval removal -> removeMember(removal.memberId());
      case GroupRecord.Offsets update ->
          update
              .offsets()
              .forEach(
                  (partition, offset) ->
                      sizeBytes +=
                          estimateBytes(offset)
                              - estimateBytes(offsets.putOffset(partition, offset)));
      case GroupRecord.OffsetRemoval removal -> removeOffsets(removal.partitions());
      case GroupRecord.GroupRemoval _ -> {
        removeOffsets(offsets.copyOffsets().keySet());
        sizeBytes = 0;
      }
    }
  }

  private void removeOffsets(Collection<PartitionKey> partitions) {
    partitions.forEach(partition -> sizeBytes -= estimateBytes(offsets.removeOffset(partition)));
  }

  private void putMember(Member member) {
    Member previous = findMember(member.identity());
    if (previous != null && !previous.getMemberId().equals(member.getMemberId())) {
      removeMember(previous.getMemberId());
      GroupSummary old = getSummary();
      if (old.leaderId().equals(previous.getMemberId())) {
        var summary =
            new GroupSummary(
                old.groupId(),
                old.phase(),
                old.generation(),
                old.protocolType(),
                old.protocolName(),
                member.getMemberId());
        header =
            new Header(
                summary, header.lastActiveMillis(), /* idleMillis= */ 0, header.partitionIdLimit());
      }
    }
    Member replaced = members.put(member.getMemberId(), member);
    countMember(member, 1);
    if (replaced != null) {
      countMember(replaced, -1);
    }
    if (member.identity().instanceId() != null) {
      membersByInstanceId.put(member.identity().instanceId(), member);
    }
  }

  private void removeMember(String memberId) {
    Member member = members.remove(memberId);
    if (member != null) {
      countMember(member, -1);
      membersByInstanceId.remove(member.identity().instanceId());
    }
  }

  private void countMember(Member member, int delta) {
    sizeBytes += delta * estimateBytes(member);
    for (String name : new HashSet<>(Protocols.listNames(member.profile()))) {
      memberCountsByProtocolName.merge(name, delta, (a, b) -> a + b == 0 ? null : a + b);
    }
  }
}
