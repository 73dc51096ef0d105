package io.flotilla.common.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpochEndSearchTest {
  private static final int GAP_EPOCH = -1;

  private record Range(long baseOffset, int length, int leaderEpoch) {}

  @Test
  void agreesWithLinearScanOfLogsWithGaps() {
    var random = new SplittableRandom(1);
    for (int logIndex = 0; logIndex < 1000; logIndex++) {
      NavigableMap<Long, Range> ranges = new TreeMap<>();
      long startOffset = random.nextInt(100);
      long endOffset = startOffset;
      int lastEpoch = 0;
      for (int rangeCount = random.nextInt(40); rangeCount > 0; rangeCount--) {
        lastEpoch += random.nextInt(4) == 0 ? random.nextInt(3) : 0;
        int epoch = random.nextInt(5) == 0 ? GAP_EPOCH : lastEpoch;
        var range = new Range(endOffset, random.nextInt(1, 20), epoch);
        ranges.put(endOffset, range);
        endOffset += range.length;
      }

      for (int epoch = 0; epoch <= lastEpoch; epoch++) {
        assertThat(findEndOffset(createSource(ranges), startOffset, endOffset, epoch))
            .as("epoch=%d ranges=%s", epoch, ranges)
            .hasValue(scanForLaterEpoch(ranges, epoch).orElse(endOffset));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0,1", "10,8", "999999999999,60"})
  void readCountIsLogarithmicInDistanceFromEnd(long laterRecordCount, int maxReadCount) {
    long endOffset = 1_000_000_000_000L;
    long expectedOffset = endOffset - laterRecordCount;
    List<Long> readOffsets = new ArrayList<>();
    EpochEndSearch.BatchSource source =
        (offset, callback) -> {
          readOffsets.add(offset);
          callback.acceptBatch(createHeader(offset, offset < expectedOffset ? 0 : 1), offset + 1);
        };

    assertThat(findEndOffset(source, 0, endOffset, 0)).hasValue(expectedOffset);
    assertThat(readOffsets).hasSizeLessThanOrEqualTo(maxReadCount);
  }

  @Test
  void failedReadGivesNoOffset() {
    assertThat(findEndOffset((_, callback) -> callback.acceptBatch(new byte[0], -1), 0, 10, 0))
        .isEmpty();
  }

  private static OptionalLong findEndOffset(
      EpochEndSearch.BatchSource source, long startOffset, long endOffset, int leaderEpoch) {
    List<OptionalLong> results = new ArrayList<>();
    EpochEndSearch.findEndOffset(
        source, startOffset, endOffset, leaderEpoch, List.of(), results::add);
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  private static OptionalLong scanForLaterEpoch(NavigableMap<Long, Range> ranges, int leaderEpoch) {
    return ranges.values().stream()
        .filter(range -> range.leaderEpoch > leaderEpoch)
        .mapToLong(Range::baseOffset)
        .findFirst();
  }

  private static EpochEndSearch.BatchSource createSource(NavigableMap<Long, Range> ranges) {
    return (offset, callback) -> {
      Range range = ranges.floorEntry(offset).getValue();
      long baseOffset = range.leaderEpoch == GAP_EPOCH ? offset : range.baseOffset;
      callback.acceptBatch(
          createHeader(baseOffset, range.leaderEpoch), range.baseOffset + range.length);
    };
  }

  private static byte[] createHeader(long baseOffset, int leaderEpoch) {
    byte[] header = new byte[RecordBatches.HEADER_BYTES];
    RecordBatches.setOffsetAndEpoch(header, 0, baseOffset, leaderEpoch);
    int recordCount = leaderEpoch == GAP_EPOCH ? 0 : 1;
    ByteBuffer.wrap(header).putInt(header.length - Integer.BYTES, recordCount);
    return header;
  }
}
