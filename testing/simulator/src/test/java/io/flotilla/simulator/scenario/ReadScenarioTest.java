package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReadScenarioTest extends ScenarioBase {
  @Test
  void sealedSourceNeverReportsEndOfLog() {
    sealMove();
    assertReadsAreRefused(cluster.waitForLeader(SOURCE), client.getEndOffset());
    frames.stopDropping();
  }

  @Test
  void pollThatWaitsAtSourceIsRedirectedToDestination() {
    LogReader reader = client.openReader(cluster.waitForLeader(SOURCE), client.getEndOffset());
    cluster.waitForResult(client.startPoll(reader, Duration.ZERO));
    var poll = client.startPoll(reader, ofSeconds(30));
    activateMove(DESTINATION);
    cluster.runFor(ofMillis(100));

    assertThat(poll).isDone();
    assertThat(poll.join().getFirst().error()).isEqualTo(LogError.NOT_LEADER);
    assertThat(poll.join().getFirst().route().groupId()).isEqualTo(DESTINATION);
  }

  @ParameterizedTest(name = "partitionMoved={0}")
  @ValueSource(booleans = {false, true})
  void deposedLeaderAnswersNoReadFromItsOutdatedState(boolean partitionMoved) {
    SimulatedNode leader = cluster.waitForLeader(SOURCE);
    long outdatedEndOffset = client.getEndOffset();
    cluster.isolateNode(leader);
    leader.getMachine().findProcess().pause();
    client.appendBatches(1);
    if (partitionMoved) {
      activateMove(DESTINATION);
      client.appendBatches(1);
    }
    leader.getMachine().findProcess().resume();
    cluster.runFor(ofMillis(1));

    assertThat(ScenarioCluster.findReplica(leader, SOURCE).isLeading()).isTrue();
    assertReadsAreRefused(leader, outdatedEndOffset);
  }

  @ParameterizedTest(name = "paused={0}")
  @ValueSource(booleans = {false, true})
  void deposedLeaderDoesNotAnswerPollOfExistingReaderAsEmpty(boolean paused) {
    SimulatedNode leader = cluster.waitForLeader(SOURCE);
    LogReader reader = openReaderAtEnd(leader);
    cluster.isolateNode(leader);
    if (paused) {
      leader.getMachine().findProcess().pause();
    }
    client.appendBatches(1);
    if (paused) {
      leader.getMachine().findProcess().resume();
    }

    assertPollIsRefused(reader);
  }

  @Test
  void isolatedLeaderDoesNotAnswerPollOfExistingReaderAsEmpty() {
    SimulatedNode leader = cluster.waitForLeader(SOURCE);
    LogReader reader = openReaderAtEnd(leader);
    cluster.isolateNode(leader);

    assertPollIsRefused(reader);
    cluster.waitUntil(() -> !client.findLeader().equals(leader));
  }

  @Test
  void deposedLeaderDoesNotAnswerPollWithoutMinBytesAsEmpty() {
    SimulatedNode leader = cluster.waitForLeader(SOURCE);
    LogReader reader = openReaderAtEnd(leader);
    cluster.isolateNode(leader);
    client.appendBatches(1);
    var poll = new CompletableFuture<List<LogReader.PartitionData>>();

    reader.poll(/* minBytes= */ 0, 1 << 20, /* maxWaitNanos= */ 0, poll::complete);

    assertThat(cluster.waitForResult(poll))
        .extracting(LogReader.PartitionData::error)
        .containsExactly(LogError.NOT_LEADER);
  }

  @Test
  void ownerServesRemoteHistoryFromOneHolderWithoutQuorum() {
    appendBeyondLogTail();
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    activateMove(DESTINATION);
    client.appendBatches(5);
    cluster.runFor(ofMillis(200));
    List<SimulatedNode> holders = cluster.listVoters(SOURCE);
    holders.subList(0, 2).forEach(node -> node.getMachine().crashProcess());

    client.assertCompleteLog(client::findLeader);
    assertThat(findPartition(DESTINATION).getRemoteBytes()).isPositive();
  }

  @Test
  void unreachableHistoryIsRetriableErrorWhileAppendsContinue() {
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    activateMove(DESTINATION);
    cluster.listVoters(SOURCE).forEach(cluster::isolateNode);
    client.appendBatches(5);

    assertThat(client.readBatches(client.findLeader(), 0).error()).isEqualTo(LogError.UNAVAILABLE);
    cluster.getNetwork().heal();
  }

  /** Returns a reader that has reported its bounds, so that its polls can be empty. */
  private LogReader openReaderAtEnd(SimulatedNode leader) {
    LogReader reader = client.openReader(leader, client.getEndOffset());
    assertThat(cluster.waitForResult(client.startPoll(reader, Duration.ZERO))).hasSize(1);
    assertThat(cluster.waitForResult(client.startPoll(reader, Duration.ZERO))).isEmpty();
    return reader;
  }

  private void assertPollIsRefused(LogReader reader) {
    assertThat(cluster.waitForResult(client.startPoll(reader, Duration.ZERO)))
        .extracting(LogReader.PartitionData::error)
        .containsExactly(LogError.NOT_LEADER);
  }

  private void assertReadsAreRefused(SimulatedNode node, long offset) {
    var poll = client.startPoll(client.openReader(node, offset), Duration.ZERO);
    assertThat(client.getOffsets(node).error()).isEqualTo(LogError.NOT_LEADER);
    assertThat(cluster.waitForResult(poll).getFirst().error()).isEqualTo(LogError.NOT_LEADER);
  }
}
