package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.PartitionService;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.RedirectPolicy;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One reader at the leader of {@code client}'s partition also reads that of {@code other}. */
final class ForwardedReadScenarioTest extends ScenarioBase {
  private final List<Integer> unreachableNodeIds = new ArrayList<>();
  private ScenarioClient other;
  private SimulatedNode node;
  private PartitionService service;
  private LogReader reader;

  @BeforeEach
  void openReader() {
    other = selectClients(cluster.createTopic("other", 3), DESTINATION).getFirst();
    node = cluster.waitForLeader(SOURCE);
    service =
        node.findNode()
            .getLogService()
            .createForwardingService(
                new RedirectPolicy() {
                  @Override
                  public boolean shouldRedirect(int partitionId) {
                    return false;
                  }

                  @Override
                  public void recordUnreachableLeader(int nodeId) {
                    unreachableNodeIds.add(nodeId);
                  }
                });
    reader = service.openReader();
    for (ScenarioClient partition : List.of(client, other)) {
      reader.setPosition(
          partition.getPartitionId(),
          partition.getOffsets(partition.findLeader()).endOffset(),
          1 << 20,
          LogService.ANY_LEADER_EPOCH);
    }
    assertThat(cluster.waitForResult(startPoll(1 << 20, Duration.ZERO)))
        .extracting(LogReader.PartitionData::error)
        .containsExactly(LogError.NONE, LogError.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appendAtAnyLeaderEndsTheWait(boolean remote) {
    ScenarioClient writer = remote ? other : client;
    var poll = startPoll(1 << 20, ofSeconds(20));
    cluster.runFor(ofSeconds(7));
    assertThat(poll).isNotDone();

    writer.appendBatch(writer.createBatch());
    cluster.runFor(ofMillis(50));

    assertThat(listPartitionsWithRecords(poll.getNow(List.of())))
        .containsExactly(writer.getPartitionId());
  }

  @Test
  void waitingPollFollowsMoveAndElectionWithoutError() {
    var poll = startPoll(1 << 20, ofSeconds(30));
    movePartition(DESTINATION);
    cluster.isolateNode(client.findLeader());
    cluster.runFor(ofSeconds(3));

    client.appendBatch(client.createBatch());

    assertThat(listPartitionsWithRecords(cluster.waitForResult(poll)))
        .containsExactly(client.getPartitionId());
    cluster.getNetwork().heal();
  }

  @Test
  void leadersTakeTurnsWhenOneBatchFillsTheResponse() {
    client.appendBatch(client.createBatch());
    other.appendBatch(other.createBatch());

    for (ScenarioClient expected : List.of(client, other, client)) {
      assertThat(listPartitionsWithRecords(cluster.waitForResult(startPoll(1, Duration.ZERO))))
          .containsExactly(expected.getPartitionId());
    }
  }

  @Test
  void unreachableLeaderCausesErrorInsteadOfEmptyResponse() {
    frames.dropFrames(frame -> frame.hasEndpoint("forward-poll"));

    assertThat(cluster.waitForResult(startPoll(1 << 20, Duration.ZERO)))
        .extracting(LogReader.PartitionData::error)
        .containsExactly(LogError.NOT_LEADER);
    assertThat(unreachableNodeIds).containsExactly(other.findLeader().getNodeId());
  }

  @Test
  void lookupsAreAnsweredByTheLeader() {
    ProducedBatch batch = other.createBatch();
    other.appendBatch(batch);
    var offsets = new CompletableFuture<LogService.Offsets>();
    var found = new CompletableFuture<LogService.FoundBatch>();

    ScenarioClient.sendRequest(
        node,
        _ -> {
          service.getOffsets(
              other.getPartitionId(), LogService.ANY_LEADER_EPOCH, offsets::complete);
          service.findBatch(
              other.getPartitionId(),
              LogService.ANY_LEADER_EPOCH,
              /* timestamp= */ 0,
              (_, _) -> -1,
              found::complete);
        });

    assertThat(cluster.waitForResult(offsets).endOffset()).isEqualTo(batch.recordCount());
    assertThat(RecordBatches.haveEqualContents(cluster.waitForResult(found).batch(), batch.bytes()))
        .isTrue();
  }

  private CompletableFuture<List<LogReader.PartitionData>> startPoll(
      int maxBytes, Duration maxWait) {
    var result = new CompletableFuture<List<LogReader.PartitionData>>();
    ScenarioClient.sendRequest(
        node, _ -> reader.poll(1, maxBytes, maxWait.toNanos(), result::complete));
    return result;
  }

  private static List<Integer> listPartitionsWithRecords(List<LogReader.PartitionData> partitions) {
    assertThat(partitions).allMatch(data -> data.error() == LogError.NONE);
    return partitions.stream()
        .filter(data -> data.batches().length > 0)
        .map(LogReader.PartitionData::partitionId)
        .toList();
  }
}
