package io.flotilla.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class NodeAddressesTest {
  private long nowNanos;
  private final NodeAddresses addresses = new NodeAddresses(List.of("a", "b", "c"), () -> nowNanos);

  @Test
  void unlistedAddressIsOnlyLastResort() {
    addresses.setListedAddresses(List.of("a"));
    assertThat(selectAddresses()).containsOnly("a");

    addresses.recordFailure("a");
    assertThat(selectAddresses()).containsOnly("a", "b", "c");
  }

  @Test
  void oneFailedAddressIsTriedPerInterval() {
    addresses.recordFailure("b");
    addresses.recordFailure("c");
    assertThat(selectAddresses()).containsOnly("a");

    nowNanos += TimeUnit.SECONDS.toNanos(11);
    assertThat(selectAddresses()).containsExactly("b", "a", "a", "a");

    addresses.recordAnswer("b");
    assertThat(selectAddresses()).containsOnly("a", "b");
  }

  @Test
  void failureFallsBackToLatestAnswer() {
    List.of("b", "a", "c").forEach(addresses::recordAnswer);
    addresses.recordFailure("c");

    assertThat(addresses.selectAddress()).isEqualTo("a");
  }

  private List<String> selectAddresses() {
    return Stream.generate(addresses::selectNextAddress).limit(4).toList();
  }
}
