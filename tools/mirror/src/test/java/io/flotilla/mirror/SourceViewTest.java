package io.flotilla.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.Retention;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.Test;

/** Node 2 is cut off. It still lists node 1, and leads the only partition that it knows. */
final class SourceViewTest {
  private static final SourceNode CURRENT = new SourceNode("host", 1);
  private static final SourceNode OUTDATED = new SourceNode("host", 2);
  private static final UUID IMPORT_ID = new UUID(1, 1);

  private final MetadataResponse outdated = createAnswer(2, 1, /* epoch= */ 0, 1);

  @Test
  void viewHasAllPartitionsAndLatestLeaders() {
    SourceView view = createView(createAnswer(1, 1, /* epoch= */ 1, 2));

    assertThat(view.findTopic("auth", IMPORT_ID).leaders())
        .hasSize(2)
        .containsOnly(new SourceTopic.Leader(CURRENT, Optional.of(1)));
    assertThat(view.listAnsweringBrokers()).containsExactly(CURRENT, OUTDATED);
    assertThat(view.isExcluded(OUTDATED)).isTrue();
    assertThat(view.isExcluded(CURRENT)).isFalse();
  }

  @Test
  void nameWithTwoIdsIdentifiesNoTopic() {
    SourceView view = createView(createAnswer(1, 7, /* epoch= */ 0, 1));
    var selection = new TopicSelection(new ProblemLog(_ -> {}));
    selection.addTopic("auth", view, null);

    assertThat(view.hasOnlyTopic("auth", IMPORT_ID)).isFalse();
    assertThat(selection.listFollowedTopics()).isEmpty();
    assertThat(selection.getUnknownNames()).containsExactly("auth");
  }

  @Test
  void onlyCompleteViewLowersLeaderEpoch() {
    MirroredPartition partition = SourceLog.createPartition(Map.of());
    partition.updateLeader(createView(createAnswer(1, 1, /* epoch= */ 1, 1)));

    partition.updateLeader(
        new SourceView(System.nanoTime(), Map.of(OUTDATED, outdated), "silence"));
    assertThat(partition.getLeader().node()).isEqualTo(CURRENT);

    partition.updateLeader(new SourceView(System.nanoTime(), Map.of(OUTDATED, outdated), null));
    assertThat(partition.getLeader().node()).isEqualTo(OUTDATED);
  }

  @Test
  void differentDefaultsGiveLongestRetentionAndDifferentOverridesNone() {
    var brief = new TopicConfiguration(new Retention(1, -1), Map.of(), Map.of());
    var small = new TopicConfiguration(new Retention(2, 5), Map.of(), Map.of());
    var changed =
        new TopicConfiguration(new Retention(2, 5), Map.of(), Map.of("retention.ms", "2"));

    assertThat(TopicConfiguration.findAgreement(List.of(brief, small)).retention())
        .isEqualTo(new Retention(2, Retention.UNLIMITED));
    assertThat(TopicConfiguration.findAgreement(List.of(brief, changed))).isNull();
    assertThat(TopicConfiguration.findAgreement(List.of(small, changed)).retention())
        .isEqualTo(small.retention());
  }

  private SourceView createView(MetadataResponse current) {
    return new SourceView(System.nanoTime(), Map.of(CURRENT, current, OUTDATED, outdated), null);
  }

  private static MetadataResponse createAnswer(
      int nodeId, long topicId, int epoch, int partitionCount) {
    var data = new MetadataResponseData();
    for (int id = 1; id <= nodeId; id++) {
      data.brokers().add(new MetadataResponseBroker().setNodeId(id).setHost("host").setPort(id));
    }
    var topic = new MetadataResponseTopic().setName("auth").setTopicId(new Uuid(1, topicId));
    for (int index = 0; index < partitionCount; index++) {
      topic
          .partitions()
          .add(
              new MetadataResponsePartition()
                  .setPartitionIndex(index)
                  .setLeaderId(nodeId)
                  .setLeaderEpoch(epoch));
    }
    data.topics().add(topic);
    return new MetadataResponse(data, (short) 12);
  }
}
