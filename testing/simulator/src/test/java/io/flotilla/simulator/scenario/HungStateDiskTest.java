package io.flotilla.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

class HungStateDiskTest {
  private final ScenarioCluster cluster = ScenarioCluster.createWithTopic(1, 3, 1);

  @Test
  void hungSyncOfMarkerIsAProblemUntilItReturns() {
    setMarkerSyncStalled(true);
    cluster.getClient(0).appendBatches(1);
    cluster.runFor(ofSeconds(15));

    assertThat(listProblemCauses())
        .singleElement()
        .asString()
        .contains("state directory of node 3");

    setMarkerSyncStalled(false);
    cluster.runFor(ofSeconds(2));
    assertThat(listProblemCauses()).isEmpty();
  }

  private void setMarkerSyncStalled(boolean stalled) {
    requireNonNull(cluster.getNode(3).getMachine().findProcess()).getIoExecutors().stream()
        .filter(executor -> executor.getName().equals("wal-marker"))
        .forEach(executor -> executor.setStalled(stalled));
  }

  private List<String> listProblemCauses() {
    return cluster
        .executeAdminRequest(new AdminRequest.ListProblems(), AdminResponse.ProblemList.class)
        .problems()
        .stream()
        .map(AdminResponse.Problem::cause)
        .toList();
  }
}
