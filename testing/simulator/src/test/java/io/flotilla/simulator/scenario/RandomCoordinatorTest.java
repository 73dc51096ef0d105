package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioConsumers.GROUP_ID;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.JoinRequest;
import io.flotilla.common.consumer.ConsumerGroupService.MemberIdentity;
import io.flotilla.common.consumer.ConsumerGroupService.MemberProfile;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.consumer.ConsumerGroupService.Protocol;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.node.Node;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random group requests and commits under power losses, isolation, moves and compactions. */
class RandomCoordinatorTest {
  private static final int NODE_COUNT = 4;
  private static final int STEP_COUNT = 4000;

  /** Has the coordinator of {@code GROUP_ID}, which takes commits only while it has no members. */
  private static final String MEMBER_GROUP_ID = findColocatedGroupId();

  private final Set<PartitionKey> acknowledgedKeys = new HashSet<>();
  private final List<String> memberIds = new ArrayList<>(List.of(""));
  private ScenarioCluster cluster;
  private RandomGenerator random;
  private UUID topicId;
  private int generation;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("scenario.seedCount", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsAcknowledgedCommits(long seed) {
    cluster = ScenarioCluster.createWithTopic(seed, NODE_COUNT, 2);
    var consumers = new ScenarioConsumers(cluster);
    random = new SplittableRandom(seed);
    topicId = consumers.getPartitionKey().topicId();
    for (int step = 0; step < STEP_COUNT; step++) {
      cluster.runFor(ofMillis(random.nextInt(20)));
      int nodeId =
          random.nextInt(4) == 0
              ? 1 + random.nextInt(NODE_COUNT)
              : consumers.getRoute().leaderNodeId();
      runStep(step, cluster.getNode(nodeId));
    }

    cluster.getNetwork().heal();
    cluster.restartAfterPowerLoss(cluster.listNodes());
    cluster.runFor(ofSeconds(5));

    assertThat(acknowledgedKeys).isNotEmpty();
    assertContainsKeys(consumers.fetchOffsets(), acknowledgedKeys);
  }

  private void runStep(int step, SimulatedNode node) {
    int permille = random.nextInt(1000);
    if (permille < 4) {
      cluster.restartAfterPowerLoss(permille == 0 ? cluster.listNodes() : List.of(node));
      cluster.getNetwork().heal();
      cluster.runFor(ofMillis(permille == 0 ? 3000 : 50));
    } else if (permille < 8) {
      cluster.isolateNode(node);
    } else if (permille < 20) {
      cluster.getNetwork().heal();
    } else {
      Node running = node.findNode();
      node.getMachine().findProcess().execute(() -> sendRequest(running, step, permille));
    }
  }

  private void sendRequest(Node node, int step, int permille) {
    ConsumerGroupService service = node.getConsumerGroups();
    if (permille < 28) {
      moveOffsetsPartition(node, step);
    } else if (permille < 400) {
      commitOffsets(service, step);
    } else if (permille < 500) {
      checkFetchedOffsets(service);
    } else if (permille < 750) {
      joinGroup(service);
    } else if (permille < 920) {
      MemberIdentity member = pickMember();
      Map<String, byte[]> assignments = Map.of(member.memberId(), new byte[permille % 3]);
      service.syncGroup(MEMBER_GROUP_ID, member, generation, assignments, _ -> {});
    } else if (permille < 960) {
      service.removeMembers(MEMBER_GROUP_ID, List.of(pickMember()), _ -> {});
    } else {
      service.deleteGroup(MEMBER_GROUP_ID, _ -> {});
    }
  }

  private void moveOffsetsPartition(Node node, int step) {
    String partition = OffsetsTopic.NAME + ":" + ScenarioConsumers.getPartitionIndex();
    var move = new OperationSpec.Move(List.of(partition), 1 + random.nextInt(2));
    node.getAdminClient()
        .execute(new AdminRequest.SubmitOperation("step-" + step, move, false), _ -> {});
  }

  /** Commits a key that is unique to {@code step}, and overwrites two to cause compactions. */
  private void commitOffsets(ConsumerGroupService service, int step) {
    var key = new PartitionKey(topicId, 100 + step);
    Map<PartitionKey, CommittedOffset> offsets = new LinkedHashMap<>();
    offsets.put(key, new CommittedOffset(step, -1, ""));
    for (int index = 0; index < 2; index++) {
      offsets.put(
          new PartitionKey(topicId, index), new CommittedOffset(step, -1, "m".repeat(4000)));
    }
    service.commitOffsets(
        GROUP_ID,
        ScenarioConsumers.NO_MEMBER,
        -1,
        offsets,
        error -> {
          if (error == GroupError.NONE) {
            acknowledgedKeys.add(key);
          }
        });
  }

  private void checkFetchedOffsets(ConsumerGroupService service) {
    Set<PartitionKey> expectedKeys = Set.copyOf(acknowledgedKeys);
    service.fetchOffsets(
        GROUP_ID,
        null,
        result -> {
          if (result.error() == GroupError.NONE) {
            assertContainsKeys(result.value(), expectedKeys);
          }
        });
  }

  private void joinGroup(ConsumerGroupService service) {
    List<Protocol> protocols = new ArrayList<>();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      protocols.add(new Protocol("p" + random.nextInt(3), new byte[6]));
    }
    var profile = new MemberProfile("c", "", 1000, random.nextInt(-1, 400), protocols);
    service.joinGroup(
        MEMBER_GROUP_ID,
        new JoinRequest(pickMember(), "consumer", profile, random.nextBoolean()),
        result -> {
          if (result.value() != null) {
            memberIds.add(result.value().memberId());
            if (result.value().group() != null) {
              generation = result.value().group().summary().generation();
            }
          }
        });
  }

  /** Returns a new member or one of the last four, which is static in one case of three. */
  private MemberIdentity pickMember() {
    String memberId =
        random.nextInt(6) == 0
            ? ""
            : memberIds.get(Math.max(0, memberIds.size() - 1 - random.nextInt(4)));
    return new MemberIdentity(memberId, random.nextInt(3) > 0 ? null : "i" + random.nextInt(2));
  }

  private static void assertContainsKeys(
      Map<PartitionKey, ?> offsets, Set<PartitionKey> expectedKeys) {
    assertThat(expectedKeys.stream().filter(key -> !offsets.containsKey(key)))
        .as("missing keys of acknowledged commits")
        .isEmpty();
  }

  private static String findColocatedGroupId() {
    for (int index = 0; ; index++) {
      if (OffsetsTopic.getPartitionIndex("g" + index) == ScenarioConsumers.getPartitionIndex()) {
        return "g" + index;
      }
    }
  }
}
