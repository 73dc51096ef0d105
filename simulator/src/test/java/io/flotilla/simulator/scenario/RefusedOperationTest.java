package io.flotilla.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RefusedOperationTest extends ScenarioBase {
  @Test
  void duplicateOfRefusedRequestStartsNoOperation() {
    cluster.setAdminNode(cluster.waitForLeader(DESTINATION));
    List<SimulatedNode> majority = cluster.listVoters(SOURCE).subList(0, 2);
    majority.forEach(node -> node.getMachine().crashProcess());
    cluster.runFor(ofSeconds(3));
    int expectedCount = countOperations();
    var request =
        new AdminRequest.SubmitOperation("resize", new OperationSpec.Resize(1, List.of()), false);
    List<PeerFrames.Frame> duplicates =
        frames.recordFrames(frame -> request.equals(frame.findAdminRequest()));
    cluster.executeAdminRequest(request, AdminResponse.Failure.class);
    majority.forEach(cluster::startNode);
    cluster.waitForFullReplication();

    frames.replayFrames(duplicates);
    cluster.runFor(ofSeconds(10));

    assertThat(countOperations()).isEqualTo(expectedCount);
    cluster.executeAdminRequest(request, AdminResponse.Submitted.class);
  }

  private int countOperations() {
    return cluster
        .executeAdminRequest(new AdminRequest.ListOperations(), AdminResponse.OperationList.class)
        .operations()
        .size();
  }
}
