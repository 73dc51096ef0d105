package io.flotilla.catalog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.common.runtime.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecentChangesTest {
  /** After the creation of {@link #changes}, and not after any recorded command. */
  private static final long FENCE_NANOS = 1;

  private static final class CountingClock implements Scheduler {
    private long nanoTime;

    @Override
    public long getNanoTime() {
      return nanoTime++;
    }

    @Override
    public long getWallClockMillis() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      throw new UnsupportedOperationException();
    }
  }

  private final RecentChanges changes = new RecentChanges(new CountingClock());

  @Test
  void moveConflictsOnlyWithMoveOfSamePartitionAndWithOtherOperations() {
    changes.recordCommand(createMove("first", "auth:0"));
    assertThat(changes.findConflict(createMove("late", "auth:1"), FENCE_NANOS)).isNull();
    for (String name : List.of("auth:0", "auth:00", "auth")) {
      assertThat(changes.findConflict(createMove("late", name), FENCE_NANOS)).isNotNull();
    }

    changes.recordCommand(
        new CatalogCommand.SubmitOperation("second", new OperationSpec.Rebalance(), 0));
    changes.recordCommand(createMove("third", "auth:2"));
    assertThat(changes.findConflict(createMove("late", "auth:1"), FENCE_NANOS)).isNotNull();
  }

  @Test
  void laterGrantsDoNotHideRevocationFromDelayedGrant() {
    var grant = new CatalogCommand.ChangeAccess(new AccessChange.AddGrants("app", List.of()));
    changes.recordCommand(grant);
    assertThat(changes.findConflict(grant, FENCE_NANOS)).isNull();

    changes.recordCommand(
        new CatalogCommand.ChangeAccess(new AccessChange.RemoveGrants("app", List.of())));
    changes.recordCommand(grant);
    changes.recordCommand(grant);
    assertThat(changes.findConflict(grant, FENCE_NANOS)).isEqualTo("user 'app'");
  }

  private static CatalogCommand createMove(String requestId, String partitionName) {
    return new CatalogCommand.SubmitOperation(
        requestId, new OperationSpec.Move(List.of(partitionName), 1), 0);
  }
}
