package io.flotilla.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.OffsetRange;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListOffsetsHandlerTest {
  @ParameterizedTest
  @CsvSource({
    "1, 0, 100, 100, 100",
    "3, 0, 100, 100, 100",
    "4, 0, 100, 100, 0",
    "1, 0, 100, 101, 0",
    "1, 1, 100, 100, 0"
  })
  void earliestOffsetOfOldVersionSkipsPartitionWithOnlyAGap(
      short version, long gapStartOffset, long gapEndOffset, long endOffset, long expectedOffset) {
    var offsets =
        new LogService.Offsets(
            LogError.NONE,
            /* startOffset= */ 0,
            endOffset,
            /* route= */ null,
            List.of(new OffsetRange(gapStartOffset, gapEndOffset)));

    assertThat(ListOffsetsHandler.selectEarliestOffset(offsets, version)).isEqualTo(expectedOffset);
  }

  @ParameterizedTest
  @CsvSource({"true, 0, 100, 0", "false, 0, 100, 100", "true, 0, 101, 101", "true, 1, 100, 100"})
  void latestOffsetOfGlobalConsumerOmitsLeadingGapWithoutRecords(
      boolean isGlobalConsumer, long startOffset, long endOffset, long expectedOffset) {
    var offsets =
        new LogService.Offsets(
            LogError.NONE,
            startOffset,
            endOffset,
            /* route= */ null,
            List.of(new OffsetRange(startOffset, 100)));

    assertThat(ListOffsetsHandler.selectLatestOffset(offsets, isGlobalConsumer))
        .isEqualTo(expectedOffset);
  }
}
