package io.flotilla.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class RefusedOperationTest extends ScenarioBase {
  private static final AdminRequest REQUEST =
      new AdminRequest.SubmitOperation("resize", new OperationSpec.Resize(1, List.of()), false);

  @Test
  void duplicateOfRefusedRequestStartsNoOperation() {
    assertThat(countOperationsOfDuplicate(() -> {})).isZero();
    cluster.executeAdminRequest(REQUEST, AdminResponse.Submitted.class);
  }

  @Test
  void duplicateAtNewLeaderStartsNoOperation() {
    Runnable election =
        () -> cluster.transferLeadership(CATALOG, cluster.listVoters(CATALOG).getLast());
    assertThat(countOperationsOfDuplicate(election)).isZero();
  }

  private int countOperationsOfDuplicate(Runnable beforeDuplicate) {
    cluster.setAdminNode(cluster.waitForLeader(DESTINATION));
    List<SimulatedNode> majority = cluster.listVoters(SOURCE).subList(0, 2);
    majority.forEach(node -> node.getMachine().crashProcess());
    cluster.runFor(ofSeconds(3));
    int earlierCount = countOperations();
    List<PeerFrames.Frame> duplicates =
        frames.recordFrames(frame -> REQUEST.equals(frame.findAdminRequest()));
    cluster.executeAdminRequest(REQUEST, AdminResponse.Failure.class);
    majority.forEach(cluster::startNode);
    cluster.waitForFullReplication();
    beforeDuplicate.run();

    frames.replayFrames(duplicates);
    cluster.runFor(ofSeconds(10));
    return countOperations() - earlierCount;
  }

  private int countOperations() {
    return cluster
        .executeAdminRequest(new AdminRequest.ListOperations(), AdminResponse.OperationList.class)
        .operations()
        .size();
  }
}
