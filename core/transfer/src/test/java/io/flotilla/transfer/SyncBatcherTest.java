package io.flotilla.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.storage.segment.SegmentId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;

class SyncBatcherTest {
  private record Sync(Collection<SegmentId> ids, Runnable callback) {}

  @Test
  void requestsDuringASyncShareTheNextOneAndCompleteOnlyWithIt() {
    List<Sync> syncs = new ArrayList<>();
    SyncBatcher batcher = new SyncBatcher((ids, callback) -> syncs.add(new Sync(ids, callback)));
    List<Integer> durablePartitionIds = new ArrayList<>();
    for (int partitionId : List.of(1, 2, 3)) {
      batcher.syncSegments(
          List.of(new SegmentId(partitionId, 0)), () -> durablePartitionIds.add(partitionId));
    }
    assertThat(syncs).hasSize(1);
    syncs.getFirst().callback.run();
    assertThat(durablePartitionIds).containsExactly(1);
    assertThat(syncs.get(1).ids).containsExactly(new SegmentId(2, 0), new SegmentId(3, 0));
    syncs.get(1).callback.run();
    assertThat(durablePartitionIds).containsExactly(1, 2, 3);
    assertThat(syncs).hasSize(2);
  }
}
