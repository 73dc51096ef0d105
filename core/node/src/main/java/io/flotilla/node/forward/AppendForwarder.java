package io.flotilla.node.forward;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.log.LogService;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.node.append.AppendService;
import io.flotilla.node.append.ForwardedAppendCallback;
import io.flotilla.node.context.NodeContext;
import io.flotilla.node.data.PartitionRouter;
import io.flotilla.schema.Tag;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;

/** Sends single appends to other nodes, and serves theirs. An append travels one hop. */
public final class AppendForwarder {
  /** Longer than the leader waits for a commit. */
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(6);

  /** The heap of an open append apart from its batch. */
  private static final int APPEND_OVERHEAD_BYTES = 256;

  private static final int MAX_REFUSED_RUN_COUNT = 16_384;

  /**
   * {@code sequence} rises within the process that {@code senderId} names. The appends that one
   * client has in flight to a partition share their {@code runId}.
   */
  private record Request(long senderId, long sequence, long runId, int partitionId, byte[] batch) {}

  enum Outcome {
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

  record Response(Outcome outcome, long baseOffset, long startOffset) {}

  private record Position(long senderId, long sequence) {}

  private record Run(long senderId, long runId) {}

  private static final Endpoint<Request, Response> FORWARD =
      Endpoint.create("forward-append", Lane.REPLICATION, Request.class, Response.class);

  private final NodeContext context;
  private final PartitionRouter router;
  private final AppendService appendService;
  private final long senderId;

  /** The latest request of each node. A batch without a producer ID must not be appended twice. */
  private final Map<Integer, Position> positionsByNode = new HashMap<>();

  /** The latest runs with an append that did not fit, which the later ones must not overtake. */
  private final SequencedSet<Run> refusedRuns = new LinkedHashSet<>();

  /** The memory of the appends that other nodes have sent, and that have no outcome yet. */
  private long openBytes;

  private long nextSequence;
  private long nextRunId;

  /** {@code processId} differs between the starts of the node. */
  public AppendForwarder(
      NodeContext context, PartitionRouter router, AppendService appendService, long processId) {
    this.context = context;
    this.router = router;
    this.appendService = appendService;
    senderId = processId;
    context.getMessenger().serve(FORWARD, this::handleRequest);
  }

  /** See {@link LogService#createForwardingAppender}. */
  public LogService.Appender createAppender() {
    return new ForwardingAppender(context, router, appendService, this);
  }

  long allocateRunId() {
    return nextRunId++;
  }

  void forwardAppend(
      int nodeId,
      long runId,
      int partitionId,
      byte[] batch,
      Messenger.Callback<Response> callback) {
    var request = new Request(senderId, nextSequence++, runId, partitionId, batch);
    context.getMessenger().call(nodeId, FORWARD, request, CALL_TIMEOUT_NANOS, callback);
  }

  private void handleRequest(int nodeId, Request request, Consumer<Response> responder) {
    Position latest = positionsByNode.get(nodeId);
    if (latest != null
        && latest.senderId == request.senderId
        && latest.sequence >= request.sequence) {
      return;
    }
    positionsByNode.put(nodeId, new Position(request.senderId, request.sequence));
    if (!tryAdmitRun(new Run(request.senderId, request.runId))) {
      responder.accept(new Response(Outcome.NO_MEMORY, -1, -1));
      return;
    }
    int sizeBytes = request.batch.length + APPEND_OVERHEAD_BYTES;
    openBytes += sizeBytes;
    ForwardedAppendCallback callback =
        (error, baseOffset, startOffset, _) -> {
          openBytes -= sizeBytes;
          Outcome outcome =
              switch (error) {
                case NONE -> Outcome.STORED;
                case NOT_LEADER -> Outcome.NOT_LEADER;
                case OUTCOME_UNKNOWN -> Outcome.UNKNOWN;
                default -> Outcome.REFUSED;
              };
          responder.accept(new Response(outcome, baseOffset, startOffset));
        };
    appendService.append(request.partitionId, request.batch, callback);
  }

  /** The budget has the size of the log tail's, which follows the heap. */
  private boolean tryAdmitRun(Run run) {
    if (openBytes < context.getTuning().logTailBytes() && !refusedRuns.contains(run)) {
      return true;
    }
    refusedRuns.addLast(run);
    if (refusedRuns.size() > MAX_REFUSED_RUN_COUNT) {
      refusedRuns.removeFirst();
    }
    return false;
  }
}
