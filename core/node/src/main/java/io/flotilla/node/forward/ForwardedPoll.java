package io.flotilla.node.forward;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.PollMemory;
import io.flotilla.common.log.RedirectPolicy;
import io.flotilla.common.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One poll of a {@link ForwardingReader}. It first asks every leader without waiting. If that finds
 * too few records, it waits at all of them, and ends with the first sufficient response.
 *
 * <p>A partition that its presumed leader does not serve is requested again. A response with
 * records omits it meanwhile, and an empty one waits for it.
 *
 * <p>The size of a response is known only at its arrival. Records that get no memory then are
 * dropped, and a successor of this poll requests them again once that memory is reserved.
 */
final class ForwardedPoll {
  private static final long BACKOFF_NANOS = MILLISECONDS.toNanos(20);

  /** How often the routes of a pending request are compared with its target. */
  private static final long ROUTE_CHECK_NANOS = MILLISECONDS.toNanos(250);

  /** How long the records of some leaders wait for the responses of the others. */
  private static final long SLOW_LEADER_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private static final class NodeRequest {
    final int nodeId;
    final List<ReadProtocol.Position> positions = new ArrayList<>();
    Runnable cancellation = () -> {};

    NodeRequest(int nodeId) {
      this.nodeId = nodeId;
    }
  }

  private final ForwardingContext context;
  private final PollClient client;
  private final RedirectPolicy policy;
  private final PollResults results;
  private final PollMemory memory;
  private final Runnable repetition;
  private final long startNanos;
  private final long maxWaitNanos;
  private final Consumer<List<LogReader.PartitionData>> callback;
  private final Set<Integer> redirectedPartitionIds = new HashSet<>();
  private final Set<NodeRequest> pendingRequests = new LinkedHashSet<>();

  /** The positions that are in no pending request, and are requested again at the next check. */
  private final List<ReadProtocol.Position> retryPositions = new ArrayList<>();

  private Scheduler.@Nullable Timer timer;

  /** Whether every partition has been answered once, so that requests wait for records. */
  private boolean waiting;

  /** Whether records were dropped for the wait, so that a successor must read them again. */
  private boolean hasDroppedRecords;

  /**
   * Either {@code callback} runs, or {@code repetition}, which starts a successor without a wait.
   */
  ForwardedPoll(
      ForwardingContext context,
      PollClient client,
      RedirectPolicy policy,
      PollResults results,
      long maxWaitNanos,
      PollMemory memory,
      Runnable repetition,
      Consumer<List<LogReader.PartitionData>> callback) {
    this.context = context;
    this.client = client;
    this.policy = policy;
    this.results = results;
    this.maxWaitNanos = maxWaitNanos;
    this.memory = memory;
    this.repetition = repetition;
    this.callback = callback;
    startNanos = context.getNanoTime();
  }

  void start() {
    results.positions.stream()
        .map(ReadProtocol.Position::partitionId)
        .filter(policy::shouldRedirect)
        .forEach(redirectedPartitionIds::add);
    sendRequests(results.positions);
    advancePoll();
  }

  void cancelPoll() {
    stopRequests();
    memory.releaseBytes();
  }

  private void stopRequests() {
    cancelTimer();
    // A cancelled call refers to this poll until its response or timeout.
    results.removeBatches();
    pendingRequests.forEach(request -> request.cancellation.run());
    pendingRequests.clear();
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private long getElapsedNanos() {
    return context.getNanoTime() - startNanos;
  }

  private int findTargetNodeId(ReadProtocol.Position position) {
    return redirectedPartitionIds.contains(position.partitionId())
        ? context.getNodeId()
        : context.findTargetNodeId(position.partitionId());
  }

  private void sendRequests(List<ReadProtocol.Position> positions) {
    Map<Integer, NodeRequest> requestsByNode = new LinkedHashMap<>();
    for (ReadProtocol.Position position : positions) {
      requestsByNode
          .computeIfAbsent(findTargetNodeId(position), NodeRequest::new)
          .positions
          .add(position);
    }
    pendingRequests.addAll(requestsByNode.values());
    for (NodeRequest request : requestsByNode.values()) {
      request.cancellation =
          client.startPoll(
              request.nodeId,
              request.positions,
              Math.ceilDiv(results.minBytes, pendingRequests.size()),
              results.getShareBytes(pendingRequests.size()),
              waiting ? Math.max(0, maxWaitNanos - getElapsedNanos()) : 0,
              partitions -> handleResponse(request, partitions));
    }
  }

  private void handleResponse(NodeRequest request, List<LogReader.PartitionData> partitions) {
    if (!pendingRequests.remove(request)) {
      return;
    }
    List<LogReader.PartitionData> answers =
        partitions.stream()
            .filter(
                data ->
                    data.error() != LogError.NOT_LEADER
                        || redirectedPartitionIds.contains(data.partitionId()))
            .toList();
    results.addPartitions(answers);
    if (hasDroppedRecords) {
      results.removeBatches();
    } else if (!memory.tryReserveBytes(results.getBatchBytes())) {
      stopRequests();
      memory.awaitBytes(results.getMaxBatchBytes(), repetition);
      return;
    }
    if (waiting && answers.size() == request.positions.size()) {
      finishPoll();
      return;
    }
    request.positions.stream()
        .filter(position -> waiting || !results.isAnswered(position))
        .forEach(retryPositions::add);
    advancePoll();
  }

  private void advancePoll() {
    long elapsedNanos = getElapsedNanos();
    if (results.isComplete()) {
      if (results.isSufficient() || elapsedNanos >= maxWaitNanos) {
        finishPoll();
        return;
      }
      if (memory.isReserved()) {
        // Fewer than the minimum. They must not occupy the budget for the whole wait.
        results.removeBatches();
        memory.releaseBytes();
        hasDroppedRecords = true;
      }
      if (!waiting) {
        waiting = true;
        sendRequests(results.positions);
      }
    } else if (elapsedNanos >= ForwardingContext.TIMEOUT_NANOS
        || (results.hasRecords()
            && (pendingRequests.isEmpty() || elapsedNanos >= SLOW_LEADER_TIMEOUT_NANOS))) {
      failUnansweredPartitions();
      finishPoll();
      return;
    }
    long delayNanos = retryPositions.isEmpty() ? ROUTE_CHECK_NANOS : BACKOFF_NANOS;
    cancelTimer();
    timer =
        context
            .scheduler()
            .schedule(
                waiting ? Math.min(delayNanos, maxWaitNanos - elapsedNanos) : delayNanos,
                this::repeatRequests);
  }

  private void repeatRequests() {
    for (NodeRequest request : List.copyOf(pendingRequests)) {
      if (request.positions.stream()
          .anyMatch(position -> findTargetNodeId(position) != request.nodeId)) {
        pendingRequests.remove(request);
        request.cancellation.run();
        retryPositions.addAll(request.positions);
      }
    }
    sendRequests(retryPositions);
    retryPositions.clear();
    advancePoll();
  }

  /** Beside records, only the partitions of silent leaders fail, which another node may reach. */
  private void failUnansweredPartitions() {
    Stream<ReadProtocol.Position> positions =
        results.hasRecords()
            ? pendingRequests.stream()
                .filter(request -> context.isSilent(request.nodeId))
                .flatMap(request -> request.positions.stream())
            : results.positions.stream().filter(position -> !results.isAnswered(position));
    List<LogReader.PartitionData> failures =
        positions
            .map(
                position ->
                    position.createFailure(
                        LogError.NOT_LEADER,
                        context.router().findRemoteRoute(position.partitionId())))
            .toList();
    failures.forEach(failure -> context.reportSilentLeader(policy, failure.partitionId()));
    results.addPartitions(failures);
  }

  private void finishPoll() {
    List<LogReader.PartitionData> partitions = results.listPartitions();
    stopRequests();
    if (hasDroppedRecords) {
      repetition.run();
    } else {
      callback.accept(partitions);
    }
  }
}
