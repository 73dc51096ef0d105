package io.flotilla.catalog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.UUID;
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

  @Test
  void heldDeletionIsRefusedOnlyAfterAnotherDeletion() {
    changes.recordCommand(createChange(new TopicChange.SetRetention(5L, null)));
    assertThat(removesKeptRecords(new TopicChange.Delete())).isFalse();

    changes.recordCommand(createChange(new TopicChange.Delete()));
    assertThat(removesKeptRecords(new TopicChange.Delete())).isTrue();
    assertThat(removesKeptRecords(new TopicChange.SetRetention(1L, null))).isTrue();
  }

  @Test
  void heldSettingsAreRefusedOnlyIfTheyKeepLessThanLaterOnes() {
    changes.recordCommand(createChange(new TopicChange.Extend(2)));
    assertThat(removesKeptRecords(new TopicChange.SetRetention(1L, null))).isFalse();

    changes.recordCommand(createChange(new TopicChange.SetRetention(5L, null)));
    var compaction =
        new TopicChange.SetRetention(null, null, Map.of("cleanup.policy", "compact"), List.of());
    assertThat(removesKeptRecords(compaction)).isTrue();
    assertThat(removesKeptRecords(new TopicChange.SetRetention(1L, null))).isTrue();
    assertThat(removesKeptRecords(new TopicChange.SetRetention(null, 1L))).isTrue();
    assertThat(removesKeptRecords(new TopicChange.SetRetention(5L, null))).isFalse();
    assertThat(removesKeptRecords(new TopicChange.SetRetention(-1L, null))).isFalse();
  }

  /** The topic has an age limit of 5 ms. */
  private boolean removesKeptRecords(TopicChange.Action action) {
    var topic = new Topic("auth", new UUID(1, 1), new int[] {0}, new Retention(5, -1));
    return changes.removesKeptRecords(createChange(action), FENCE_NANOS, _ -> topic);
  }

  private static CatalogCommand createChange(TopicChange.Action action) {
    return new CatalogCommand.ChangeTopics(List.of(new TopicChange("auth", null, action)));
  }

  private static CatalogCommand createMove(String requestId, String partitionName) {
    return new CatalogCommand.SubmitOperation(
        requestId, new OperationSpec.Move(List.of(partitionName), 1), 0);
  }
}
