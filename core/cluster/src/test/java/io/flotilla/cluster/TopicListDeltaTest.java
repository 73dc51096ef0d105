package io.flotilla.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.Topic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class TopicListDeltaTest {
  @Test
  void rebuildsListAfterRandomChanges() {
    var random = new Random(1);
    List<Topic> base = List.of();
    for (int round = 0; round < 500; round++) {
      List<Topic> target = new ArrayList<>(base);
      var added = new Topic("topic-" + round, new UUID(1, round), new int[] {round});
      target.add(random.nextInt(target.size() + 1), added);
      int index = random.nextInt(target.size());
      Topic topic = target.get(index);
      switch (random.nextInt(4)) {
        case 0 -> target.remove(index);
        case 1 -> target.set(index, topic.withPartitionIds(new int[] {round, -round}));
        case 2 ->
            target.set(index, topic.withConfiguration(topic.retention(), Map.of("k", "" + round)));
        default -> Collections.swap(target, 0, index);
      }

      TopicListDelta delta = TopicListDelta.decode(TopicListDelta.compute(base, target).encode());

      assertThat(delta.changedTopics()).hasSizeLessThanOrEqualTo(2);
      List<Topic> rebuilt = delta.applyTo(base);
      assertThat(EncodedTopology.encodeTopics(rebuilt))
          .isEqualTo(EncodedTopology.encodeTopics(target));
      base = rebuilt;
    }
  }
}
