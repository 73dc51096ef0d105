package io.flotilla.node.forward;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.PollMemory;
import io.flotilla.common.log.Route;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.Lane;
import io.flotilla.node.read.ReadService;
import io.flotilla.schema.Since;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The forwarded reads. The leader keeps no state between them, so each can be repeated anywhere.
 */
final class ReadProtocol {
  record OffsetsRequest(int partitionId, int expectedLeaderEpoch) {}

  record SearchRequest(int partitionId, int expectedLeaderEpoch, long timestamp) {}

  record Position(int partitionId, long offset, int maxBytes, int expectedLeaderEpoch) {
    LogReader.PartitionData createFailure(LogError error, @Nullable Route route) {
      return new LogReader.PartitionData(partitionId, error, -1, -1, new byte[0], route);
    }
  }

  /** See {@link LogReader#poll}. The response has every partition of {@code positions}. */
  record PollRequest(
      PollId pollId,
      List<Position> positions,
      int minBytes,
      int maxBytes,
      long maxWaitNanos,
      @Since(5) long authorizingTopologyVersion) {
    /** Polls the local leaders. Closing the returned reader cancels the poll. */
    LogReader startPoll(
        ReadService reads, PollMemory memory, Consumer<List<LogReader.PartitionData>> callback) {
      LogReader reader = reads.openReader();
      for (Position position : positions) {
        reader.setPosition(
            position.partitionId, position.offset, position.maxBytes, position.expectedLeaderEpoch);
      }
      reader.poll(
          minBytes,
          maxBytes,
          maxWaitNanos,
          memory,
          partitions -> {
            reader.close();
            callback.accept(partitions);
          });
      return reader;
    }
  }

  record PollId(long value) {}

  record PollResponse(List<LogReader.PartitionData> partitions) {}

  static final Endpoint<OffsetsRequest, LogService.Offsets> OFFSETS =
      Endpoint.create("forward-offsets", Lane.BULK, OffsetsRequest.class, LogService.Offsets.class);
  static final Endpoint<SearchRequest, LogService.FoundBatch> SEARCH =
      Endpoint.create(
          "forward-search", Lane.BULK, SearchRequest.class, LogService.FoundBatch.class);
  static final Endpoint<PollRequest, PollResponse> POLL =
      Endpoint.create("forward-poll", Lane.BULK, PollRequest.class, PollResponse.class);
  static final Endpoint<PollId, Endpoint.Empty> CANCEL_POLL =
      Endpoint.createOneWay("forward-cancel-poll", Lane.BULK, PollId.class);

  private ReadProtocol() {}
}
