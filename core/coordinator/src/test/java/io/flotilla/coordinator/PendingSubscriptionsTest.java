package io.flotilla.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.JoinRequest;
import io.flotilla.common.consumer.ConsumerGroupService.MemberIdentity;
import io.flotilla.common.consumer.ConsumerGroupService.MemberProfile;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.consumer.ConsumerGroupService.Protocol;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupPhase;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.Topic;
import io.flotilla.schema.FormatVersion;
import io.flotilla.simulated.Simulation;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The only member of a group has a partition of one topic, and returns with a new member ID. */
final class PendingSubscriptionsTest {
  private static final String GROUP_ID = "consumers";
  private static final String TOPIC_NAME = "auth";
  private static final int SESSION_TIMEOUT_MILLIS = 45_000;

  private final Simulation simulation = new Simulation(1);
  private final Map<String, Topic> topics = new HashMap<>();
  private final GroupTable table = new GroupTable();
  private MemberRequests members;
  private OffsetRequests offsets;
  private MemberIdentity identity;
  private int nextPartitionId;

  @BeforeEach
  void assignPartition() {
    ClusterView view =
        createStub(
            ClusterView.class,
            (proxy, method, arguments) ->
                method.isDefault()
                    ? InvocationHandler.invokeDefault(proxy, method, arguments)
                    : topics);
    var context =
        new CoordinatorContext(
            1,
            simulation.createMachine("node:9440").startProcess().getScheduler(),
            null,
            simulation.getRandom(),
            createStub(LogService.class, (_, _, _) -> null),
            null,
            null,
            () -> view,
            () -> FormatVersion.LATEST,
            CoordinatorLimits.DEFAULT);
    var store =
        new GroupStore(
            context,
            new CoordinatorMemory(Long.MAX_VALUE),
            0,
            new LogLoader.LoadedLog(table, 0, 0, 0),
            /* unresolvedOffset= */ -1,
            () -> {});
    members = new MemberRequests(context, store);
    offsets = new OffsetRequests(context, store, members);
    createTopic();
    joinGroup();
    members.syncGroup(GROUP_ID, identity, 1, Map.of(identity.memberId(), encodeTopic()), _ -> {});
    assertThat(table.findGroup(GROUP_ID).getSummary().phase()).isEqualTo(GroupPhase.STABLE);
  }

  @Test
  void topicThatIsRecreatedAfterSessionTimeoutIsReadFromStart() {
    topics.clear();
    advanceTime(SESSION_TIMEOUT_MILLIS + 1);
    createTopic();

    assertThat(joinAndFindOffset()).extracting(CommittedOffset::offset).isEqualTo(0L);
  }

  @Test
  void topicThatIsRecreatedBeforeSessionTimeoutIsReadFromStart() {
    createTopic();
    advanceTime(SESSION_TIMEOUT_MILLIS + 1);

    assertThat(joinAndFindOffset()).extracting(CommittedOffset::offset).isEqualTo(0L);
  }

  @Test
  void existingTopicGetsNoOffset() {
    advanceTime(SESSION_TIMEOUT_MILLIS + 1);

    assertThat(joinAndFindOffset()).isNull();
  }

  @Test
  void leaveGroupEndsSubscription() {
    topics.clear();
    assertThat(members.leaveGroup(GROUP_ID, identity)).isEqualTo(GroupError.NONE);
    createTopic();

    assertThat(joinAndFindOffset()).isNull();
  }

  @Test
  void deletionOfGroupEndsSubscription() {
    topics.clear();
    advanceTime(SESSION_TIMEOUT_MILLIS + 1);
    assertThat(offsets.deleteGroup(GROUP_ID)).isEqualTo(GroupError.NONE);
    createTopic();

    assertThat(joinAndFindOffset()).isNull();
  }

  @Test
  void oldestEntryIsDroppedAtLimit() {
    var pending = new PendingSubscriptions();
    for (int index = 0; index <= PendingSubscriptions.MAX_ENTRY_COUNT; index++) {
      pending.addTopic(GROUP_ID, TOPIC_NAME + index);
    }

    assertThat(pending.removeTopic(GROUP_ID, TOPIC_NAME + 0)).isFalse();
    assertThat(pending.removeTopic("other", TOPIC_NAME + 1)).isFalse();
    assertThat(pending.removeTopic(GROUP_ID, TOPIC_NAME + 1)).isTrue();
  }

  private CommittedOffset joinAndFindOffset() {
    assertThat(table.findGroup(GROUP_ID) == null || table.findGroup(GROUP_ID).isEmpty()).isTrue();
    joinGroup();
    var key = new PartitionKey(topics.get(TOPIC_NAME).topicId(), 0);
    return table.findGroup(GROUP_ID).getOffsets().findOffset(key);
  }

  private void joinGroup() {
    var protocols = List.of(new Protocol("range", encodeTopic()));
    var profile = new MemberProfile("client", "", SESSION_TIMEOUT_MILLIS, 300_000, protocols);
    members.joinGroup(
        GROUP_ID,
        new JoinRequest(
            new MemberIdentity("", null), "consumer", profile, /* memberIdRequired= */ false),
        _ -> {});
    advanceTime(1000);
    identity = List.copyOf(table.findGroup(GROUP_ID).getMembers()).getFirst().identity();
  }

  private void createTopic() {
    int partitionId = ++nextPartitionId;
    topics.put(
        TOPIC_NAME, new Topic(TOPIC_NAME, new UUID(0, partitionId), new int[] {partitionId}));
  }

  private void advanceTime(long durationMillis) {
    simulation.runFor(MILLISECONDS.toNanos(durationMillis));
    members.checkTimeouts();
  }

  /** Returns an assignment of partition 0, whose prefix is a subscription to the topic. */
  private static byte[] encodeTopic() {
    byte[] name = TOPIC_NAME.getBytes(UTF_8);
    return ByteBuffer.allocate(16 + name.length)
        .putShort((short) 0)
        .putInt(1)
        .putShort((short) name.length)
        .put(name)
        .putInt(1)
        .putInt(0)
        .array();
  }

  private static <T> T createStub(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
