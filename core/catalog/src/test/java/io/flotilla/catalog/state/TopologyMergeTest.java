package io.flotilla.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.cluster.protocol.TopologySummary;
import io.flotilla.common.log.TopicChange;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two states have applied different commands after a common prefix. */
final class TopologyMergeTest {
  private final StateBuilder lost = createBuilder();
  private final StateBuilder restored = createBuilder();

  @Test
  void lostExtensionIsAdded() {
    extendTopic(lost, 3);

    mergeLostTopology();

    assertThat(restored.state.findTopic("common").partitionIds()).containsExactly(0, 1, 2);
  }

  @Test
  void reissuedIdStaysWithItsNewTopic() {
    lost.createTopic("lost", 3);
    extendTopic(restored, 2);

    mergeLostTopology();

    assertThat(restored.state.findTopic("common").partitionIds()).containsExactly(0, 1);
    assertThat(restored.state.findTopic("lost.lost-2").partitionIds()).containsExactly(2, 3);
    assertThat(restored.state.getPartitions().streamPartitionIds()).containsExactly(0, 1, 2, 3);
  }

  @Test
  void otherTopicsUnderEqualVersionsAndIdsAreDetected() {
    lost.createTopic("lost", 1);
    restored.createTopic("later", 1);

    mergeLostTopology();

    assertThat(restored.state.findTopic("later").partitionIds()).containsExactly(1);
    assertThat(restored.state.listTopics()).hasSize(2);
  }

  private static StateBuilder createBuilder() {
    var builder = new StateBuilder(StateBuilder.createNodes(3, 1, 1), 1);
    builder.createTopic("common", 1);
    return builder;
  }

  private static void extendTopic(StateBuilder builder, int partitionCount) {
    var change =
        new TopicChange(
            "common",
            builder.state.findTopic("common").topicId(),
            new TopicChange.Extend(partitionCount));
    builder.apply(new CatalogCommand.ChangeTopics(List.of(change)));
  }

  private void mergeLostTopology() {
    assertThat(isLostTopologyAhead()).isTrue();
    restored.apply(
        new CatalogCommand.MergeTopology(lost.state.createTopology(), List.of(), true, true));
    assertThat(isLostTopologyAhead()).isFalse();
  }

  private boolean isLostTopologyAhead() {
    return TopologySummary.create(lost.state.createTopology())
        .isAheadOf(TopologySummary.create(restored.state.createTopology()));
  }
}
