package io.flotilla.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.schema.FormatVersion;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes crash with the longest WAL that they accept, because no checkpoint has finished. */
@ParameterizedClass(name = "formatVersion={0}")
@ValueSource(ints = {FormatVersion.MIN_RUNNING, FormatVersion.LATEST})
final class LongReplayTest {
  @Parameter int formatVersion;

  private ScenarioCluster cluster;
  private ScenarioClient client;
  private List<ProducedBatch> lastBurst = List.of();

  @BeforeEach
  void fillWalsAndCrash() {
    cluster = new ScenarioCluster(1, formatVersion);
    cluster.initializeNodes(3, 1);
    client = cluster.createTopic(ScenarioCluster.TOPIC_NAME, 1).getFirst();
    setManifestsStalled(true);
    assertThat(appendUntilRefused()).isGreaterThan(cluster.getTuning().maxCheckpointWalBytes());
    cluster.listNodes().forEach(node -> node.getMachine().crashProcess());
  }

  @AfterEach
  void verifyLog() {
    lastBurst.forEach(client::appendBatch);
    client.appendBatches(1);
    client.assertCompleteLog(client::findLeader);
  }

  @Test
  void restartDoesNotRaiseTheLimitOfTheWal() {
    cluster.listNodes().forEach(cluster::startNode);
    setManifestsStalled(true);
    cluster.waitForLeader(1);
    cluster.runFor(ofSeconds(1));

    assertThat(appendUntilRefused()).isLessThan(cluster.getTuning().maxCheckpointWalBytes() / 4);

    setManifestsStalled(false);
  }

  @Test
  void replicaWithoutLeaderDoesNotCopyItsLogIntoTheManifest() throws IOException {
    cluster.startNode(cluster.getNode(1));
    cluster.runFor(ScenarioCluster.CHECKPOINT_DURATION);

    assertThat(cluster.getDisk(1).getFileSize("replicas/group-1.manifest"))
        .isLessThan(cluster.getTuning().maxCheckpointWalBytes() / 2);

    cluster.startNode(cluster.getNode(2));
    cluster.startNode(cluster.getNode(3));
  }

  /** Repeats the last burst, continues with new ones, and returns the acknowledged bytes. */
  private long appendUntilRefused() {
    for (long acknowledgedBytes = 0; ; ) {
      SimulatedNode leader = client.findLeader();
      var results = lastBurst.stream().map(batch -> client.sendAppend(leader, batch)).toList();
      if (results.stream()
          .anyMatch(result -> cluster.waitForResult(result).error() != LogError.NONE)) {
        return acknowledgedBytes;
      }
      acknowledgedBytes += lastBurst.stream().mapToInt(batch -> batch.bytes().length).sum();
      lastBurst = Stream.generate(client::createBatch).limit(5).toList();
    }
  }

  private void setManifestsStalled(boolean stalled) {
    cluster.listNodes().stream()
        .flatMap(node -> node.getMachine().findProcess().getIoExecutors().stream())
        .filter(executor -> executor.getName().equals("manifest"))
        .forEach(executor -> executor.setStalled(stalled));
  }
}
