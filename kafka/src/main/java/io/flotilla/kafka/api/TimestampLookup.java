package io.flotilla.kafka.api;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.kafka.batch.BatchValidator;
import io.flotilla.kafka.batch.InvalidBatchException;
import io.flotilla.kafka.batch.TimestampSearch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Answers the timestamp queries of a ListOffsets request. Each reads a batch of up to 1 MiB, so
 * they run a few at a time, and the batches are decompressed outside the event loop.
 */
final class TimestampLookup {
  private static final int MAX_CONCURRENT_QUERIES = 8;
  private static final ThreadLocal<BatchValidator> VALIDATORS =
      ThreadLocal.withInitial(BatchValidator::new);

  /** Receives the outcome. {@code match} is null if no record matches, or after an error. */
  interface ResultConsumer {
    void acceptResult(LogError error, TimestampSearch.@Nullable Match match);
  }

  /** {@code timestamp} is at least 0, or {@link LogService#MAX_TIMESTAMP}. */
  record Query(int partitionId, int currentLeaderEpoch, long timestamp, ResultConsumer consumer) {}

  private final Backend backend;
  private final Executor searchExecutor;

  TimestampLookup(Backend backend, Executor searchExecutor) {
    this.backend = backend;
    this.searchExecutor = searchExecutor;
  }

  /** Passes each query its result, and then runs {@code onComplete}, all on the event loop. */
  void answerQueries(Request request, List<Query> queries, Runnable onComplete) {
    if (queries.isEmpty()) {
      onComplete.run();
      return;
    }
    Iterator<Query> remaining = queries.iterator();
    var pendingCount = new AtomicInteger(queries.size());
    for (int i = 0; i < MAX_CONCURRENT_QUERIES; i++) {
      startNextQuery(
          request,
          remaining,
          () -> {
            if (pendingCount.decrementAndGet() == 0) {
              onComplete.run();
            }
          });
    }
  }

  private void startNextQuery(Request request, Iterator<Query> remaining, Runnable onAnswer) {
    if (!remaining.hasNext()) {
      return;
    }
    Query query = remaining.next();
    int leaderEpoch = Math.max(LogService.ANY_LEADER_EPOCH, query.currentLeaderEpoch());
    request.<LogService.FoundBatch>callNode(
        callback ->
            backend
                .logService()
                .findBatch(
                    query.partitionId(),
                    leaderEpoch,
                    query.timestamp(),
                    TimestampLookup::computeMaxTimestamp,
                    callback),
        found -> {
          var search =
              CompletableFuture.supplyAsync(
                  () -> searchBatch(found.batch(), query.timestamp()), searchExecutor);
          // A failed search throws in join(), which closes the connection and is logged.
          Runnable finishQuery =
              () -> {
                query.consumer().acceptResult(found.error(), search.join().orElse(null));
                onAnswer.run();
                startNextQuery(request, remaining, onAnswer);
              };
          var _ =
              search.whenComplete(
                  (_, _) ->
                      request
                          .getConnection()
                          .submitFromOtherThread(() -> request.runIfOpen(finishQuery)));
        });
  }

  private static Optional<TimestampSearch.Match> searchBatch(byte[] batch, long timestamp) {
    if (batch.length == 0) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          TimestampSearch.findRecord(
              batch,
              timestamp == LogService.MAX_TIMESTAMP ? computeMaxTimestamp(batch) : timestamp));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long computeMaxTimestamp(byte[] batch) throws IOException {
    try {
      return VALIDATORS.get().computeMaxTimestamp(batch);
    } catch (InvalidBatchException e) {
      throw new IOException(e);
    }
  }
}
