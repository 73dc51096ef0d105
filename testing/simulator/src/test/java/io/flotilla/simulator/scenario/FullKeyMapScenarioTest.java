package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.schema.FormatVersion;
import io.flotilla.simulator.checker.KeyedLog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The cleaner with a backlog of several key maps, in two partitions of one leader. */
final class FullKeyMapScenarioTest {
  private static final int GROUP_ID = 1;

  /** The key map then has room for at most 24 keys. */
  private static final int SEGMENT_BYTES = 512;

  private static final int RECORD_COUNT = 160;
  private static final int RECORDS_PER_BATCH = 40;

  @ParameterizedTest
  @MethodSource("io.flotilla.simulator.scenario.ScenarioBase#listSeeds")
  void passesAlternateWithoutWaitingForNextCheck(long seed) {
    var cluster =
        new ScenarioCluster(seed, FormatVersion.LATEST, FullKeyMapScenarioTest::createTuning);
    cluster.initializeNodes(3, 1);
    List<ScenarioClient> clients = cluster.createTopic(TOPIC_NAME, 2);
    cluster.setTopicSettings(
        TOPIC_NAME,
        Map.of(
            "segment.ms", "500", "min.compaction.lag.ms", "0", "min.cleanable.dirty.ratio", "0"));
    clients.forEach(client -> appendDistinctKeys(cluster, client));
    cluster.runFor(ofSeconds(5));
    cluster.setTopicSettings(TOPIC_NAME, Map.of("cleanup.policy", "compact"));
    cluster.waitUntil(() -> getCleanEndOffset(cluster, clients.getLast()) > 0);
    Duration checkInterval = Duration.ofNanos(cluster.getTuning().retentionIntervalNanos());

    while (getCleanEndOffset(cluster, clients.getLast()) < RECORD_COUNT) {
      for (ScenarioClient client : clients) {
        long cleanEndOffset = getCleanEndOffset(cluster, client);

        Duration passDuration =
            cluster.measureDuration(
                () -> cluster.waitUntil(() -> getCleanEndOffset(cluster, client) > cleanEndOffset));

        assertThat(passDuration).isLessThan(checkInterval);
      }
      assertThat(getCleanEndOffset(cluster, clients.getFirst()))
          .isEqualTo(getCleanEndOffset(cluster, clients.getLast()));
    }
    assertThat(cluster.getEventCount("Cleaned a partition")).isGreaterThan(10);
  }

  private static NodeTuning createTuning(RandomGenerator random) {
    return Stream.generate(() -> NodeTuning.createSmall(random, FormatVersion.LATEST))
        .filter(tuning -> tuning.segmentBytes() == SEGMENT_BYTES)
        .findFirst()
        .orElseThrow();
  }

  private static void appendDistinctKeys(ScenarioCluster cluster, ScenarioClient client) {
    var log = new KeyedLog();
    for (int firstKey = 0; firstKey < RECORD_COUNT; firstKey += RECORDS_PER_BATCH) {
      List<KeyedLog.KeyedRecord> records =
          IntStream.range(firstKey, firstKey + RECORDS_PER_BATCH)
              .mapToObj(key -> log.addRecord(key, /* value= */ 7))
              .toList();
      ScenarioClient.AppendResult result =
          cluster.waitForResult(
              client.sendWithRetries(KeyedLog.encodeBatch(client.getPartitionId(), records)));
      assertThat(result.error()).isEqualTo(LogError.NONE);
    }
  }

  private static long getCleanEndOffset(ScenarioCluster cluster, ScenarioClient client) {
    return ScenarioCluster.getState(cluster.findLeader(GROUP_ID), GROUP_ID)
        .findPartition(client.getPartitionId())
        .getCleaningProgress()
        .cleanEndOffset();
  }
}
