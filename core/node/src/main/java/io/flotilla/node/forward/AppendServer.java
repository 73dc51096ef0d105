package io.flotilla.node.forward;

import static java.util.Objects.requireNonNullElse;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.ProducerTraits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Serves the {@link AppendLink} of each other node. It executes each sequence at most once. */
final class AppendServer {
  static final long SESSION_TIMEOUT_NANOS = 3 * ForwardingContext.TIMEOUT_NANOS;

  private final ForwardingContext context;
  private final ServerResources resources;
  private final Map<Long, Session> sessionsById = new HashMap<>();

  private AppendServer(ForwardingContext context, ServerResources resources) {
    this.context = context;
    this.resources = resources;
  }

  static void start(ForwardingContext context, ServerResources resources) {
    var server = new AppendServer(context, resources);
    context
        .messenger()
        .serve(
            AppendProtocol.OPEN_SESSION,
            (nodeId, previous, responder) ->
                responder.accept(server.openSession(nodeId, previous)));
    context
        .messenger()
        .serve(
            AppendProtocol.APPENDS, (nodeId, message, _) -> server.handleAppends(nodeId, message));
  }

  private AppendProtocol.Session openSession(int nodeId, AppendProtocol.Session previous) {
    sessionsById.remove(previous.sessionId());
    var session = new Session(nodeId, context.random().nextLong());
    sessionsById.put(session.sessionId, session);
    session.checkExpiry();
    return new AppendProtocol.Session(session.sessionId);
  }

  private void handleAppends(int nodeId, AppendProtocol.Appends message) {
    Session session = sessionsById.get(message.sessionId());
    if (session == null || session.isExpired()) {
      context
          .messenger()
          .send(
              nodeId,
              AppendProtocol.RESULTS,
              new AppendProtocol.Results(message.sessionId(), /* sessionOpen= */ false, List.of()));
    } else {
      session.handleAppends(message);
    }
  }

  private static final class Entry {
    /** Null if the append was refused before it arrived. */
    @Nullable AppendAttempt attempt;

    AppendProtocol.@Nullable Result result;
  }

  private final class Session {
    private final int nodeId;
    private final long sessionId;

    /** A restarted sender opens a new session. A running one confirms later removals itself. */
    private final long removalVersion = context.retiredSenders().getRemovalVersion();

    /** By sequence, from {@link #firstOpenSequence} on. */
    private final TreeMap<Long, Entry> entries = new TreeMap<>();

    private final List<AppendProtocol.Result> unsentResults = new ArrayList<>();
    private long firstOpenSequence;
    private long requestNanos = context.getNanoTime();
    private boolean flushScheduled;

    Session(int nodeId, long sessionId) {
      this.nodeId = nodeId;
      this.sessionId = sessionId;
    }

    boolean isExpired() {
      return context.getNanoTime() - requestNanos >= SESSION_TIMEOUT_NANOS;
    }

    void checkExpiry() {
      if (isExpired()) {
        sessionsById.remove(sessionId);
      } else {
        context.scheduler().schedule(SESSION_TIMEOUT_NANOS, this::checkExpiry);
      }
    }

    void handleAppends(AppendProtocol.Appends message) {
      requestNanos = context.getNanoTime();
      firstOpenSequence = Math.max(firstOpenSequence, message.firstOpenSequence());
      entries.headMap(firstOpenSequence).clear();
      message.appends().forEach(this::executeAppend);
      for (long sequence : message.overdueSequences()) {
        Entry missing = tryAddEntry(sequence);
        if (missing != null) {
          missing.result = new AppendProtocol.Result(sequence, LogError.NOT_LEADER, -1, -1, null);
        }
        Entry entry = entries.get(sequence);
        if (entry != null && entry.result != null) {
          unsentResults.add(entry.result);
        }
      }
      if (message.appends().isEmpty()) {
        scheduleFlush();
      }
    }

    /** Returns null if {@code sequence} has been used. */
    private @Nullable Entry tryAddEntry(long sequence) {
      var entry = new Entry();
      return sequence >= firstOpenSequence && entries.putIfAbsent(sequence, entry) == null
          ? entry
          : null;
    }

    private void executeAppend(AppendProtocol.Append append) {
      long sequence = append.sequence();
      Entry entry = tryAddEntry(sequence);
      if (entry == null) {
        return;
      }
      int partitionId = append.partitionId();
      boolean requestsPermit = append.requestsPermit();
      LogService.AppendCallback callback =
          (error, baseOffset, startOffset, route) -> {
            entry.result =
                new AppendProtocol.Result(
                    sequence,
                    error,
                    baseOffset,
                    startOffset,
                    error == LogError.NONE && requestsPermit
                        ? resources.tryGrantPermit(partitionId)
                        : route);
            unsentResults.add(entry.result);
            scheduleFlush();
          };
      if (context
          .retiredSenders()
          .hasOutdatedUsers(nodeId, append.authorizingTopologyVersion(), removalVersion)) {
        // The sender repeats an append after NOT_LEADER, but only the client's retry is authorized
        // again.
        callback.completeAppend(LogError.UNAVAILABLE, -1, -1, null);
        return;
      }
      Entry previous = entries.get(append.predecessorSequence());
      AppendAttempt predecessor = previous == null ? null : previous.attempt;
      if (predecessor == null && append.predecessorSequence() != AppendProtocol.NO_SEQUENCE) {
        callback.completeAppend(LogError.NOT_LEADER, -1, -1, null);
      } else {
        entry.attempt =
            resources.submitAppend(
                append.partitionId(),
                append.batch(),
                predecessor,
                append.origin(),
                append.timeoutNanos(),
                requireNonNullElse(append.traits(), ProducerTraits.NONE),
                callback);
      }
    }

    private void scheduleFlush() {
      if (!flushScheduled) {
        flushScheduled = true;
        context.scheduler().execute(this::flushResults);
      }
    }

    private void flushResults() {
      flushScheduled = false;
      context
          .messenger()
          .send(
              nodeId,
              AppendProtocol.RESULTS,
              new AppendProtocol.Results(sessionId, /* sessionOpen= */ true, unsentResults));
      unsentResults.clear();
    }
  }
}
