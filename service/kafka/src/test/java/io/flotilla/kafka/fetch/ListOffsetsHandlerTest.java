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
