package io.flotilla.kafka.api;

import io.flotilla.common.log.PartitionService;
import io.flotilla.common.log.RequestSender;
import io.flotilla.common.security.Permission;
import io.flotilla.common.security.ResourceType;
import io.flotilla.kafka.network.Connection;
import io.flotilla.kafka.protocol.Api;
import io.flotilla.kafka.protocol.ElementLimits;
import io.flotilla.kafka.protocol.InvalidRequestException;
import io.flotilla.kafka.protocol.OffsetCommitV1;
import io.flotilla.kafka.protocol.RequestPrefix;
import io.flotilla.kafka.protocol.WireReader;
import io.flotilla.kafka.protocol.WireWriter;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Readable;
import org.jspecify.annotations.Nullable;

/**
 * One request of a client.
 *
 * @param frame positioned after the correlation ID; valid until the handler returns
 */
public record Request(
    ClientSession client, Api api, short version, int correlationId, ByteBuf frame) {
  private static final int MAX_RESPONSE_HEADER_BYTES = 9;

  public Connection getConnection() {
    return client.connection;
  }

  /** Returns the sender of a request that can delete records, or undo a later change. */
  public ChangeSender createChangeSender(int timeoutMillis) {
    return new ChangeSender(this, timeoutMillis);
  }

  /** Returns the time since the previous response, in which a proxy can have held the request. */
  public long measureMaxAgeNanos() {
    return getConnection().createBackdatedSender(/* timeoutMillis= */ 0).getQueuedNanos();
  }

  /** Returns whether the client can have given up the request while a proxy held it. */
  public boolean canBeAbandoned() {
    return measureMaxAgeNanos() >= RequestSender.MIN_TIMEOUT_NANOS;
  }

  /**
   * Closes the connection, and returns true, if the request can be abandoned and a client that
   * still waits repeats it. For a removal whose subject has no time of its last change.
   */
  public boolean tryForceRepetition() {
    boolean closing = client.profile.repeatsAdminRequests() && canBeAbandoned();
    if (closing) {
      var _ = getConnection().getChannel().close();
    }
    return closing;
  }

  /**
   * Called on the event loop, before the existence of the topic is revealed. A handler answers
   * false with TOPIC_AUTHORIZATION_FAILED, or omits the topic from a listing.
   */
  public boolean isTopicAllowed(Permission permission, String topicName) {
    return client.authorizer.isAllowed(permission, ResourceType.TOPIC, topicName);
  }

  /** As {@link #isTopicAllowed}, for a consumer group and GROUP_AUTHORIZATION_FAILED. */
  public boolean isGroupAllowed(Permission permission, String groupId) {
    return client.authorizer.isAllowed(permission, ResourceType.CONSUMER_GROUP, groupId);
  }

  /** Called on the event loop. The result gives the service for this read, on the node thread. */
  public Supplier<PartitionService> selectReadService() {
    ConnectionPolicy policy = client.policy;
    ConnectionPolicy.Mode mode = policy.selectMode(this);
    return () -> policy.selectService(mode);
  }

  /** Reads the header field without consuming it. The parser refuses an invalid length later. */
  public String getClientId() {
    return RequestPrefix.getClientId(frame, frame.readerIndex());
  }

  /** See {@link Authorizer#isOperatorCallAllowed}. */
  public boolean isOperatorCallAllowed(@Nullable String call) {
    return client.authorizer.isOperatorCallAllowed(call);
  }

  /** Returns a reader that is positioned at the body. */
  public WireReader openBody() {
    var reader = new WireReader(frame, api.isFlexible(version));
    reader.skipHeaderRemainder();
    return reader;
  }

  /** Returns the version in which the generated classes read the request and write its response. */
  short getBodyVersion() {
    return api == Api.OFFSET_COMMIT && version == 1 ? 2 : version;
  }

  /** Parses the body with a constructor of a generated class, which checks lengths itself. */
  public <T> T parseBody(BiFunction<Readable, Short, T> parser) {
    var _ = openBody();
    try {
      short bodyVersion = getBodyVersion();
      ByteBuffer body =
          bodyVersion == version
              ? frame.nioBuffer()
              : OffsetCommitV1.convertToVersion2(frame.nioBuffer());
      ElementLimits.checkBody(api, bodyVersion, body, client.maxElementCount);
      return parser.apply(new ByteBufferAccessor(body), bodyVersion);
    } catch (InvalidRequestException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new InvalidRequestException(
          "Malformed request: api=%s apiVersion=%d: %s".formatted(api, version, e));
    }
  }

  /**
   * Starts {@code call} on the node thread, and passes the result that it reports to {@code
   * continuation} on the event loop, unless the connection has closed.
   */
  public <T> void callNode(Consumer<Consumer<T>> call, Consumer<T> continuation) {
    Connection connection = getConnection();
    Consumer<T> resultConsumer =
        result ->
            connection.submitFromNodeThread(
                () -> {
                  client.memory.recordCallEnd();
                  runIfOpen(() -> continuation.accept(result));
                });
    client.memory.recordCallStart();
    connection.submitToNodeThread(() -> call.accept(resultConsumer));
  }

  /** Runs {@code step} once the request may copy {@code sizeBytes} of the node's state. */
  public void reserveCopiedState(long sizeBytes, Runnable step) {
    if (sizeBytes == 0) {
      step.run();
    } else {
      client.memory.reserveBytes(
          getConnection().getSharedBudgets().copiedState(), sizeBytes, _ -> step.run());
    }
  }

  /**
   * Runs a later step of this request on the event loop, unless the connection has closed or its
   * user has lost a permission.
   */
  public void runIfOpen(Runnable step) {
    if (getConnection().isOpen()
        && (client.accessCheck == null || client.accessCheck.getAsBoolean())) {
      getConnection().runGuarded(step);
    }
  }

  public void sendResponse(ApiMessage body) {
    sendResponse(body, getBodyVersion());
  }

  public void sendResponse(ApiMessage body, short bodyVersion) {
    var cache = new ObjectSerializationCache();
    int bodyBytes = body.size(cache, bodyVersion);
    sendResponse(
        bodyBytes,
        output -> {
          int position = output.writerIndex();
          body.write(
              new ByteBufferAccessor(output.nioBuffer(position, bodyBytes)), cache, bodyVersion);
          output.writerIndex(position + bodyBytes);
        });
  }

  /**
   * Sends the response and resumes the connection. A large response first waits for its budget. Not
   * for Produce, which is pipelined.
   */
  public void sendResponse(int expectedBodyBytes, Consumer<ByteBuf> bodyWriter) {
    // A Fetch has waited for its budgets before it read.
    client.memory.reserveResponse(
        api == Api.FETCH ? 0 : expectedBodyBytes,
        () -> writeResponse(expectedBodyBytes, bodyWriter));
  }

  private void writeResponse(int expectedBodyBytes, Consumer<ByteBuf> bodyWriter) {
    Connection connection = getConnection();
    ByteBuf output = connection.allocateBuffer(MAX_RESPONSE_HEADER_BYTES + expectedBodyBytes);
    try {
      int framePosition =
          WireWriter.startFrame(output, correlationId, api.hasFlexibleResponseHeader(version));
      int bodyPosition = output.writerIndex();
      bodyWriter.accept(output);
      int throttleMillis = connection.getAccount().recordResponse(api, output.readableBytes());
      if (throttleMillis > 0
          && api.startsWithThrottleTime(getBodyVersion())
          && !client.profile.stallsAtThrottleTime(api, version)) {
        output.setInt(bodyPosition, throttleMillis);
      }
      WireWriter.finishFrame(output, framePosition);
      connection.sendResponse(output.retain(), client.memory.finishRequest());
    } finally {
      output.release();
    }
    connection.resumeProcessing();
  }
}
