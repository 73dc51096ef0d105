package io.flotilla.kafka.api;

import io.flotilla.common.log.LogService;
import io.flotilla.kafka.network.Connection;
import io.flotilla.kafka.network.RequestProcessor;
import io.flotilla.kafka.protocol.Api;
import io.flotilla.kafka.protocol.InvalidRequestException;
import io.netty.buffer.ByteBuf;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The protocol state of one connection, and the dispatch of its requests.
 *
 * <p>Produce requests are pipelined. Any other request suspends the connection until it is
 * answered, so a client has at most one response of unknown size outstanding.
 */
final class ClientSession implements RequestProcessor {
  /** The API key, the version and the correlation ID. */
  private static final int HEADER_PREFIX_BYTES = 8;

  /** More than an admin tool needs to describe an outage. */
  private static final int MAX_FAILED_DISCOVERY_COUNT = 3;

  final Connection connection;
  final SequenceGapTracker sequenceGaps;
  final RefusalTracker refusals = new RefusalTracker();
  final AcknowledgmentOrder acknowledgments = new AcknowledgmentOrder();
  final KafkajsErrors kafkajsErrors = new KafkajsErrors();
  final FetchState fetchState;
  final RequestMemory memory;
  final AuthorizationCache authorizationCache;
  final int maxElementCount;
  Authorizer authorizer = Authorizer.ALLOW_ALL;

  /** Whether it has sent ApiVersions 3 or later, as the Java client and librdkafka do. */
  boolean softwareNamed;

  /** Whether the software has the name of the Java client. */
  boolean javaClient;

  /** Null unless the software has the name of librdkafka or of one of its bindings. */
  @Nullable LibrdkafkaGapErrors gapErrors;

  /** Confined to the node thread. Null until an append may be forwarded. */
  LogService.@Nullable Appender forwardingAppender;

  /** Null on a server without TLS. */
  @Nullable Authenticator authenticator;

  private final Map<Api, ApiHandler> handlers;
  private final int maxControlRequestBytes;
  private int failedDiscoveryCount;

  ClientSession(
      Connection connection,
      Map<Api, ApiHandler> handlers,
      ApiLimits limits,
      AuthorizationCache authorizationCache) {
    this.authorizationCache = authorizationCache;
    memory = new RequestMemory(connection);
    this.connection = connection;
    this.handlers = handlers;
    maxElementCount = limits.getMaxElementCount();
    maxControlRequestBytes = limits.maxControlRequestBytes();
    sequenceGaps = new SequenceGapTracker(limits.sequenceGapTimeout().toNanos());
    fetchState = new FetchState(connection.getResponseBudget(), limits.maxFetchBytes());
  }

  @Override
  public boolean reserveMemory(Api api, int requestBytes) {
    // A larger request closes the connection before it is parsed.
    return requestBytes <= maxControlRequestBytes && memory.reserveParsedRequest(api, requestBytes);
  }

  @Override
  public void processRequest(ByteBuf frame) {
    if (authenticator != null && authenticator.tryHandleRawToken(frame)) {
      return;
    }
    int requestBytes = frame.readableBytes();
    if (requestBytes < HEADER_PREFIX_BYTES) {
      throw new InvalidRequestException(
          "requestBytes=%d is less than a request header".formatted(requestBytes));
    }
    short apiKey = frame.readShort();
    short version = frame.readShort();
    int correlationId = frame.readInt();
    Api api = Api.findByKey(apiKey);
    // A client learns the versions from ApiVersions, so that API answers every version.
    if (api == null || (!api.isServed(version) && api != Api.API_VERSIONS)) {
      throw new InvalidRequestException(
          "Unsupported request: apiKey=%d apiVersion=%d".formatted(apiKey, version));
    }
    if (api != Api.PRODUCE) {
      InvalidRequestException.checkRange("requestBytes", requestBytes, maxControlRequestBytes);
      connection.suspendProcessing();
    }
    var request = new Request(this, api, version, correlationId, frame);
    if (authenticator == null || authenticator.admitRequest(request)) {
      Objects.requireNonNull(handlers.get(api)).handleRequest(request);
    }
  }

  /**
   * Records a response that another node may be able to improve on. Stock clients repeat such a
   * request on the same connection for as long as it is open, so repeated failures close it.
   */
  void recordFailedDiscovery() {
    if (++failedDiscoveryCount == MAX_FAILED_DISCOVERY_COUNT) {
      connection.closeAfterResponses();
    }
  }

  @Override
  public boolean isLongPolling() {
    return fetchState.isLongPolling();
  }

  @Override
  public void close() {
    fetchState.closeSession();
    fetchState.finishPoll(0);
    memory.close();
  }
}
