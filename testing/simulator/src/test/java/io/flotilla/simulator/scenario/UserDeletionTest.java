package io.flotilla.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.security.Role;
import io.flotilla.simulated.SimulatedIoExecutor;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A user is deleted while the disk of one node delays the write of its topology. */
final class UserDeletionTest {
  private static final String USER = "former";

  private final ScenarioCluster cluster = ScenarioCluster.createWithTopic(1, 4, 1);
  private final SimulatedNode node = cluster.getNode(4);
  private final SimulatedIoExecutor fileExecutor =
      node.getMachine().findProcess().getIoExecutors().stream()
          .filter(executor -> executor.getName().equals("cluster-files"))
          .findFirst()
          .orElseThrow();

  @BeforeEach
  void createUserAndStallDisk() {
    cluster.setAdminNode(cluster.getNode(1));
    assertThat(changeAccess(new AccessChange.CreateUser(USER, Role.OPERATOR, List.of()))).isEmpty();
    cluster.runFor(ofSeconds(1));
    fileExecutor.setStalled(true);
  }

  @Test
  void confirmedDeletionSurvivesACrash() {
    cluster.getSimulation().schedule(ofSeconds(1).toNanos(), () -> fileExecutor.setStalled(false));
    assertThat(changeAccess(new AccessChange.DeleteUser(USER))).isEmpty();

    cluster.isolateNode(node);
    cluster.restartAfterPowerLoss(List.of(node));
    cluster.runFor(ofSeconds(1));

    assertThat(node.findNode().getClusterView().findAccessPolicy().findUser(USER)).isNull();
  }

  @Test
  void nodeThatCannotSaveIsNamed() {
    assertThat(changeAccess(new AccessChange.DeleteUser(USER))).containsExactly(4);
  }

  private List<Integer> changeAccess(AccessChange change) {
    return cluster
        .executeAdminRequest(
            new AdminRequest.ChangeAccess(change), AdminResponse.AccessChanged.class)
        .unconfirmedNodes();
  }
}
