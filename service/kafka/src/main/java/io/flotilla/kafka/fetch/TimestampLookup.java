package io.flotilla.kafka.fetch;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.PartitionService;
import io.flotilla.common.runtime.SharedBudget;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.batch.TimestampSearch;
import io.flotilla.kafka.network.SharedBudgets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Answers the timestamp queries of a ListOffsets request. Each reads a batch of up to 1 MiB, so
 * each reserves that much first, and the batches are decompressed outside the event loop.
 */
public final class TimestampLookup {
  private static final int MAX_CONCURRENT_QUERIES = 8;

  /** A scan holds the batches that it has read, and a copy of one of them. */
  private static final int QUERY_BYTES = 2 << 20;

  /** Receives the outcome. {@code match} is null if no record matches, or after an error. */
  interface ResultConsumer {
    void acceptResult(LogError error, TimestampSearch.@Nullable Match match);
  }

  /** {@code timestamp} is at least 0, or {@link LogService#MAX_TIMESTAMP}. */
  record Query(
      int partitionId,
      int currentLeaderEpoch,
      long startOffset,
      long timestamp,
      ResultConsumer consumer) {}

  private record Outcome(
      LogError error, CompletableFuture<Optional<TimestampSearch.Match>> search) {}

  private final Backend backend;
  private final Executor searchExecutor;
  private final LogService.TimestampParser parser;

  public TimestampLookup(
      Backend backend, Executor searchExecutor, LogService.TimestampParser parser) {
    this.parser = parser;
    this.backend = backend;
    this.searchExecutor = searchExecutor;
  }

  /** Passes each query its result, and then runs {@code onComplete}, all on the event loop. */
  void answerQueries(Request request, List<Query> queries, Runnable onComplete) {
    if (queries.isEmpty()) {
      onComplete.run();
      return;
    }
    var pendingCount = new AtomicInteger(queries.size());
    Runnable onAnswer =
        () -> {
          if (pendingCount.decrementAndGet() == 0) {
            onComplete.run();
          }
        };
    SharedBudgets budgets = request.getConnection().getSharedBudgets();
    request.<Map<SharedBudget, List<Query>>>callNode(
        callback -> callback.accept(groupByBudget(queries, budgets)),
        queriesByBudget ->
            queriesByBudget.forEach(
                (budget, part) -> startQueries(request, budget, part, onAnswer)));
  }

  /** Called on the node thread. */
  private Map<SharedBudget, List<Query>> groupByBudget(List<Query> queries, SharedBudgets budgets) {
    return queries.stream()
        .collect(
            Collectors.groupingBy(
                query ->
                    backend.logService().hasLocalHistory(query.partitionId())
                        ? budgets.timestampBatches()
                        : budgets.remoteTimestampBatches()));
  }

  private void startQueries(
      Request request, SharedBudget budget, List<Query> queries, Runnable onAnswer) {
    Iterator<Query> remaining = queries.iterator();
    // Half the budget at most, because the queries can be waiting for an unreachable peer.
    int reservationCount =
        Math.clamp(budget.getCapacityBytes() / 2 / QUERY_BYTES, 1, MAX_CONCURRENT_QUERIES);
    for (int i = 0; i < Math.min(reservationCount, queries.size()); i++) {
      reserveNextQuery(request, budget, remaining, onAnswer);
    }
  }

  private void reserveNextQuery(
      Request request, SharedBudget budget, Iterator<Query> remaining, Runnable onAnswer) {
    request
        .client()
        .memory
        .reserveBytes(
            budget,
            QUERY_BYTES,
            reservation -> startNextQuery(request, budget, remaining, reservation, onAnswer));
  }

  /**
   * The request keeps {@code reservation} for its further queries. If requests took turns, all
   * would end at about the same time, and under overload after their clients' timeouts.
   */
  private void startNextQuery(
      Request request,
      SharedBudget budget,
      Iterator<Query> remaining,
      SharedBudget.Reservation reservation,
      Runnable onAnswer) {
    if (!remaining.hasNext()) {
      reservation.release();
      return;
    }
    runQuery(
        request,
        remaining.next(),
        error -> {
          onAnswer.run();
          if (error == LogError.UNAVAILABLE && remaining.hasNext()) {
            // Each further query can wait for the same unreachable peer.
            reservation.release();
            reserveNextQuery(request, budget, remaining, onAnswer);
          } else {
            startNextQuery(request, budget, remaining, reservation, onAnswer);
          }
        });
  }

  private void runQuery(Request request, Query query, Consumer<LogError> onAnswer) {
    int leaderEpoch = Math.max(LogService.ANY_LEADER_EPOCH, query.currentLeaderEpoch());
    Supplier<PartitionService> service = request.selectReadService();
    request.<Outcome>callNode(
        callback ->
            service
                .get()
                .findBatch(
                    query.partitionId(),
                    leaderEpoch,
                    query.timestamp(),
                    parser,
                    found -> startSearch(found, query, callback)),
        outcome -> {
          // A failed search throws in join(), which closes the connection and is logged.
          query.consumer().acceptResult(outcome.error(), outcome.search().join().orElse(null));
          onAnswer.accept(outcome.error());
        });
  }

  /** Called on the node thread, which also runs {@code callback}. */
  private void startSearch(LogService.FoundBatch found, Query query, Consumer<Outcome> callback) {
    CompletableFuture<Optional<TimestampSearch.Match>> search =
        CompletableFuture.completedFuture(found.batch())
            .thenApplyAsync(
                batch -> searchBatch(batch, query.startOffset(), query.timestamp()),
                searchExecutor);
    var outcome = new Outcome(found.error(), search);
    var _ = search.whenCompleteAsync((_, _) -> callback.accept(outcome), backend.nodeThread());
  }

  private Optional<TimestampSearch.Match> searchBatch(
      byte[] batch, long startOffset, long timestamp) {
    if (batch.length == 0) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          TimestampSearch.findRecord(
              batch,
              startOffset,
              timestamp == LogService.MAX_TIMESTAMP
                  ? parser.computeMaxTimestamp(batch, startOffset)
                  : timestamp));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
