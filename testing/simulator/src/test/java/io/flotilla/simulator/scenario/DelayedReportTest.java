package io.flotilla.simulator.scenario;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.raft.Configuration;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A report that arrives after its process has ended changes nothing. */
@ParameterizedClass(name = "seed={0}")
@ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
final class DelayedReportTest {
  private static final int GROUP_ID = 2;

  @Parameter long seed;

  private ScenarioCluster cluster;
  private PeerFrames frames;

  /** Has no replica until {@link #addGroup}. */
  private SimulatedNode reporter;

  @BeforeEach
  void createCluster() {
    cluster = new ScenarioCluster(seed);
    frames = PeerFrames.install(cluster.getNetwork());
    cluster.initializeNodes(3, 1);
    reporter = cluster.addNodes(3).getFirst();
    cluster.runFor(ofSeconds(10));
    cluster.setAdminNode(cluster.waitForLeader(CATALOG_GROUP_ID));
  }

  @Test
  void newGroupGetsNoVoterInErasedDirectory() {
    List<PeerFrames.Frame> delayedReports = delayReport();
    eraseDirectory();
    cluster.runFor(ofSeconds(3));
    restartReporter();
    frames.replayFrames(delayedReports);
    cluster.runFor(ofMillis(20));

    addGroup();

    Configuration configuration = cluster.getConfiguration(GROUP_ID);
    assertThat(configuration.index()).isEqualTo(1);
    assertThat(configuration.voters()).anyMatch(voter -> reporter.findReplica(voter) != null);
  }

  @Test
  void reportOfErasedDirectoryBeginsNoRepairOfIntactVoter() {
    addGroup();
    List<PeerFrames.Frame> delayedReports = delayReport();
    eraseDirectory();
    cluster.waitForFullReplication();
    restartReporter();
    Configuration expected = cluster.getConfiguration(GROUP_ID);

    frames.replayFrames(delayedReports);
    frames.dropFrames(this::isReport);
    cluster.runFor(ofSeconds(1));
    frames.stopDropping();
    cluster.runFor(ofSeconds(10));

    assertThat(cluster.getConfiguration(GROUP_ID)).isEqualTo(expected);
  }

  @Test
  void stoppedNodeStaysDown() {
    List<PeerFrames.Frame> delayedReports = delayReport();
    reporter.getMachine().losePower();
    cluster.runFor(ofSeconds(3));

    frames.replayFrames(delayedReports);
    cluster.runFor(ofMillis(20));

    assertThat(
            cluster
                .executeAdminRequest(new AdminRequest.GetStatus(), AdminResponse.Status.class)
                .nodes())
        .filteredOn(node -> node.id() == reporter.getNodeId())
        .extracting(AdminResponse.NodeStatus::state)
        .containsExactly(AdminResponse.NodeState.DOWN);
  }

  @Test
  void delayedConfirmationDoesNotDisplaceLaterProcess() {
    List<PeerFrames.Frame> confirmations =
        frames.dropFrames(frame -> frame.hasEndpoint("survey") && isSentByReporter(frame));
    reporter.getMachine().crashProcess();
    cluster.startNode(reporter);
    cluster.waitUntil(() -> !confirmations.isEmpty());
    frames.stopDropping();
    eraseDirectory();
    cluster.runFor(ofMillis(1100));
    frames.replayFrames(confirmations);
    cluster.runFor(ofMillis(20));

    addGroup();

    assertThat(cluster.getConfiguration(GROUP_ID).index()).isEqualTo(1);
  }

  private void addGroup() {
    cluster.waitForSuccess(cluster.submitOperation(new OperationSpec.Resize(2, List.of())));
  }

  private List<PeerFrames.Frame> delayReport() {
    List<PeerFrames.Frame> reports = frames.dropFrames(this::isReport);
    cluster.waitUntil(() -> !reports.isEmpty());
    frames.stopDropping();
    return reports;
  }

  private void eraseDirectory() {
    reporter.getMachine().losePower();
    reporter.getMachine().getDataDisk().erase();
    cluster.startNode(reporter);
  }

  private void restartReporter() {
    reporter.getMachine().crashProcess();
    cluster.startNode(reporter);
    cluster.runFor(ofSeconds(3));
  }

  private boolean isReport(PeerFrames.Frame frame) {
    return frame.hasEndpoint(ControlEndpoints.REPORT.name()) && isSentByReporter(frame);
  }

  private boolean isSentByReporter(PeerFrames.Frame frame) {
    return frame.senderAddress().equals(reporter.getMachine().getAddress());
  }
}
