package io.flotilla.catalog.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.planner.PartitionBalancer.Item;
import io.flotilla.catalog.state.Plan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionBalancerTest {
  /** The load of rank r is r to the power of minus {@code skew}. Owners are round-robin. */
  private static List<Item> createItems(
      int count, int groupCount, double skew, boolean correlatedSizes, long seed) {
    Random random = new Random(seed);
    List<Integer> ranks = new ArrayList<>(IntStream.rangeClosed(1, count).boxed().toList());
    Collections.shuffle(ranks, random);
    return IntStream.range(0, count)
        .mapToObj(
            id -> {
              double load = Math.pow(ranks.get(id), -skew);
              return new Item(
                  id,
                  1 + id % groupCount,
                  load,
                  (long) (1e9 * (correlatedSizes ? load : random.nextDouble())),
                  0);
            })
        .toList();
  }

  private static List<Integer> listGroupIds(int count) {
    return IntStream.rangeClosed(1, count).boxed().toList();
  }

  private static List<Item> applyMoves(List<Item> items, List<Plan.PartitionMove> moves) {
    List<Item> moved = new ArrayList<>(items);
    for (Plan.PartitionMove move : moves) {
      Item item = items.get(move.partitionId());
      moved.set(
          item.partitionId(),
          new Item(
              item.partitionId(),
              move.destinationGroupId(),
              item.load(),
              item.sizeBytes(),
              item.topicIndex()));
    }
    return moved;
  }

  private static Collection<List<Item>> groupByOwner(List<Item> items) {
    return items.stream().collect(Collectors.groupingBy(Item::groupId)).values();
  }

  /**
   * Returns the highest ratio of a group's total to the larger of the mean and its largest item.
   */
  private static double computeImbalance(
      List<Item> items, int groupCount, ToDoubleFunction<Item> value) {
    double mean = items.stream().mapToDouble(value).sum() / groupCount;
    return groupByOwner(items).stream()
        .map(owned -> owned.stream().mapToDouble(value).summaryStatistics())
        .mapToDouble(statistics -> statistics.getSum() / Math.max(mean, statistics.getMax()))
        .max()
        .orElseThrow();
  }

  @ParameterizedTest
  @CsvSource({
    "4000, 4, 6, 1.0, true", "4000, 6, 4, 1.0, true", "4000, 4, 4, 1.0, true",
        "4000, 40, 60, 1.0, true",
    "4000, 60, 40, 0.8, true", "4000, 40, 40, 1.0, false", "4000, 40, 60, 1.0, false",
        "4000, 1, 8, 0.99, false",
    "100000, 333, 366, 1.0, true", "100000, 333, 333, 1.0, false"
  })
  void balancesLoadSizeAndCountAndThenStays(
      int count, int oldGroupCount, int groupCount, double skew, boolean correlatedSizes) {
    for (long seed = 0; seed < 3; seed++) {
      List<Item> items = createItems(count, oldGroupCount, skew, correlatedSizes, seed);
      List<Plan.PartitionMove> moves = PartitionBalancer.planMoves(items, listGroupIds(groupCount));
      List<Item> balanced = applyMoves(items, moves);

      assertThat(balanced).allMatch(item -> item.groupId() <= groupCount);
      assertThat(computeImbalance(balanced, groupCount, Item::load)).isLessThan(1.2);
      assertThat(computeImbalance(balanced, groupCount, Item::sizeBytes)).isLessThan(1.2);
      assertThat(PartitionBalancer.planMoves(balanced, listGroupIds(groupCount))).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"4, 6, 1332", "6, 4, 1332", "5, 5, 0"})
  void movesOnlyWhatEvenCountsRequireWithoutSkew(
      int oldGroupCount, int groupCount, int expectedMoveCount) {
    List<Item> items = createItems(4000, oldGroupCount, 0, true, 1);
    assertThat(PartitionBalancer.planMoves(items, listGroupIds(groupCount)))
        .hasSize(expectedMoveCount);
  }

  @Test
  void isolatesAPartitionThatIsHotterThanAllOthersTogether() {
    List<Item> items =
        IntStream.range(0, 100)
            .mapToObj(id -> new Item(id, 1 + id % 2, id == 0 ? 100 : 1, 0, 0))
            .toList();
    List<Item> balanced = applyMoves(items, PartitionBalancer.planMoves(items, listGroupIds(2)));
    assertThat(computeImbalance(balanced, 2, Item::load)).isLessThan(1.2);
    assertThat(PartitionBalancer.planMoves(balanced, listGroupIds(2))).isEmpty();
  }

  private static List<Item> assignTopics(List<Item> items, int topicSize) {
    return items.stream()
        .map(
            i ->
                new Item(
                    i.partitionId(),
                    i.groupId(),
                    i.load(),
                    i.sizeBytes(),
                    i.partitionId() / topicSize))
        .toList();
  }

  /** Returns the highest number of partitions that one topic has in one group. */
  private static long getMaxTopicCount(List<Item> items) {
    return Collections.max(
        items.stream()
            .collect(
                Collectors.groupingBy(
                    i -> List.of(i.topicIndex(), i.groupId()), Collectors.counting()))
            .values());
  }

  @ParameterizedTest
  @CsvSource({"2, 3, 8, 32", "3, 2, 12, 32", "1, 4, 6, 72", "4, 6, 4, 32"})
  void resizeSpreadsEachTopicWithFewestMoves(
      int oldGroupCount, int groupCount, int expectedCount, int expectedMoveCount) {
    List<Item> items = assignTopics(createItems(96, oldGroupCount, 0, true, 1), 24);
    List<Plan.PartitionMove> moves = PartitionBalancer.planMoves(items, listGroupIds(groupCount));
    assertThat(moves).hasSize(expectedMoveCount);
    assertThat(getMaxTopicCount(applyMoves(items, moves))).isEqualTo(expectedCount);
  }

  @Test
  void spreadsTopicsOfGroupsWithEvenTotals() {
    List<Item> items =
        IntStream.range(0, 72).mapToObj(id -> new Item(id, 1 + id / 24, 0, 0, id / 24)).toList();
    assertThat(
            getMaxTopicCount(
                applyMoves(items, PartitionBalancer.planMoves(items, listGroupIds(3)))))
        .isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 200, 4000})
  void seasonEndsNearMinimumAndIgnoresNoise(int topicSize) {
    for (long seed = 0; seed < 5; seed++) {
      Random random = new Random(seed);
      List<Item> items = assignTopics(createItems(4000, 40, 0.8, true, seed), topicSize);
      for (int groupCount : List.of(40, 60, 40)) {
        List<Integer> groupIds = listGroupIds(groupCount);
        items = applyMoves(items, PartitionBalancer.planMoves(items, groupIds));
        assertThat(computeImbalance(items, groupCount, Item::load)).isLessThan(1.05);
        // The Poisson noise of 400,000 appends/s, measured over one second.
        double totalLoad = items.stream().mapToDouble(Item::load).sum();
        List<Item> noisy = new ArrayList<>();
        for (Item item : items) {
          double rate = 400_000 * item.load() / totalLoad;
          noisy.add(
              new Item(
                  item.partitionId(),
                  item.groupId(),
                  rate + random.nextGaussian() * Math.sqrt(rate),
                  item.sizeBytes(),
                  item.topicIndex()));
        }
        assertThat(PartitionBalancer.planMoves(noisy, groupIds))
            .as("seed=%d groupCount=%d", seed, groupCount)
            .isEmpty();
      }
    }
  }

  @Test
  void handlesFewerPartitionsThanGroups() {
    assertThat(PartitionBalancer.planMoves(List.of(), listGroupIds(3))).isEmpty();
    assertThat(
            PartitionBalancer.planMoves(
                List.of(new Item(0, 1, 5, 5, 0), new Item(1, 1, 0, 0, 0)), listGroupIds(3)))
        .hasSize(1);
  }
}
