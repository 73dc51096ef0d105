package io.flotilla.kafka.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.kafka.protocol.Api;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientProfileTest {
  @ParameterizedTest
  @CsvSource({
    "kafka-python, PRODUCE, 8, true",
    ", PRODUCE, 8, true",
    ", METADATA, 8, true",
    ", INIT_PRODUCER_ID, 1, true",
    "kafka-python, FETCH, 8, false",
    ", PRODUCE, 7, false",
    ", PRODUCE, 11, false",
    "apache-kafka-java, PRODUCE, 8, false",
    "librdkafka, PRODUCE, 8, false"
  })
  void onlyRequestsOfKafkaPythonProducersGetNoThrottleTime(
      @Nullable String softwareName, Api api, short version, boolean expected) {
    var profile = new ClientProfile();
    if (softwareName != null) {
      profile.recordApiVersionsRequest((short) 3, softwareName);
    }

    assertThat(profile.stallsAtThrottleTime(api, version)).isEqualTo(expected);
  }
}
