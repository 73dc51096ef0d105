package io.flotilla.node.forward;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.Role;
import io.flotilla.common.security.User;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RetiredSendersTest {
  private static final int RETIRED_NODE_ID = 4;

  private final RetiredSenders senders = new RetiredSenders();

  @Test
  void refusesOnlyRetiredSenderThatPrecedesChangeOfUsers() {
    applyTopology(
        10,
        new AccessPolicy(
            Map.of("former", new User("former", Role.OPERATOR, List.of(), List.of()))));
    applyTopology(20, AccessPolicy.EMPTY);
    applyTopology(30, AccessPolicy.EMPTY.withRetiredHosts(Map.of("host", 1L)));

    assertThat(senders.hasOutdatedUsers(RETIRED_NODE_ID, 19, 0)).isTrue();
    assertThat(senders.hasOutdatedUsers(RETIRED_NODE_ID, 20, 0)).isFalse();
    assertThat(senders.hasOutdatedUsers(RETIRED_NODE_ID, 0, 0)).isFalse();
    assertThat(senders.hasOutdatedUsers(RETIRED_NODE_ID - 1, 19, 0)).isFalse();
  }

  @Test
  void refusesSenderInServiceThatPrecedesObservedRemoval() {
    var user = new User("former", Role.OPERATOR, List.of(), List.of());
    applyTopology(5, AccessPolicy.EMPTY);
    applyTopology(10, new AccessPolicy(Map.of("former", user)));
    assertThat(senders.getRemovalVersion()).isZero();
    applyTopology(20, AccessPolicy.EMPTY);
    applyTopology(30, new AccessPolicy(Map.of("former", user)));

    assertThat(senders.getRemovalVersion()).isEqualTo(20);
    assertThat(senders.hasOutdatedUsers(1, 19, 20)).isTrue();
    assertThat(senders.hasOutdatedUsers(1, 20, 20)).isFalse();
    assertThat(senders.hasOutdatedUsers(1, 0, 20)).isFalse();
  }

  private void applyTopology(long version, AccessPolicy policy) {
    senders.applyTopology(
        new Topology(
            version, List.of(), List.of(RETIRED_NODE_ID), List.of(), 0, 0, policy, 0, List.of()));
  }
}
