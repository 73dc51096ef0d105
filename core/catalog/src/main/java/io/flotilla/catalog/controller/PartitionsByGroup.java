package io.flotilla.catalog.controller;

import io.flotilla.catalog.planner.PartitionNames;
import io.flotilla.common.log.Topic;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the partitions of many sets of groups with one pass over the topics. */
final class PartitionsByGroup {
  /** Matches the IDs of the partitions that some groups own. */
  final class Selection implements IntPredicate {
    private final IntSet groupIds;

    Selection(IntSet groupIds) {
      this.groupIds = groupIds;
    }

    @Override
    public boolean test(int partitionId) {
      return groupIds.contains(ownerLookup.applyAsInt(partitionId));
    }

    int countPartitions() {
      return streamPositionLists().mapToInt(List::size).sum();
    }

    /** Returns the names in the order of topics and indexes. */
    List<String> listFirstNames(int maxCount) {
      return streamPositionLists()
          .flatMapToLong(positions -> positions.longStream().limit(maxCount))
          .sorted()
          .limit(maxCount)
          .mapToObj(
              position ->
                  PartitionNames.formatName(
                      topics.get((int) (position >> Integer.SIZE)), (int) position))
          .toList();
    }

    private Stream<LongList> streamPositionLists() {
      return groupIds.intStream().mapToObj(id -> getPositions().getOrDefault(id, LongList.of()));
    }
  }

  private final List<Topic> topics;
  private final IntUnaryOperator ownerLookup;

  /** A position has the topic's index in its upper half, and the partition's in the lower. */
  private @Nullable Int2ObjectMap<LongList> positionsByGroup;

  /** {@code ownerLookup} maps a partition ID to a group ID. */
  PartitionsByGroup(List<Topic> topics, IntUnaryOperator ownerLookup) {
    this.topics = topics;
    this.ownerLookup = ownerLookup;
  }

  private Int2ObjectMap<LongList> getPositions() {
    if (positionsByGroup == null) {
      positionsByGroup = new Int2ObjectOpenHashMap<>();
      for (int topicIndex = 0; topicIndex < topics.size(); topicIndex++) {
        int[] partitionIds = topics.get(topicIndex).partitionIds();
        for (int index = 0; index < partitionIds.length; index++) {
          positionsByGroup
              .computeIfAbsent(
                  ownerLookup.applyAsInt(partitionIds[index]), _ -> new LongArrayList())
              .add((long) topicIndex << Integer.SIZE | index);
        }
      }
    }
    return positionsByGroup;
  }
}
