package io.flotilla.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.Topic;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class MirroredPartitionTest {
  @Test
  void lagIsUnknownUntilTargetHasReachedAnEndOffsetOfTheSource() {
    var partition =
        new MirroredPartition(
            new SourceTopic("auth", Uuid.randomUuid(), UUID.randomUUID(), 1, Map.of()),
            new Topic("auth", UUID.randomUUID(), new int[] {0}),
            0);
    long minuteAgoNanos = System.nanoTime() - TimeUnit.MINUTES.toNanos(1);
    assertThat(partition.findLagMillis()).isNull();

    partition.recordProgress(10, 100, minuteAgoNanos);
    assertThat(partition.findLagMillis()).isNull();

    partition.recordProgress(100, 200, System.nanoTime());
    assertThat(partition.findLagMillis()).isGreaterThanOrEqualTo(60_000);
  }
}
