package io.flotilla.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MirroredPartitionTest {
  private final MirroredPartition partition = SourceLog.createPartition(Map.of());

  @Test
  void lagIsUnknownUntilTargetHasReachedAnEndOffsetOfTheSource() {
    long minuteAgoNanos = System.nanoTime() - TimeUnit.MINUTES.toNanos(1);
    assertThat(partition.findLagMillis()).isNull();

    partition.recordProgress(10, 100, minuteAgoNanos);
    assertThat(partition.findLagMillis()).isNull();

    partition.recordProgress(100, 200, System.nanoTime());
    assertThat(partition.findLagMillis()).isGreaterThanOrEqualTo(60_000);
  }

  @Test
  void lagCoversRecordsThatSupersedeSkippedOnes() {
    partition.recordProgress(10, 100, System.nanoTime());
    partition.requireEndOffset(200);
    partition.recordProgress(150, 200, System.nanoTime());

    assertThat(partition.findLagMillis()).isNull();
    assertThat(partition.coversOffset(100)).isFalse();
  }

  @Test
  void tombstonesAreTrustedOnlyWithinRetentionAndWithRecentSettings() {
    MirroredPartition brief = SourceLog.createPartition(Map.of("delete.retention.ms", "1000"));
    long nanos = System.nanoTime();
    assertThat(brief.retainsUncopiedTombstones(nanos)).isFalse();
    brief.recordProgress(10, 10, nanos);
    partition.recordProgress(10, 10, nanos);

    assertThat(brief.retainsUncopiedTombstones(nanos + TimeUnit.MILLISECONDS.toNanos(999)))
        .isTrue();
    assertThat(brief.retainsUncopiedTombstones(nanos + TimeUnit.SECONDS.toNanos(1))).isFalse();
    assertThat(partition.retainsUncopiedTombstones(nanos + TimeUnit.SECONDS.toNanos(6))).isFalse();
  }
}
