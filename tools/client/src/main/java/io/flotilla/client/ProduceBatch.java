package io.flotilla.client;

import io.netty.buffer.ByteBuf;
import java.util.List;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/** A batch and the state of its attempts. Every attempt encodes the same bytes. */
final class ProduceBatch implements Request {
  private final PartitionQueue queue;
  private final ProduceEncoder.Contents contents;
  private final int recordBytes;
  private long attemptNanos;
  private boolean inFlight;
  private boolean acknowledged;

  /** Never reset: the refusal of a later attempt says nothing about an earlier one. */
  private boolean possiblyStored;

  /** The appends before this index have their result. */
  private int completedCount;

  ProduceBatch(PartitionQueue queue, ProduceEncoder.Contents contents, int recordBytes) {
    this.queue = queue;
    this.contents = contents;
    this.recordBytes = recordBytes;
  }

  boolean isAcknowledged() {
    return acknowledged;
  }

  /** Returns whether every append has its result. */
  boolean isFinished() {
    return completedCount == contents.appends().size();
  }

  /** Returns whether every attempt has ended with a definite refusal. */
  boolean isRefused() {
    return !isFinished() && !inFlight && !possiblyStored;
  }

  List<PendingAppend> getAppends() {
    return contents.appends();
  }

  int getRecordBytes() {
    return recordBytes;
  }

  int getBaseSequence() {
    return contents.baseSequence();
  }

  boolean hasExpiredAppend(long nowNanos) {
    return !isFinished() && nowNanos - contents.appends().get(completedCount).deadlineNanos() >= 0;
  }

  /** The batch is still sent for the sake of later appends, so the outcome stays unknown. */
  void failExpiredAppends(long nowNanos, String reason) {
    while (hasExpiredAppend(nowNanos)) {
      possiblyStored = true;
      completeNextAppend(new AppendResult.OutcomeUnknown(reason));
    }
  }

  long getAttemptNanos() {
    return attemptNanos;
  }

  void recordAttempt() {
    attemptNanos = System.nanoTime();
    inFlight = true;
  }

  void recordFailedAttempt(boolean attemptPossiblyStored) {
    inFlight = false;
    possiblyStored |= attemptPossiblyStored;
  }

  void acknowledge(long baseOffset) {
    acknowledged = true;
    while (!isFinished()) {
      completeNextAppend(new AppendResult.Acknowledged(baseOffset + completedCount));
    }
  }

  void fail(String reason) {
    AppendResult result =
        possiblyStored || inFlight
            ? new AppendResult.OutcomeUnknown(reason)
            : new AppendResult.Refused(reason);
    while (!isFinished()) {
      completeNextAppend(result);
    }
  }

  private void completeNextAppend(AppendResult result) {
    contents.appends().get(completedCount++).complete(result);
  }

  @Override
  public ApiKeys getApiKey() {
    return ApiKeys.PRODUCE;
  }

  @Override
  public short getVersion() {
    return ProduceEncoder.VERSION;
  }

  @Override
  public Partition getRoutingPartition() {
    return contents.getPartition();
  }

  @Override
  public int estimateBodyBytes() {
    return ProduceEncoder.computeMaxOverheadBytes(contents) + recordBytes;
  }

  @Override
  public void writeBody(ByteBuf output) {
    ProduceEncoder.writeRequestBody(output, contents);
  }

  @Override
  public void handleResponse(ApiMessage response) {
    var produceResponse = (ProduceResponseData) response;
    if (produceResponse.responses().size() == 1
        && produceResponse.responses().iterator().next().partitionResponses().size() == 1) {
      queue.handleResponse(this, produceResponse);
    } else {
      handleFailure("Expected one partition in the response: " + response, true);
    }
  }

  @Override
  public void handleFailure(String reason, boolean written) {
    queue.handleFailure(this, "disconnection", reason, written);
  }
}
