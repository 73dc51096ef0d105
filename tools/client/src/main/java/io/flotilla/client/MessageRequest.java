package io.flotilla.client;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;
import org.jspecify.annotations.Nullable;

/** A request that is encoded by a generated class of kafka-clients. */
final class MessageRequest<T extends ApiMessage> implements Request {
  private final ApiKeys apiKey;
  private final short version;
  private final ByteBuffer body;
  private final Class<T> responseType;
  private final long serverWaitNanos;
  private final CompletableFuture<T> future = new CompletableFuture<>();
  private @Nullable Partition routingPartition;

  MessageRequest(ApiMessage message, int version, Class<T> responseType, Duration serverWait) {
    this.apiKey = ApiKeys.forId(message.apiKey());
    this.version = (short) version;
    this.body = MessageUtil.toByteBufferAccessor(message, this.version).buffer();
    this.responseType = responseType;
    this.serverWaitNanos = serverWait.toNanos();
  }

  CompletableFuture<T> getFuture() {
    return future;
  }

  @Override
  public ApiKeys getApiKey() {
    return apiKey;
  }

  @Override
  public short getVersion() {
    return version;
  }

  void setRoutingPartition(Partition partition) {
    routingPartition = partition;
  }

  @Override
  public @Nullable Partition getRoutingPartition() {
    return routingPartition;
  }

  @Override
  public int estimateBodyBytes() {
    return body.remaining();
  }

  @Override
  public void writeBody(ByteBuf output) {
    output.writeBytes(body);
  }

  @Override
  public long getServerWaitNanos() {
    return serverWaitNanos;
  }

  @Override
  public void handleResponse(ApiMessage response) {
    future.complete(responseType.cast(response));
  }

  @Override
  public void handleFailure(String reason, boolean written) {
    future.completeExceptionally(new TransientException(reason));
  }

  @Override
  public void handleRefusal(String reason, boolean written) {
    future.completeExceptionally(new ClientException(reason));
  }
}
