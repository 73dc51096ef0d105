package io.flotilla.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * Reads many partitions, with one fetch session per leader, and follows them through elections and
 * moves. The public methods are thread-safe; all other state belongs to the reader's own event
 * loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Timers end with the event loop.
public final class Reader implements AutoCloseable {
  private final EventLoopGroup eventLoopGroup;
  private final EventLoop eventLoop;
  private final MetadataCache metadata;
  private final ConnectionPool connections;
  private final Duration operationTimeout;
  private final RecordSink sink;
  private final Consumer<Reader> closeListener;
  private final Map<Partition, ReadCursor> unfinishedCursors = new LinkedHashMap<>();

  /** By topic ID and partition index; a slot is null if the partition is not read. */
  private final Map<Uuid, @Nullable ReadCursor[]> cursorsByTopic = new HashMap<>();

  private final Map<Broker, FetchSession> sessions = new HashMap<>();
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private long lastProgressNanos = System.nanoTime();
  private String lastFailure = "The leader returned no records";

  Reader(
      ClientOptions options,
      MetadataCache metadata,
      List<ReadRange> ranges,
      RecordSink sink,
      Consumer<Reader> closeListener) {
    for (ReadRange range : ranges) {
      if (unfinishedCursors.put(range.partition(), new ReadCursor(range)) != null) {
        throw new IllegalArgumentException("ranges lists a partition twice: " + range.partition());
      }
    }
    unfinishedCursors.values().removeIf(ReadCursor::isFinished);
    for (ReadCursor cursor : unfinishedCursors.values()) {
      cursorsByTopic
              .computeIfAbsent(
                  cursor.topicId,
                  _ ->
                      new ReadCursor
                          [Objects.requireNonNull(
                                  metadata.getPartitions(cursor.partition.getTopic()))
                              .size()])[cursor.partition.getIndex()] =
          cursor;
    }
    this.eventLoopGroup = FlotillaClient.createEventLoops("flotilla-reader", 1);
    this.eventLoop = eventLoopGroup.next();
    this.metadata = metadata;
    this.connections = new ConnectionPool(eventLoop, options.requestTimeout(), metadata);
    this.operationTimeout = options.operationTimeout();
    this.sink = sink;
    this.closeListener = closeListener;
  }

  /**
   * Completes with true when all ranges are read, and with false if the reader is closed first.
   * Fails on a permanent error, or if all ranges are bounded and no record arrives for the
   * operation timeout.
   */
  public CompletableFuture<Boolean> getCompletion() {
    return completion;
  }

  /** The listener is not called after this returns. Must not be called from the listener. */
  @Override
  public void close() {
    completion.complete(false);
    closeListener.accept(this);
    FlotillaClient.shutDownEventLoops(eventLoopGroup);
  }

  void start() {
    eventLoop.execute(
        () -> {
          if (unfinishedCursors.isEmpty()) {
            completion.complete(true);
          } else if (unfinishedCursors.values().stream()
              .allMatch(cursor -> cursor.endOffset != ReadRange.UNBOUNDED)) {
            eventLoop.scheduleWithFixedDelay(this::checkProgress, 100, 100, TimeUnit.MILLISECONDS);
          }
          unfinishedCursors.values().forEach(this::assignCursor);
        });
  }

  boolean isActive() {
    return !completion.isDone();
  }

  void fail(Throwable cause) {
    completion.completeExceptionally(cause);
  }

  /** Returns the cursor of a partition in a response, or null if the reader has no range in it. */
  @Nullable ReadCursor findCursor(Uuid topicId, int partitionIndex) {
    @Nullable ReadCursor[] cursors = cursorsByTopic.get(topicId);
    return cursors != null && partitionIndex < cursors.length ? cursors[partitionIndex] : null;
  }

  /** Returns whether the cursor stays in the session that received {@code data}. */
  boolean handlePartitionData(ReadCursor cursor, FetchResponseData.PartitionData data) {
    Errors error = Errors.forCode(data.errorCode());
    if (error == Errors.OFFSET_OUT_OF_RANGE && cursor.skipExpiredBatch()) {
      reassignCursor(cursor, "The last record of %s has expired".formatted(cursor.partition));
      return false;
    }
    if (error != Errors.NONE) {
      String subject = "Cannot read %s at offset %d".formatted(cursor.partition, cursor.nextOffset);
      if (error == Errors.UNKNOWN_TOPIC_ID) {
        // A node reports this only after the catalog has confirmed it.
        metadata.requestRefresh();
        throw new ClientException(subject + ": the topic was deleted");
      }
      ClientException exception = TransientException.createForError(error, subject);
      if (!(exception instanceof TransientException)) {
        throw exception;
      }
      metadata.updateLeader(
          cursor.partition, data.currentLeader().leaderId(), data.currentLeader().leaderEpoch());
      reassignCursor(cursor, String.valueOf(exception.getMessage()));
      return false;
    }
    cursor.backoff.recordSuccess();
    if (data.records() instanceof MemoryRecords records && records.sizeInBytes() > 0) {
      cursor.checkContinuity(records, data.logStartOffset());
      deliverRecords(cursor, records);
    }
    return !cursor.isFinished();
  }

  /** Assigns the cursor to its leader in a later task: without a delay if the route changed. */
  void reassignCursor(ReadCursor cursor, String reason) {
    lastFailure = reason;
    if (!isActive()) {
      return;
    }
    if (cursor.partition.getRoute() != null && cursor.partition.hasRouteChanged(cursor.route)) {
      eventLoop.execute(() -> assignCursor(cursor));
    } else {
      metadata.requestRefresh();
      cursor.backoff.scheduleRetry(eventLoop, () -> assignCursor(cursor));
    }
  }

  private void deliverRecords(ReadCursor cursor, MemoryRecords records) {
    cursor.deliverRecords(records, sink);
    lastProgressNanos = System.nanoTime();
    if (cursor.isFinished()) {
      unfinishedCursors.remove(cursor.partition);
      if (unfinishedCursors.isEmpty()) {
        completion.complete(true);
      }
    }
  }

  private void assignCursor(ReadCursor cursor) {
    Partition.Route route = cursor.partition.getRoute();
    if (route == null && !cursor.partition.getTopicId().equals(cursor.topicId)) {
      // A later topic of the name can lack this partition. Only a Fetch confirms the deletion.
      route =
          Objects.requireNonNull(metadata.getPartitions(cursor.partition.getTopic()))
              .getFirst()
              .getRoute();
    }
    cursor.setRoute(route);
    if (route == null) {
      reassignCursor(cursor, "No leader for " + cursor.partition);
    } else {
      sessions
          .computeIfAbsent(
              route.leader(), leader -> new FetchSession(this, eventLoop, connections, leader))
          .addCursor(cursor);
    }
  }

  private void checkProgress() {
    if (isActive() && System.nanoTime() - lastProgressNanos > operationTimeout.toNanos()) {
      ReadCursor cursor = unfinishedCursors.values().iterator().next();
      fail(
          new ClientException(
              "No record for %d ms, with %s at offset %d of %d. %s"
                  .formatted(
                      operationTimeout.toMillis(),
                      cursor.partition,
                      cursor.nextOffset,
                      cursor.endOffset,
                      lastFailure)));
    }
  }
}
