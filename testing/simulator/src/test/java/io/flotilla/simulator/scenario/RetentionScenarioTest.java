package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.log.LogError;
import io.flotilla.simulated.SimulatedProcess;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An age counts from the append, and depends on no wall clock or record timestamp. */
@ParameterizedClass(name = "seed={0}")
@MethodSource("io.flotilla.simulator.scenario.ScenarioBase#listSeeds")
class RetentionScenarioTest {
  private static final int GROUP_ID = 1;
  private static final int PRODUCERS_PER_EXPIRY_PASS = 1024;

  @Parameter long seed;

  private ScenarioCluster cluster;
  private ScenarioClient client;

  @BeforeEach
  void createCluster() {
    cluster = ScenarioCluster.createWithTopic(seed, 3, 2);
    client = cluster.getClient(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void forwardClockJumpDeletesNothing(int shiftedNodeCount) {
    setMaxAge(ofDays(30));
    appendWithTimestamp(getTrueTimeMillis());

    shiftWallClocks(shiftedNodeCount, ofDays(40));

    assertThat(getStartOffsetAfter(ofSeconds(10))).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void appendDuringBackwardClockJumpIsKept(int shiftedNodeCount) {
    setMaxAge(ofDays(30));
    shiftWallClocks(shiftedNodeCount, ofDays(-40));
    appendWithTimestamp(getTrueTimeMillis() - ofDays(40).toMillis());
    cluster.runFor(ofSeconds(2));

    shiftWallClocks(shiftedNodeCount, ofDays(40));

    assertThat(getStartOffsetAfter(ofSeconds(10))).isZero();
  }

  /** The timestamps are in seconds, in microseconds, and unset. */
  @ParameterizedTest
  @ValueSource(longs = {1_800_000_000L, 1_800_000_000_000_000L, -1})
  void recordWithWrongTimestampExpiresAtItsTrueAge(long timestamp) {
    setMaxAge(ofSeconds(10));
    appendWithTimestamp(timestamp);

    assertThat(getStartOffsetAfter(ofSeconds(10))).isZero();
    assertThat(getStartOffsetAfter(ofSeconds(5))).isEqualTo(client.getEndOffset());
  }

  @ParameterizedTest(name = "leaderChanged={0}")
  @ValueSource(booleans = {false, true})
  void newAgeLimitCountsTimeWithoutLimit(boolean leaderChanged) {
    appendWithTimestamp(getTrueTimeMillis());
    cluster.runFor(ofSeconds(30));
    if (leaderChanged) {
      cluster.transferLeadership(GROUP_ID, cluster.listVoters(GROUP_ID).getLast());
    }

    setMaxAge(ofSeconds(40));

    assertThat(getStartOffsetAfter(ofSeconds(8))).isZero();
    assertThat(getStartOffsetAfter(ofSeconds(7))).isEqualTo(client.getEndOffset());
  }

  @Test
  void ageSurvivesPowerLossOfAllNodes() {
    setMaxAge(ofSeconds(40));
    appendWithTimestamp(getTrueTimeMillis());
    cluster.runFor(ofSeconds(30));

    cluster.restartAfterPowerLoss(cluster.listNodes());

    assertThat(getStartOffsetAfter(ofSeconds(9))).isZero();
    assertThat(getStartOffsetAfter(ofSeconds(16))).isEqualTo(client.getEndOffset());
  }

  @Test
  void ageSurvivesMove() {
    setMaxAge(ofSeconds(40));
    appendWithTimestamp(getTrueTimeMillis());
    cluster.runFor(ofSeconds(30));

    cluster.submitOperation(new OperationSpec.Move(List.of(TOPIC_NAME + ":0"), 2));

    assertThat(getStartOffsetAfter(ofSeconds(9))).isZero();
    assertThat(getStartOffsetAfter(ofSeconds(16))).isEqualTo(client.getEndOffset());
    assertThat(client.getOffsets(client.findLeader()).route().groupId()).isEqualTo(2);
  }

  @Test
  void oscillatingWallClockExpiresNoProducer() {
    ProducedBatch batch = client.createBatch();
    client.appendBatch(batch);
    client.changeProducerId();
    // One entry advances the producers' clock by at most 10 s, and they expire after 24 hours.
    for (int jumpCount = 0; jumpCount < 10_000; jumpCount++) {
      shiftWallClocks(3, ofDays(1));
      client.appendBatches(1);
      shiftWallClocks(3, ofDays(-1));
      client.appendBatches(1);
    }
    for (int i = 0; i < PRODUCERS_PER_EXPIRY_PASS; i++) {
      client.changeProducerId();
      client.appendBatches(1);
    }

    client.appendBatch(batch);
  }

  private void setMaxAge(Duration maxAge) {
    cluster.executeAdminRequest(
        new AdminRequest.AlterTopic(TOPIC_NAME, maxAge.toMillis(), null),
        AdminResponse.TopicDescription.class);
    cluster.runFor(ofMillis(500));
  }

  private void appendWithTimestamp(long timestamp) {
    ProducedBatch batch = client.createBatch().withTimestamp(timestamp);
    assertThat(client.tryAppend(client.findLeader(), batch).error()).isEqualTo(LogError.NONE);
  }

  /** The leader is the first of the {@code nodeCount} nodes. */
  private void shiftWallClocks(int nodeCount, Duration shift) {
    for (SimulatedNode node : cluster.listVoters(GROUP_ID).subList(0, nodeCount)) {
      node.getMachine().findProcess().shiftWallClock(shift.toMillis());
    }
  }

  private long getTrueTimeMillis() {
    return SimulatedProcess.INITIAL_WALL_CLOCK_MILLIS
        + Duration.ofNanos(cluster.getSimulation().getNanoTime()).toMillis();
  }

  private long getStartOffsetAfter(Duration delay) {
    cluster.runFor(delay);
    return client.getOffsets(client.findLeader()).startOffset();
  }
}
