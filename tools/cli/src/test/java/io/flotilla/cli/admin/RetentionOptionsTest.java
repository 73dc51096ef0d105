package io.flotilla.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Locale;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionOptionsTest {
  @ParameterizedTest
  @CsvSource({"120d,10368000000", "90m,5400000", "1500ms,1500", "unlimited,-1"})
  void parsesAndFormatsAges(String text, long expectedMillis) {
    assertThat(RetentionOptions.AGE.parseLimit(text)).isEqualTo(expectedMillis);
    assertThat(RetentionOptions.AGE.formatLimit(expectedMillis)).isEqualTo(text);
  }

  @ParameterizedTest
  @CsvSource({"10G,10737418240", "1000,1000", "unlimited,-1"})
  void parsesAndFormatsSizes(String text, long expectedBytes) {
    assertThat(RetentionOptions.SIZE.parseLimit(text.toLowerCase(Locale.ROOT)))
        .isEqualTo(expectedBytes);
    assertThat(RetentionOptions.SIZE.formatLimit(expectedBytes)).isEqualTo(text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"120", "6M", "-1d", "1.5h", "", "999999999999999999d"})
  void refusesAmbiguousAndMalformedAges(String text) {
    assertThatThrownBy(() -> RetentionOptions.AGE.parseLimit(text))
        .hasMessageContaining("'" + text + "'");
  }
}
