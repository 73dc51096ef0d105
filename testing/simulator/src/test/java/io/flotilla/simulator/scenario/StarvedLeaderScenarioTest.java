package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.simulated.SimulatedProcess;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader whose host withholds CPU time hands over, but only if that helps. */
class StarvedLeaderScenarioTest extends ScenarioBase {
  private static final String TRANSFER_EVENT = "Moving a leadership whose host withholds CPU time";

  private SimulatedNode leader;
  private List<SimulatedNode> followers;

  @BeforeEach
  void startLoad() {
    leader = cluster.waitForLeader(SOURCE);
    followers = cluster.listVoters(SOURCE).stream().filter(node -> !node.equals(leader)).toList();
    client.startLoad();
    cluster.runFor(ofSeconds(5));
  }

  @ParameterizedTest(name = "successorIndex={0}")
  @ValueSource(ints = {0, 1})
  void starvedLeaderHandsOverToFollowerWithLeastSteal(int successorIndex) {
    getProcess(leader).setStealPercent(50);
    getProcess(followers.get(1 - successorIndex)).setStealPercent(15);

    delayAppends(ofSeconds(4));

    assertThat(cluster.waitForLeader(SOURCE)).isEqualTo(followers.get(successorIndex));
  }

  @ParameterizedTest(name = "stealPercent={0}")
  @ValueSource(ints = {30, 40})
  void slightlySlowAppendsMoveLeadershipOnlyAtHighSteal(int stealPercent) {
    getProcess(leader).setStealPercent(stealPercent);

    assertNoElection(() -> delayAppends(ofSeconds(4), ofMillis(40)));
    delayAppends(ofSeconds(3), ofMillis(40));

    assertThat(cluster.waitForLeader(SOURCE).equals(leader)).isEqualTo(stealPercent == 30);
  }

  @Test
  void failedTransferIsRepeatedAtOnce() {
    getProcess(leader).setStealPercent(50);
    getProcess(followers.getLast()).setStealPercent(15);
    frames.dropFrames(
        frame ->
            frame.isAddressedTo(followers.getFirst()) && cluster.getEventCount(TRANSFER_EVENT) > 0);
    for (int round = 0; round < 50 && cluster.getEventCount(TRANSFER_EVENT) == 0; round++) {
      delayAppends(ofMillis(100));
    }
    assertThat(cluster.getEventCount(TRANSFER_EVENT)).isOne();
    cluster.runFor(ofMillis(400));
    frames.stopDropping();

    cluster.runFor(ofSeconds(1));

    assertThat(cluster.waitForLeader(SOURCE)).isNotEqualTo(leader);
  }

  @Test
  void slowAppendsWithoutStealMoveNoLeadership() {
    getProcess(leader).setStealPercent(20);
    assertNoElection(() -> delayAppends(ofSeconds(8)));
  }

  @Test
  void stealWithoutSlowAppendsMovesNoLeadership() {
    getProcess(leader).setStealPercent(50);
    assertNoElection(() -> cluster.runFor(ofSeconds(8)));
  }

  @Test
  void similarStealOfFollowersMovesNoLeadership() {
    getProcess(leader).setStealPercent(50);
    followers.forEach(node -> getProcess(node).setStealPercent(30));
    cluster.runFor(ofSeconds(3));
    assertNoElection(() -> delayAppends(ofSeconds(8)));
  }

  @Test
  void burstsOfOneSecondMoveNoLeadership() {
    getProcess(leader).setStealPercent(50);
    assertNoElection(
        () -> {
          for (int burst = 0; burst < 3; burst++) {
            delayAppends(ofSeconds(1));
            cluster.runFor(ofSeconds(2));
          }
        });
  }

  @Test
  void starvedSuccessorWaitsForMigrationAndReturnsNoLeadership() {
    getProcess(leader).setStealPercent(50);
    getProcess(followers.getLast()).setStealPercent(10);
    delayAppends(ofSeconds(4));
    getProcess(leader).setStealPercent(0);
    getProcess(followers.getFirst()).setStealPercent(50);

    assertNoElection(() -> delayAppends(ofSeconds(25)));
    delayAppends(ofSeconds(8));

    assertThat(cluster.waitForLeader(SOURCE)).isEqualTo(followers.getLast());
  }

  @ParameterizedTest(name = "starvedIndex={0}")
  @ValueSource(ints = {0, 1})
  void followerWithStealLosesElection(int starvedIndex) {
    client.stopLoad();
    getProcess(followers.get(starvedIndex)).setStealPercent(50);
    cluster.runFor(ofSeconds(4));

    leader.getMachine().crashProcess();

    assertThat(cluster.waitForLeader(SOURCE)).isEqualTo(followers.get(1 - starvedIndex));
  }

  private void delayAppends(Duration duration) {
    delayAppends(duration, ofMillis(100));
  }

  /** Pauses the followers, so that no WAL write of the leader is slow. */
  private void delayAppends(Duration duration, Duration pause) {
    for (long index = 0; index < duration.dividedBy(pause); index++) {
      SimulatedNode current = cluster.waitForLeader(SOURCE);
      List<SimulatedProcess> processes =
          cluster.listVoters(SOURCE).stream()
              .filter(node -> !node.equals(current))
              .map(StarvedLeaderScenarioTest::getProcess)
              .toList();
      processes.forEach(SimulatedProcess::pause);
      cluster.runFor(pause);
      processes.forEach(SimulatedProcess::resume);
      cluster.runFor(ofMillis(1));
    }
  }

  private void assertNoElection(Runnable steps) {
    long electionCount = cluster.getEventCount("Leading");
    steps.run();
    assertThat(cluster.getEventCount("Leading")).isEqualTo(electionCount);
  }

  private static SimulatedProcess getProcess(SimulatedNode node) {
    return node.getMachine().findProcess();
  }
}
