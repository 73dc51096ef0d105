package io.flotilla.node.forward;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.log.LogError;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Sends the appends of all local connections to one node. Those of one burst share a frame. */
final class AppendLink {
  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** After this silence, no further batch is sent, so that its outcome stays known. */
  private static final long SUSPICION_NANOS = MILLISECONDS.toNanos(700);

  private final ForwardingContext context;
  private final int nodeId;

  /** Bounded by the client protocol's limit on open requests. */
  private final ArrayDeque<AppendAttempt> unsentAttempts = new ArrayDeque<>();

  /** By sequence, in ascending order. */
  private final Long2ObjectLinkedOpenHashMap<AppendAttempt> openAttempts =
      new Long2ObjectLinkedOpenHashMap<>();

  private long sessionId;
  private boolean sessionOpen;
  private boolean opening;
  private boolean flushScheduled;
  private boolean probeScheduled;
  private long nextSequence;
  private long openBytes;
  private long responseNanos;

  /** The time of the first frame since the latest response, if {@link #responseAwaited}. */
  private long requestNanos;

  private boolean responseAwaited;

  AppendLink(ForwardingContext context, int nodeId) {
    this.context = context;
    this.nodeId = nodeId;
  }

  void addAttempt(AppendAttempt attempt) {
    unsentAttempts.add(attempt);
    scheduleFlush();
  }

  void handleResults(AppendProtocol.Results message) {
    if (!sessionOpen || sessionId != message.sessionId()) {
      return;
    }
    if (!message.sessionOpen()) {
      closeSession();
      return;
    }
    recordResponse();
    for (AppendProtocol.Result result : message.results()) {
      AppendAttempt attempt = openAttempts.remove(result.sequence());
      if (attempt != null) {
        openBytes -= attempt.sizeBytes;
        attempt.completeAppend(
            result.error(), result.baseOffset(), result.startOffset(), result.route());
      }
    }
    scheduleFlush();
  }

  /** Leaves the outcomes of the sent attempts unknown. */
  void closeSession() {
    sessionOpen = false;
    abandonAttempts(_ -> true);
  }

  private void abandonAttempts(Predicate<AppendAttempt> condition) {
    for (AppendAttempt attempt : openAttempts.values().stream().filter(condition).toList()) {
      openAttempts.remove(attempt.sequence);
      openBytes -= attempt.sizeBytes;
      attempt.failAttempt(LogError.OUTCOME_UNKNOWN);
    }
    refuseUnsentAttempts();
  }

  private void refuseUnsentAttempts() {
    for (int count = unsentAttempts.size(); count > 0; count--) {
      unsentAttempts.remove().failAttempt(LogError.NOT_LEADER);
    }
  }

  private void recordResponse() {
    responseNanos = context.getNanoTime();
    responseAwaited = false;
  }

  private long getSilenceNanos() {
    return responseAwaited ? context.getNanoTime() - requestNanos : 0;
  }

  private void scheduleFlush() {
    if (!flushScheduled && !unsentAttempts.isEmpty()) {
      flushScheduled = true;
      context.scheduler().execute(this::flushAttempts);
    }
  }

  private void flushAttempts() {
    flushScheduled = false;
    boolean suspected = getSilenceNanos() >= SUSPICION_NANOS;
    if (openAttempts.isEmpty()
        && (suspected
            || context.getNanoTime() - responseNanos >= AppendServer.SESSION_TIMEOUT_NANOS / 3)) {
      sessionOpen = false;
    }
    if (!sessionOpen) {
      openSession();
    } else if (suspected) {
      refuseUnsentAttempts();
    } else {
      while (!unsentAttempts.isEmpty() && openBytes < context.tuning().maxUncommittedBytes()) {
        sendFrame(takeAppends(), List.of());
      }
    }
  }

  private void openSession() {
    if (opening) {
      return;
    }
    opening = true;
    context
        .messenger()
        .call(
            nodeId,
            AppendProtocol.OPEN_SESSION,
            new AppendProtocol.Session(sessionId),
            SUSPICION_NANOS,
            response -> {
              opening = false;
              sessionOpen = response != null;
              if (response == null) {
                refuseUnsentAttempts();
              } else {
                sessionId = response.sessionId();
                recordResponse();
                scheduleFlush();
              }
            });
  }

  private List<AppendProtocol.Append> takeAppends() {
    List<AppendProtocol.Append> appends = new ArrayList<>();
    long limitBytes = openBytes + context.tuning().maxEntryBytes();
    while (!unsentAttempts.isEmpty() && openBytes < limitBytes) {
      AppendAttempt attempt = unsentAttempts.remove();
      AppendAttempt predecessor = attempt.findUnstoredPredecessor();
      attempt.sequence = nextSequence++;
      openAttempts.put(attempt.sequence, attempt);
      openBytes += attempt.sizeBytes;
      appends.add(
          new AppendProtocol.Append(
              attempt.sequence,
              predecessor == null ? AppendProtocol.NO_SEQUENCE : predecessor.sequence,
              attempt.partitionId,
              attempt.getTimeoutNanos(),
              attempt.origin,
              attempt.purpose == AppendAttempt.Purpose.PERMIT_REQUEST,
              attempt.getBatch(),
              context.getAuthorizingTopologyVersion(attempt),
              context.findProducerTraits(attempt)));
    }
    return appends;
  }

  private void sendFrame(List<AppendProtocol.Append> appends, List<Long> overdueSequences) {
    if (!responseAwaited) {
      responseAwaited = true;
      requestNanos = context.getNanoTime();
    }
    context
        .messenger()
        .send(
            nodeId,
            AppendProtocol.APPENDS,
            new AppendProtocol.Appends(
                sessionId, openAttempts.firstLongKey(), appends, overdueSequences));
    if (!probeScheduled) {
      probeScheduled = true;
      long endSequence = nextSequence;
      context.scheduler().schedule(PROBE_INTERVAL_NANOS, () -> probeAttempts(endSequence));
    }
  }

  /** Returns whether {@code attempt} followed a failover, and there has been a further one. */
  private boolean isSuperseded(AppendAttempt attempt) {
    return attempt.idempotent
        && attempt.purpose == AppendAttempt.Purpose.FAILOVER
        && context.findTargetNodeId(attempt.partitionId) != nodeId;
  }

  /** Asks for the results of the open attempts below {@code endSequence}. */
  private void probeAttempts(long endSequence) {
    probeScheduled = false;
    if (getSilenceNanos() >= ForwardingContext.TIMEOUT_NANOS) {
      closeSession();
    } else if (getSilenceNanos() >= SUSPICION_NANOS) {
      // The new leader can tell whether a batch with sequences is stored.
      abandonAttempts(
          attempt ->
              attempt.idempotent
                  && (attempt.isMigrating()
                      || context.findTargetNodeId(attempt.partitionId) != nodeId));
    } else if (getSilenceNanos() >= PROBE_INTERVAL_NANOS
        && openAttempts.values().stream().anyMatch(this::isSuperseded)) {
      abandonAttempts(this::isSuperseded);
    }
    if (!openAttempts.isEmpty()) {
      sendFrame(
          List.of(),
          openAttempts
              .keySet()
              .longStream()
              .filter(sequence -> sequence < endSequence)
              .boxed()
              .toList());
    }
  }
}
