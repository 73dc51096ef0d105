package io.flotilla.kafka.produce;

import io.flotilla.common.log.PartitionService;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.RecordParser;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.ClientSession;
import io.flotilla.kafka.api.ConnectionPolicy;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.network.ConnectionGroup;
import io.flotilla.kafka.network.PipelinedResponse;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/**
 * One Produce request from parsing to its response. It passes from the event loop to the node
 * thread and back, and only one thread uses it at a time.
 */
final class ProduceOperation extends PipelinedResponse {

  final ClientSession client;
  final RecordParser recordParser;
  final short version;
  final int correlationId;
  final long authorizingTopologyVersion;
  final List<PartitionAppend> appends = new ArrayList<>(1);
  short acks;
  int timeoutMillis;
  boolean transactional;

  private ConnectionPolicy.Mode mode = ConnectionPolicy.Mode.REDIRECT;

  private final Backend backend;
  private final ProduceErrors errors;
  private int pendingAppendCount;

  ProduceOperation(
      Request request, Backend backend, RecordParser recordParser, ProduceErrors errors) {
    this(
        request.client(),
        request.version(),
        request.correlationId(),
        backend,
        recordParser,
        errors);
  }

  private ProduceOperation(
      ClientSession client,
      short version,
      int correlationId,
      Backend backend,
      RecordParser recordParser,
      ProduceErrors errors) {
    this.client = client;
    this.version = version;
    this.correlationId = correlationId;
    authorizingTopologyVersion = client.authorizingTopologyVersion;
    this.backend = backend;
    this.recordParser = recordParser;
    this.errors = errors;
  }

  /** Called once the appends of {@code request} are parsed, and before their validation. */
  void selectMode(Request request) {
    if (!appends.isEmpty()) {
      mode = client.policy.selectMode(request, appends.getFirst().batch);
    }
    if (mode.dependsOnForwarding()) {
      errors.recordRequest(appends);
      // A disconnection would leave outcomes unknown, so a stopping node waits for the client to
      // leave.
      ConnectionGroup.requireDrain(client.connection);
    }
  }

  /** Returns whether the client can have omitted records that it will report as sent. */
  boolean canBeIncomplete(Request request) {
    return mode == ConnectionPolicy.Mode.FORWARD
        && acks != 0
        && client.policy.canOmitRecords(
            request,
            appends.getFirst().batch,
            () ->
                appends.stream()
                    .map(append -> new TopicPartition(append.topicName, append.partitionIndex)));
  }

  /**
   * After any error, kafkajs reuses the sequences of all partitions of its call. It reports the
   * first error of the response, which must be that of {@code cause}.
   */
  private void refuseCall(PartitionAppend cause) {
    List<PartitionAppend> idempotentAppends =
        appends.stream()
            .filter(append -> !append.hasError())
            .filter(
                append ->
                    RecordBatches.getProducerId(append.batch, 0) > RecordBatches.NO_PRODUCER_ID)
            .toList();
    for (PartitionAppend append : idempotentAppends) {
      append.refuse(Errors.NOT_ENOUGH_REPLICAS, "Another batch of the request is refused");
    }
    if (!idempotentAppends.isEmpty()) {
      appends.sort(
          Comparator.comparing((PartitionAppend other) -> !other.topicName.equals(cause.topicName))
              .thenComparing(other -> other.topicName)
              .thenComparing(other -> !other.equals(cause)));
    }
  }

  /** Has the node thread submit the appends that have no error. */
  void submitToNodeThread() {
    if (mode == ConnectionPolicy.Mode.FORWARD) {
      appends.stream().filter(PartitionAppend::hasError).findFirst().ifPresent(this::refuseCall);
    }
    client.connection.submitToNodeThread(new Submission());
  }

  private void submitAppends() {
    // Callbacks can run inside append(), so the loop itself counts as pending.
    pendingAppendCount = 1;
    PartitionService service = client.policy.selectService(mode);
    for (int i = 0; i < appends.size(); i++) {
      PartitionAppend append = appends.get(i);
      if (!append.hasError()) {
        pendingAppendCount++;
        append.submitTo(service);
      }
    }
    finishAppend();
  }

  /** Called on the node thread. */
  void finishAppend() {
    if (--pendingAppendCount == 0) {
      client.connection.submitFromNodeThread(new Completion());
    }
  }

  private void completeResponse() {
    long producedBytes = 0;
    for (int i = 0; i < appends.size(); i++) {
      PartitionAppend append = appends.get(i);
      if (!append.hasError()) {
        producedBytes += append.batchBytes;
      } else if (acks == 0) {
        // Without a response, only a disconnection makes the client refresh its metadata.
        client.connection.closeWithReason(
            "An append with acks=0 failed: partitionId=%d error=%s"
                .formatted(append.partitionId, append.error));
      }
    }
    client.connection.getAccount().recordProducedBytes(producedBytes);
    client.connection.completePipelinedResponse(this);
  }

  @Override
  protected boolean hasSucceeded() {
    for (int i = 0; i < appends.size(); i++) {
      if (!appends.get(i).hasError()) {
        return true;
      }
    }
    return false;
  }

  @Override
  protected void writeFrame(ByteBuf output) {
    long nowNanos = System.nanoTime();
    for (int i = 0; i < appends.size(); i++) {
      errors.adaptError(
          appends.get(i),
          /* deferringRefusals= */ !transactional && !mode.dependsOnForwarding(),
          nowNanos);
    }
    if (client.policy.hasSplitCalls()) {
      errors.failSplitCall(appends);
    }
    if (acks != 0) {
      ProduceCodec.writeResponse(this, backend.clusterViews(), output);
    }
  }

  @Override
  protected void writeTimeoutFrame(ByteBuf output) {
    var timedOut =
        new ProduceOperation(client, version, correlationId, backend, recordParser, errors);
    timedOut.acks = acks;
    for (PartitionAppend append : appends) {
      timedOut.appends.add(append.copyAsTimedOut(timedOut, timeoutMillis));
    }
    timedOut.writeFrame(output);
  }

  /** Not a lambda, whose allocation is a native call under the server's compiler flags. */
  private final class Submission implements Runnable {
    @Override
    public void run() {
      submitAppends();
    }
  }

  /** Not a lambda, like {@link Submission}. */
  private final class Completion implements Runnable {
    @Override
    public void run() {
      completeResponse();
    }
  }
}
