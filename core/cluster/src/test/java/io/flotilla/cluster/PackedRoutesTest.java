package io.flotilla.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.Route;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class PackedRoutesTest {
  @Test
  void keepsArbitraryRoutes() {
    var random = new Random(1);
    List<Route> routes =
        Stream.generate(
                () ->
                    new Route(
                        random.nextInt(Integer.MAX_VALUE) >> random.nextInt(32),
                        random.nextInt(2),
                        random.nextInt(2),
                        random.nextInt(2)))
            .limit(1000)
            .toList();
    assertThat(PackedRoutes.pack(routes).unpack()).containsExactlyInAnyOrderElementsOf(routes);
    assertThat(PackedRoutes.EMPTY.unpack()).isEmpty();
  }

  @Test
  void takesTwoBytesForEachRouteOfOneLeader() {
    PackedRoutes packed =
        PackedRoutes.pack(
            IntStream.rangeClosed(1, 300)
                .mapToObj(index -> new Route(333 * index, 7, 5, 9))
                .toList());
    assertThat(packed.runs()).containsExactly(300, 7, 5, 9);
    assertThat(packed.partitionIdDeltas()).hasSize(600);
  }

  @Test
  void keepsItsLayout() {
    PackedRoutes packed =
        PackedRoutes.pack(List.of(new Route(1, 5, 2, 3), new Route(200, 5, 2, 3)));
    assertThat(packed.runs()).containsExactly(2, 5, 2, 3);
    assertThat(packed.partitionIdDeltas()).containsExactly(0x02, 0x8e, 0x03);
  }
}
