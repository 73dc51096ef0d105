package io.flotilla.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.log.RequestSender;
import io.flotilla.common.security.Authorization;
import io.flotilla.common.security.Credential;
import io.flotilla.common.security.Grant;
import io.flotilla.common.security.PasswordVerifier;
import io.flotilla.common.security.Permission;
import io.flotilla.common.security.ResourceType;
import io.flotilla.common.security.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AccessTest {
  private static final Grant READ_ORDERS = new Grant(ResourceType.TOPIC, "ord*", Permission.READ);
  private static final AccessChange CREATE_ALICE =
      new AccessChange.CreateUser("alice", Role.NONE, List.of(createVerifier(4096)));

  private FakeCluster cluster;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = FakeCluster.create(/* seed= */ 1, /* nodeCount= */ 6, /* groupCount= */ 2);
    applyChange(CREATE_ALICE);
    applyChange(new AccessChange.AddGrants("alice", List.of(READ_ORDERS)));
  }

  @Test
  void everyNodeHasAGrantWhenItsRequestReturns() {
    for (FakeNode node : cluster.listRunningNodes()) {
      assertThat(node.membership.getTopology().accessPolicy().findUser("alice").grants())
          .containsExactly(READ_ORDERS);
    }
  }

  @Test
  void retriesChangeNothing() {
    applyChange(CREATE_ALICE);
    applyChange(new AccessChange.AddGrants("alice", List.of(READ_ORDERS)));
    assertThat(listUsers())
        .containsExactly(
            new AdminResponse.UserSummary("alice", Role.NONE, true, List.of(READ_ORDERS)));
  }

  @Test
  void recreatedUserHasNoGrants() {
    applyChange(new AccessChange.DeleteUser("alice"));
    applyChange(CREATE_ALICE);
    assertThat(listUsers().getFirst().grants()).isEmpty();
  }

  @Test
  void invalidChangesAreRefusedWithTheirCause() {
    assertRefused(new AccessChange.CreateUser("alice", Role.OPERATOR, List.of()), "already exists");
    assertRefused(new AccessChange.CreateUser("a b", Role.NONE, List.of()), "but is 'a b'");
    assertRefused(new AccessChange.SetRole("bob", Role.OPERATOR), "'bob' does not exist");
    assertRefused(new AccessChange.SetPassword("alice", List.of(createVerifier(1))), "but is 1");
    assertRefused(
        new AccessChange.AddGrants(
            "alice", List.of(new Grant(ResourceType.TOPIC, "a*b", Permission.READ))),
        "but is 'a*b'");
    assertRefused(
        new AccessChange.RemoveGrants(
            "alice", List.of(new Grant(ResourceType.TOPIC, "orders", Permission.READ))),
        "has no grant of READ on TOPIC 'orders'");
  }

  @Test
  void patternsBeyondTheirTotalSizeAreRefused() {
    String prefix = "\u20ac".repeat(250);
    List<Grant> grants =
        IntStream.range(0, 6000)
            .mapToObj(index -> new Grant(ResourceType.TOPIC, prefix + index, Permission.READ))
            .toList();
    assertRefused(new AccessChange.AddGrants("alice", grants), "maxPatternBytes=4194304");
  }

  @Test
  void leaderRefusesChangeOfUserThatWasDemotedWhileItsSenderWasChecked() {
    applyChange(new AccessChange.SetRole("alice", Role.OPERATOR));
    List<Consumer<Boolean>> checks = new ArrayList<>();
    var sender =
        new RequestSender() {
          @Override
          public long getQueuedNanos() {
            return 0;
          }

          @Override
          public void checkWaiting(Consumer<Boolean> callback) {
            checks.add(callback);
          }

          @Override
          public Authorization findAuthorization() {
            return new Authorization(
                new Credential.Password("alice", createVerifier(4096)), Role.OPERATOR, List.of());
          }
        };
    List<AdminResponse> responses = new ArrayList<>();
    var request =
        new AdminRequest.ChangeAccess(new AccessChange.CreateUser("bob", Role.OPERATOR, List.of()));
    cluster.getAdminClient().bindSender(sender).execute(request, responses::add);
    cluster.runFor(Duration.ofMillis(100));
    applyChange(new AccessChange.SetRole("alice", Role.READ_ONLY));
    checks.getFirst().accept(true);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(responses).singleElement().asString().contains("'alice' were removed");
    assertThat(listUsers()).map(AdminResponse.UserSummary::name).containsExactly("alice");
  }

  @Test
  void restoreNeitherOverwritesNorRevivesUser() {
    var restore =
        new AccessChange.RestoreUser("bob", Role.OPERATOR, List.of(), List.of(READ_ORDERS), 0);
    applyChange(restore);
    applyChange(restore);
    applyChange(new AccessChange.RemoveGrants("bob", List.of(READ_ORDERS)));
    assertRefused(restore, "already exists");
    applyChange(new AccessChange.DeleteUser("bob"));
    assertRefused(restore, "deleted after the backup");
  }

  private static PasswordVerifier createVerifier(int iterationCount) {
    return new PasswordVerifier(
        "SCRAM-SHA-256", iterationCount, new byte[16], new byte[32], new byte[32]);
  }

  private void applyChange(AccessChange change) {
    var request = new AdminRequest.ChangeAccess(change);
    assertThat(cluster.execute(request, AdminResponse.AccessChanged.class).unconfirmedNodes())
        .isEmpty();
  }

  private void assertRefused(AccessChange change, String expectedMessagePart) {
    var request = new AdminRequest.ChangeAccess(change);
    assertThat(cluster.execute(request, AdminResponse.Failure.class).message())
        .contains(expectedMessagePart);
  }

  private List<AdminResponse.UserSummary> listUsers() {
    return cluster.execute(new AdminRequest.ListUsers(), AdminResponse.UserList.class).users();
  }
}
