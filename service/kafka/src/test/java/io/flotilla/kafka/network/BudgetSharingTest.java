package io.flotilla.kafka.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.runtime.SharedBudget;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BudgetSharingTest {
  private final List<String> grants = new ArrayList<>();

  @Test
  void smallReservationPassesAnotherClientsOversizedOne() {
    var budget = new SharedBudget(1000);
    for (int i = 0; i < 100; i++) {
      reserveBytes(budget, "flood", 1200);
    }
    reserveBytes(budget, "first", 300);
    reserveBytes(budget, "second", 300);
    assertThat(grants).containsExactly("flood", "first");
  }

  @Test
  void clientsTakeTurnsAtASharedBudget() {
    var budget = new SharedBudget(1000);
    List<SharedBudget.Reservation> granted = new ArrayList<>();
    for (int i = 0; i < 101; i++) {
      String client = i == 50 ? "other" : "flood";
      budget.reserveBytes(
          client,
          1000,
          reservation -> {
            grants.add(client);
            granted.add(reservation);
          });
    }
    for (int i = 0; i < 101; i++) {
      granted.get(i).release();
    }
    assertThat(grants.indexOf("other")).isLessThanOrEqualTo(2);
    assertThat(budget.hasWaiters()).isFalse();
  }

  @Test
  void clientsLeaveMemoryOfALoopForTheNextOne() {
    var total = new LoopBudget(Runnable::run, 1200);
    List<MemoryBudget> shares = List.of(new MemoryBudget(total), new MemoryBudget(total));
    for (MemoryBudget share : shares) {
      while (!share.isExhausted()) {
        share.charge(10);
      }
    }
    assertThat(total.getFreeBytes()).isEqualTo(1200 - 600 - 300);
    assertThat(new MemoryBudget(total).isExhausted()).isFalse();

    shares.get(0).addWaiter(() -> grants.add("first"));
    shares.get(1).addWaiter(() -> grants.add("second"));
    shares.get(0).release(100);
    assertThat(grants).containsExactly("second");
    shares.get(0).release(100);
    assertThat(grants).containsExactly("second", "first");
  }

  private void reserveBytes(SharedBudget budget, String client, long sizeBytes) {
    budget.reserveBytes(client, sizeBytes, _ -> grants.add(client));
  }
}
