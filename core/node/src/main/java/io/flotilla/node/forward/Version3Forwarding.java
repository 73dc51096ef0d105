package io.flotilla.node.forward;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.ProducerTraits;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.Lane;
import io.flotilla.schema.Tag;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/** The protocol of release 0.3, with one call per append. Used until an upgrade is finished. */
final class Version3Forwarding {
  /** Longer than the leader waits for a commit. */
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(6);

  private static final int MAX_RUN_COUNT = 16_384;

  /**
   * {@code sequence} rises within the process that {@code senderId} names. The appends that one
   * client has in flight to a partition share their {@code runId}.
   */
  private record Request(long senderId, long sequence, long runId, int partitionId, byte[] batch) {}

  private enum Outcome {
    @Tag(0x3c1f52a7)
    STORED,
    @Tag(0x9e04b6d1)
    NOT_LEADER,
    /** Not stored, for another reason. */
    @Tag(0x57d8e03b)
    REFUSED,
    @Tag(0xc2a97f48)
    UNKNOWN,
    /** Not stored, and neither are the later appends of its run. */
    @Tag(0x6b52c1e9)
    NO_MEMORY
  }

  private record Response(Outcome outcome, long baseOffset, long startOffset) {}

  private record Position(long senderId, long sequence) {}

  private record Run(long senderId, long runId) {}

  private static final Endpoint<Request, Response> FORWARD =
      Endpoint.create("forward-append", Lane.REPLICATION, Request.class, Response.class);

  private final ForwardingContext context;
  private final ServerResources resources;
  private final long senderId;

  /** The latest request of each node. A batch without a producer ID must not be appended twice. */
  private final Map<Integer, Position> positionsByNode = new HashMap<>();

  private final SequencedMap<Run, AppendAttempt> latestAttemptsByRun = new LinkedHashMap<>();
  private long nextSequence;

  Version3Forwarding(ForwardingContext context, ServerResources resources, long processId) {
    this.context = context;
    this.resources = resources;
    senderId = processId;
    context.messenger().serve(FORWARD, this::handleRequest);
  }

  void sendAttempt(int nodeId, AppendAttempt attempt) {
    long sequence = nextSequence++;
    AppendAttempt predecessor = attempt.findUnstoredPredecessor();
    // Negative, so that it matches no sequence of an AppendLink after the upgrade.
    long runId =
        predecessor == null ? AppendProtocol.UNSENT_SEQUENCE - sequence : predecessor.sequence;
    attempt.sequence = runId;
    var request = new Request(senderId, sequence, runId, attempt.partitionId, attempt.getBatch());
    context
        .messenger()
        .call(
            nodeId,
            FORWARD,
            request,
            CALL_TIMEOUT_NANOS,
            response -> {
              if (response == null) {
                attempt.failAttempt(LogError.OUTCOME_UNKNOWN);
                return;
              }
              LogError error =
                  switch (response.outcome()) {
                    case STORED -> LogError.NONE;
                    case NOT_LEADER, NO_MEMORY -> LogError.NOT_LEADER;
                    case REFUSED -> LogError.UNAVAILABLE;
                    case UNKNOWN -> LogError.OUTCOME_UNKNOWN;
                  };
              attempt.completeAppend(error, response.baseOffset(), response.startOffset(), null);
            });
  }

  private void handleRequest(int nodeId, Request request, Consumer<Response> responder) {
    Position latest = positionsByNode.get(nodeId);
    if (latest != null
        && latest.senderId == request.senderId
        && latest.sequence >= request.sequence) {
      return;
    }
    positionsByNode.put(nodeId, new Position(request.senderId, request.sequence));
    Outcome refusal = resources.canAdmitAppend() ? Outcome.NOT_LEADER : Outcome.NO_MEMORY;
    LogService.AppendCallback callback =
        (error, baseOffset, startOffset, _) -> {
          Outcome outcome =
              switch (error) {
                case NONE -> Outcome.STORED;
                case NOT_LEADER -> refusal;
                case OUTCOME_UNKNOWN -> Outcome.UNKNOWN;
                default -> Outcome.REFUSED;
              };
          responder.accept(new Response(outcome, baseOffset, startOffset));
        };
    var run = new Run(request.senderId, request.runId);
    latestAttemptsByRun.putLast(
        run,
        resources.submitAppend(
            request.partitionId,
            request.batch,
            latestAttemptsByRun.get(run),
            /* origin= */ null,
            /* timeoutNanos= */ Long.MAX_VALUE,
            ProducerTraits.NONE,
            callback));
    if (latestAttemptsByRun.size() > MAX_RUN_COUNT) {
      latestAttemptsByRun.pollFirstEntry();
    }
  }
}
