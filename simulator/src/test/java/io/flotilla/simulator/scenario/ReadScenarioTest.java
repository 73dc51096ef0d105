package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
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

  private void assertReadsAreRefused(SimulatedNode node, long offset) {
    var poll = client.startPoll(client.openReader(node, offset), Duration.ZERO);
    assertThat(client.getOffsets(node).error()).isEqualTo(LogError.NOT_LEADER);
    assertThat(cluster.waitForResult(poll).getFirst().error()).isEqualTo(LogError.NOT_LEADER);
  }
}
