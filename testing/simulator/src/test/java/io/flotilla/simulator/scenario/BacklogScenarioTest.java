package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.Route;
import io.flotilla.common.runtime.Lane;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The followers of the source receive no entries for half a second. */
final class BacklogScenarioTest extends ScenarioBase {
  private ScenarioClient other;

  @BeforeEach
  void createOtherPartition() {
    other = selectClients(cluster.createTopic("other", 3), SOURCE).getFirst();
  }

  @Test
  void longBacklogRefusesOnlyAppendsWhoseClientWouldTimeOut() {
    createBacklog(cluster.getTuning().maxUncommittedBytes(), ofSeconds(1));
    CompletableFuture<LogError> shortTimeoutResult = sendAppend(ofSeconds(1));
    CompletableFuture<LogError> longTimeoutResult = sendAppend(ofSeconds(30));

    assertThat(shortTimeoutResult).isCompletedWithValue(LogError.UNAVAILABLE);
    frames.stopDropping();
    assertThat(cluster.waitForResult(longTimeoutResult)).isEqualTo(LogError.NONE);
  }

  @Test
  void stalledSmallBacklogRefusesNothing() {
    createBacklog(1, ofSeconds(1));
    CompletableFuture<LogError> result = sendAppend(ofSeconds(1));

    frames.stopDropping();
    assertThat(cluster.waitForResult(result)).isEqualTo(LogError.NONE);
  }

  @Test
  void backlogWithLongTimeoutsRefusesNothing() {
    createBacklog(cluster.getTuning().maxUncommittedBytes(), ofSeconds(30));
    CompletableFuture<LogError> result = sendAppend(ofSeconds(1));

    frames.stopDropping();
    assertThat(cluster.waitForResult(result)).isEqualTo(LogError.NONE);
  }

  private void createBacklog(long sizeBytes, Duration timeout) {
    SimulatedNode leader = other.findLeader();
    frames.dropFrames(frame -> frame.lane() == Lane.REPLICATION && !frame.isAddressedTo(leader));
    for (long sentBytes = 0; sentBytes < sizeBytes; ) {
      ProducedBatch batch = other.createFillerBatch();
      var _ = sendBatch(batch, timeout);
      sentBytes += batch.bytes().length;
    }
    cluster.runFor(ofMillis(500));
  }

  private CompletableFuture<LogError> sendAppend(Duration timeout) {
    CompletableFuture<LogError> result = sendBatch(other.createFillerBatch(), timeout);
    cluster.runFor(ofMillis(10));
    return result;
  }

  private CompletableFuture<LogError> sendBatch(ProducedBatch producedBatch, Duration timeout) {
    SimulatedNode leader = other.findLeader();
    var result = new CompletableFuture<LogError>();
    var callback =
        new LogService.AppendCallback() {
          @Override
          public void completeAppend(
              LogError error, long baseOffset, long startOffset, Route route) {
            result.complete(error);
          }

          @Override
          public long getTimeoutNanos() {
            return timeout.toNanos();
          }
        };
    var _ =
        other.sendAppend(
            leader,
            (partitionId, batch, _) ->
                leader.findNode().getLogService().append(partitionId, batch, callback),
            producedBatch);
    return result;
  }
}
