package io.flotilla.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;

/**
 * Reads one page with a single Fetch, which a Flotilla leader answers only after a quorum has
 * confirmed its leadership. Owned by the event loop of {@code connections}.
 */
record PageRead(MetadataCache metadata, ConnectionPool connections, ReadRange range) {
  /** The last version that identifies topics by name, as the lookup of an offset does. */
  private static final int FETCH_VERSION = 12;

  private static final int MAX_PAGE_BYTES = 1 << 20;

  CompletableFuture<RecordPage> runAttempt() {
    Partition partition = range.partition();
    Partition.Route route = partition.getRoute();
    CompletableFuture<RecordPage> page =
        route == null
            ? CompletableFuture.failedFuture(new TransientException("No leader for " + partition))
            : connections
                .sendRequest(route.leader(), createRequest(route))
                .thenApply(this::collectPage);
    return page.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            metadata.requestRefresh();
          }
        });
  }

  private MessageRequest<FetchResponseData> createRequest(Partition.Route route) {
    Partition partition = range.partition();
    var topic =
        new FetchRequestData.FetchTopic()
            .setTopic(partition.getTopic())
            .setPartitions(
                List.of(
                    FetchSession.createPosition(
                        partition, route, range.startOffset(), MAX_PAGE_BYTES)));
    var request =
        new MessageRequest<>(
            new FetchRequestData().setReplicaId(-1).setTopics(List.of(topic)),
            FETCH_VERSION,
            FetchResponseData.class,
            Duration.ZERO);
    request.setRoutingPartition(partition);
    return request;
  }

  private RecordPage collectPage(FetchResponseData response) {
    String subject =
        "Cannot read %s at offset %d".formatted(range.partition(), range.startOffset());
    if (response.errorCode() != Errors.NONE.code()) {
      throw TransientException.createForError(Errors.forCode(response.errorCode()), subject);
    }
    FetchResponseData.PartitionData data = response.responses().getFirst().partitions().getFirst();
    if (data.errorCode() != Errors.NONE.code()) {
      metadata.updateLeader(
          range.partition(), data.currentLeader().leaderId(), data.currentLeader().leaderEpoch());
      throw TransientException.createForError(Errors.forCode(data.errorCode()), subject);
    }
    var cursor = new ReadCursor(range);
    List<RecordPage.Entry> entries = new ArrayList<>();
    if (data.records() instanceof MemoryRecords records) {
      cursor.deliverRecords(
          records,
          RecordSink.createForValues(
              (_, offset, value) ->
                  entries.add(new RecordPage.Entry(offset, Utils.toArray(value)))));
    }
    return new RecordPage(List.copyOf(entries), cursor.nextOffset, data.highWatermark());
  }
}
