package io.flotilla.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One ListOffsets lookup over many partitions. Each attempt asks only for the missing offsets. */
final class OffsetLookup {
  private final MetadataCache metadata;
  private final OffsetRequestBatcher batcher;
  private final List<Partition> partitions;
  private final Map<Partition, Long> offsets = new HashMap<>();

  OffsetLookup(MetadataCache metadata, OffsetRequestBatcher batcher, List<Partition> partitions) {
    this.metadata = metadata;
    this.batcher = batcher;
    this.partitions = List.copyOf(partitions);
  }

  CompletableFuture<long[]> runAttempt() {
    Map<Broker, Map<Partition, Integer>> epochsByLeader = new HashMap<>();
    for (Partition partition : partitions) {
      Partition.Route route = partition.getRoute();
      if (route != null && !offsets.containsKey(partition)) {
        epochsByLeader
            .computeIfAbsent(route.leader(), _ -> new LinkedHashMap<>())
            .put(partition, route.leaderEpoch());
      }
    }
    List<CompletableFuture<?>> responses = new ArrayList<>();
    epochsByLeader.forEach(
        (leader, epochs) ->
            responses.add(batcher.requestOffsets(leader, epochs).thenAccept(offsets::putAll)));
    return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> partitions.stream().mapToLong(this::getOffset).toArray())
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                metadata.requestRefresh();
              }
            });
  }

  private long getOffset(Partition partition) {
    Long offset = offsets.get(partition);
    if (offset == null) {
      throw new TransientException("No leader answered for partition " + partition);
    }
    return offset;
  }
}
