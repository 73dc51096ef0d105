package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.node.replica.Replica;
import io.flotilla.simulated.Latency;
import io.flotilla.simulated.NetworkConditions;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class GroupCommitScenarioTest extends ScenarioBase {
  private SimulatedNode leader;

  @BeforeEach
  void waitForIdleLeader() {
    cluster.runFor(ofSeconds(1));
    leader = cluster.waitForLeader(SOURCE);
  }

  @Test
  void appendThatArrivesDuringAnFsyncIsProposedAtItsEnd() {
    cluster.listVoters(SOURCE).forEach(node -> setWalLatency(node, ofMillis(10)));
    Replica replica = ScenarioCluster.findReplica(leader, SOURCE);
    long startIndex = replica.getStatus().lastIndex();

    var result = sendTwoAppends();
    cluster.runFor(ofMillis(5));

    assertThat(replica.getStatus().lastIndex()).isEqualTo(startIndex + 1);
    assertCompletesWithin(result, ofMillis(17));
  }

  @Test
  void slowDiskOfLeaderDelaysNoAppend() {
    cluster.listVoters(SOURCE).forEach(node -> setWalLatency(node, ofMillis(2)));
    setWalLatency(leader, ofMillis(100));

    assertCompletesWithin(sendTwoAppends(), ofMillis(7));

    setWalLatency(leader, ofMillis(2));
  }

  @Test
  void appendDoesNotWaitForRoundTripOfEarlierEntry() {
    cluster.listVoters(SOURCE).forEach(node -> setWalLatency(node, ofMillis(2)));
    cluster
        .getNetwork()
        .setConditions(NetworkConditions.HEALTHY.withLatency(createLatency(ofMillis(15))));

    assertCompletesWithin(sendTwoAppends(), ofMillis(36));
  }

  /** Returns the result of the second append, which follows the first after 0.5 ms. */
  private CompletableFuture<ScenarioClient.AppendResult> sendTwoAppends() {
    var _ = client.sendAppend(leader, client.createBatch());
    cluster.runFor(ofNanos(500_000));
    return client.sendAppend(leader, client.createBatch());
  }

  private void assertCompletesWithin(
      CompletableFuture<ScenarioClient.AppendResult> result, Duration maxDuration) {
    assertThat(cluster.measureDuration(() -> cluster.waitForResult(result)))
        .isLessThan(maxDuration);
    assertThat(result.join().error()).isEqualTo(LogError.NONE);
  }

  private static void setWalLatency(SimulatedNode node, Duration duration) {
    node.getMachine().findProcess().getIoExecutors().stream()
        .filter(executor -> executor.getName().equals("wal"))
        .forEach(executor -> executor.setLatency(createLatency(duration)));
  }

  private static Latency createLatency(Duration duration) {
    return new Latency(duration.toNanos(), duration.toNanos());
  }
}
