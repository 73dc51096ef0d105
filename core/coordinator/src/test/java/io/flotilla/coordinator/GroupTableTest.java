package io.flotilla.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class GroupTableTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final GroupTable table = new GroupTable();
  private final Map<String, Map<PartitionKey, CommittedOffset>> expectedOffsets = new TreeMap<>();

  @Test
  void randomRecordsGiveTheSameOffsetsAsMapsAndLeakNoMemory() {
    for (int step = 0; step < 20_000; step++) {
      applyRandomRecord("group-" + random.nextInt(3));
      if (step % 100 == 0) {
        for (StoredGroup group : table.getGroups()) {
          assertThat(group.getOffsets().copyOffsets())
              .isEqualTo(expectedOffsets.get(group.getSummary().groupId()));
        }
      }
    }

    expectedOffsets
        .keySet()
        .forEach(groupId -> table.applyRecord(new GroupRecord.GroupRemoval(groupId)));
    assertThat(table.getPartitionKeys()).isEmpty();
    assertThat(table.getMemoryBytes()).isZero();
    assertThat(table.getEncodedBytes()).isZero();
  }

  @Test
  void sharedKeysSaveMemory() {
    for (int index = 0; index < 6400; index++) {
      var key = new PartitionKey(new UUID(0, 0), index % 64);
      table.applyRecord(
          new GroupRecord.Offsets(
              "group-" + index / 64, Map.of(key, new CommittedOffset(1, 1, ""))));
    }

    assertThat(table.getMemoryBytes()).isLessThan(100 * 1024 + 6400 * 17);
  }

  private void applyRandomRecord(String groupId) {
    var offsets = expectedOffsets.computeIfAbsent(groupId, _ -> new HashMap<>());
    var key = new PartitionKey(new UUID(0, random.nextInt(3)), random.nextInt(100));
    int draw = random.nextInt(1000);
    if (draw == 0) {
      offsets.clear();
      table.applyRecord(new GroupRecord.GroupRemoval(groupId));
    } else if (draw < 300) {
      offsets.remove(key);
      table.applyRecord(new GroupRecord.OffsetRemoval(groupId, List.of(key)));
    } else {
      var offset =
          new CommittedOffset(random.nextLong(), random.nextInt(), "x".repeat(random.nextInt(3)));
      offsets.put(key, offset);
      table.applyRecord(new GroupRecord.Offsets(groupId, Map.of(key, offset)));
    }
  }
}
