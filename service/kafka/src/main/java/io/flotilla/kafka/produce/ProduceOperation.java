package io.flotilla.kafka.produce;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.ClientSession;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.network.ConnectionGroup;
import io.flotilla.kafka.network.PipelinedResponse;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;

/**
 * One Produce request from parsing to its response. It passes from the event loop to the node
 * thread and back, and only one thread uses it at a time.
 */
final class ProduceOperation extends PipelinedResponse {
  private static final int MAX_LIBRDKAFKA_VERSION = 10;

  final ClientSession client;
  final short version;
  final int correlationId;
  final List<PartitionAppend> appends = new ArrayList<>(1);
  short acks;
  int timeoutMillis;
  boolean transactional;

  /**
   * Whether the client can be kafkajs, whose retry skips each node that has answered for other
   * partitions of the same call. A redirect to such a node loses the records.
   */
  private boolean forwarding;

  private final long arrivalNanos = System.nanoTime();
  private final Backend backend;
  private final ProduceValidator validator;
  private final ProduceState state;
  private int pendingAppendCount;

  ProduceOperation(
      Request request, Backend backend, ProduceValidator validator, ProduceState state) {
    this(request.client(), request.version(), request.correlationId(), backend, validator, state);
  }

  private ProduceOperation(
      ClientSession client,
      short version,
      int correlationId,
      Backend backend,
      ProduceValidator validator,
      ProduceState state) {
    this.client = client;
    this.version = version;
    this.correlationId = correlationId;
    this.backend = backend;
    this.validator = validator;
    this.state = state;
  }

  /** Called once the appends of {@code request} are parsed, and before their validation. */
  void detectKafkajs(Request request) {
    forwarding =
        client.profile.canBeKafkajsProducer(request) && !KafkajsErrors.isFromOtherClient(appends);
    if (forwarding) {
      state.kafkajsErrors.recordRequest(appends);
      // A disconnection can lose records too, so a stopping node must store what has been sent.
      ConnectionGroup.requireDrain(client.connection);
    }
  }

  /** Submits the appends that have no error. Called on the node thread. */
  void submitAppends() {
    // Callbacks can run inside append(), so the loop itself counts as pending.
    pendingAppendCount = 1;
    LogService.Appender appender = selectAppender();
    for (int i = 0; i < appends.size(); i++) {
      PartitionAppend append = appends.get(i);
      if (!append.hasError()) {
        pendingAppendCount++;
        append.submitTo(appender);
      }
    }
    finishAppend();
  }

  private LogService.Appender selectAppender() {
    if (!forwarding) {
      return backend.logService()::append;
    }
    if (state.forwardingAppender == null) {
      state.forwardingAppender = backend.logService().createForwardingAppender();
    }
    state.kafkajsErrors.forwardingEnabled = state.forwardingAppender.canForward();
    return state.forwardingAppender;
  }

  /** Called on the node thread. */
  void finishAppend() {
    if (--pendingAppendCount == 0) {
      client.connection.submitFromNodeThread(this::completeResponse);
    }
  }

  /** Called on the node thread, which also runs {@code callback}. */
  void compareRecords(byte[] first, byte[] second, Consumer<Boolean> callback) {
    validator.compareRecords(
        first, second, equal -> backend.nodeThread().execute(() -> callback.accept(equal)));
  }

  /** Called on the node thread, which also runs {@code callback}. */
  void detectOverlap(byte[] batch, byte[] storedBatch, Consumer<Boolean> callback) {
    validator.detectOverlap(
        batch, storedBatch, found -> backend.nodeThread().execute(() -> callback.accept(found)));
  }

  private void completeResponse() {
    for (int i = 0; i < appends.size(); i++) {
      PartitionAppend append = appends.get(i);
      trackSequenceGap(append);
      deferRefusal(append);
      if (acks == 0 && append.hasError()) {
        // Without a response, only a disconnection makes the client refresh its metadata.
        client.connection.closeWithReason(
            "An append with acks=0 failed: partitionId=%d error=%s"
                .formatted(append.partitionId, append.error));
      }
    }
    client.connection.completePipelinedResponse(this);
  }

  private void deferRefusal(PartitionAppend append) {
    if (append.refusedBatchId != null
        && !(append.error.exception() instanceof RetriableException)
        && !transactional
        && !forwarding
        && state.refusals.tryDeferRefusal(append.partitionId, append.refusedBatchId)) {
      append.errorMessage =
          "A retry will fail with %s: %s".formatted(append.error, append.errorMessage);
      append.error = Errors.NOT_ENOUGH_REPLICAS;
    }
  }

  private void trackSequenceGap(PartitionAppend append) {
    if (append.outcome == LogError.SEQUENCE_CONFLICT) {
      state.sequenceGaps.recordConflict(
          append.partitionId, append.producerId, append.producerEpoch, System.nanoTime());
      append.errorMessage =
          "Another batch of producerId=%d has used these sequences".formatted(append.producerId);
      return;
    }
    if (append.outcome != LogError.SEQUENCE_GAP) {
      state.sequenceGaps.recordOtherOutcome(append.partitionId, append.producerId);
      return;
    }
    if (state.sequenceGaps.recordGap(
        append.partitionId, append.producerId, append.producerEpoch, System.nanoTime())) {
      append.error = Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
    }
    append.errorMessage =
        "An earlier batch of producerId=%d is missing".formatted(append.producerId);
  }

  @Override
  protected void writeFrame(ByteBuf output) {
    if (client.profile.isSoftwareNamed() && version <= MAX_LIBRDKAFKA_VERSION) {
      long nowNanos = System.nanoTime();
      appends.forEach(append -> state.acknowledgments.checkAppend(append, arrivalNanos, nowNanos));
    }
    if (client.profile.isLibrdkafka()) {
      appends.forEach(append -> state.gapErrors.checkAppend(append, backend));
    }
    state.kafkajsErrors.replaceErrors(appends);
    if (acks != 0) {
      ProduceCodec.writeResponse(this, backend.clusterViews(), output);
    }
  }

  /** Reads only final fields of the appends, whose outcomes the node thread can be writing. */
  @Override
  protected void writeTimeoutFrame(ByteBuf output) {
    var timedOut = new ProduceOperation(client, version, correlationId, backend, validator, state);
    for (PartitionAppend append : appends) {
      var copy =
          new PartitionAppend(timedOut, append.topicName, append.partitionIndex, new byte[0]);
      copy.refuse(
          Errors.REQUEST_TIMED_OUT, "The outcome is unknown after timeoutMs=" + timeoutMillis);
      timedOut.appends.add(copy);
    }
    state.kafkajsErrors.replaceErrors(timedOut.appends);
    ProduceCodec.writeResponse(timedOut, backend.clusterViews(), output);
  }
}
