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
import java.util.UUID;
import java.util.stream.Stream;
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
  void heldDeletionIsRefusedOnlyForRecreatedTopics() {
    CatalogCommand deletion = createChange(new TopicChange.Delete(), "auth");
    changes.recordDeletions(deletion, name -> createTopic(name, 1));

    assertThat(isRefused(deletion, /* topicId= */ 2)).isTrue();
    assertThat(isRefused(deletion, /* topicId= */ 1)).isFalse();
    assertThat(isRefused(createChange(new TopicChange.Delete(), "auth", "other"), 2)).isFalse();
    assertThat(changes.deletesOnlyRecreatedTopics(deletion, 1000, name -> createTopic(name, 2)))
        .isFalse();
  }

  @Test
  void deletionIsNotRefusedAfterSnapshotOrReplay() {
    CatalogCommand deletion = createChange(new TopicChange.Delete(), "auth");
    changes.recordSnapshot();
    changes.recordCommand(deletion);
    assertThat(isRefused(deletion, /* topicId= */ 2)).isFalse();
  }

  @Test
  void changeOfSettingsIsNotRefused() {
    changes.recordCommand(createChange(new TopicChange.SetRetention(5L, null), "auth"));
    changes.recordDeletions(
        createChange(new TopicChange.Delete(), "auth"), name -> createTopic(name, 1));
    assertThat(isRefused(createChange(new TopicChange.SetRetention(1L, null), "auth"), 2))
        .isFalse();
  }

  private boolean isRefused(CatalogCommand command, int topicId) {
    return changes.deletesOnlyRecreatedTopics(
        command, FENCE_NANOS, name -> createTopic(name, topicId));
  }

  private static Topic createTopic(String name, int topicId) {
    return new Topic(name, new UUID(1, topicId), new int[] {0}, new Retention(5, -1));
  }

  private static CatalogCommand createChange(TopicChange.Action action, String... topicNames) {
    return new CatalogCommand.ChangeTopics(
        Stream.of(topicNames).map(name -> new TopicChange(name, null, action)).toList());
  }

  private static CatalogCommand createMove(String requestId, String partitionName) {
    return new CatalogCommand.SubmitOperation(
        requestId, new OperationSpec.Move(List.of(partitionName), 1), 0);
  }
}
