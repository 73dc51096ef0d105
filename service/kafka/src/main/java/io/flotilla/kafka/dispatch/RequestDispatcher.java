package io.flotilla.kafka.dispatch;

import io.flotilla.kafka.api.ApiHandler;
import io.flotilla.kafka.api.ClientSession;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.auth.Authenticator;
import io.flotilla.kafka.fetch.FetchHandler;
import io.flotilla.kafka.network.RequestProcessor;
import io.flotilla.kafka.produce.ProduceHandler;
import io.flotilla.kafka.protocol.Api;
import io.flotilla.kafka.protocol.InvalidRequestException;
import io.flotilla.kafka.protocol.RequestPrefix;
import io.netty.buffer.ByteBuf;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Passes the requests of one connection to their handlers.
 *
 * <p>Produce requests are pipelined. Any other request suspends the connection until it is
 * answered, so a client has at most one response of unknown size outstanding.
 */
final class RequestDispatcher implements RequestProcessor {

  final ClientSession client;
  private final Map<Api, ApiHandler> sharedHandlers;
  private final ProduceHandler produceHandler;
  private final FetchHandler fetchHandler;
  private final int maxControlRequestBytes;

  /** Null on a server without TLS. */
  final @Nullable Authenticator authenticator;

  RequestDispatcher(
      ClientSession client,
      Map<Api, ApiHandler> sharedHandlers,
      ProduceHandler produceHandler,
      FetchHandler fetchHandler,
      @Nullable Authenticator authenticator,
      int maxControlRequestBytes) {
    this.client = client;
    this.sharedHandlers = sharedHandlers;
    this.produceHandler = produceHandler;
    this.fetchHandler = fetchHandler;
    this.authenticator = authenticator;
    this.maxControlRequestBytes = maxControlRequestBytes;
  }

  @Override
  public boolean hasFinishedHandshake(@Nullable Api nextApi) {
    return authenticator == null || authenticator.hasFinishedHandshake(nextApi);
  }

  @Override
  public boolean reserveMemory(Api api, int requestBytes) {
    // A larger request closes the connection before it is parsed.
    return (api == Api.BACKUP || requestBytes <= maxControlRequestBytes)
        && client.memory.reserveParsedRequest(api, requestBytes);
  }

  @Override
  public void processRequest(ByteBuf frame) {
    if (authenticator != null && authenticator.tryHandleRawToken(frame)) {
      return;
    }
    int requestBytes = frame.readableBytes();
    if (requestBytes < RequestPrefix.FIXED_BYTES) {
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
      // Imports have batches, and the size limit of Produce.
      if (api != Api.BACKUP) {
        InvalidRequestException.checkRange("requestBytes", requestBytes, maxControlRequestBytes);
      }
      client.connection.suspendProcessing();
    }
    var request = new Request(client, api, version, correlationId, frame);
    if (client.policy.admitRequest(request)
        && (authenticator == null || authenticator.admitRequest(request))) {
      getHandler(api).handleRequest(request);
    }
  }

  private ApiHandler getHandler(Api api) {
    return switch (api) {
      case PRODUCE -> produceHandler;
      case FETCH -> fetchHandler;
      default -> Objects.requireNonNull(sharedHandlers.get(api));
    };
  }

  @Override
  public boolean isLongPolling() {
    return fetchHandler.isLongPolling();
  }

  @Override
  public boolean isWaitingForMemory() {
    return client.memory.isWaiting();
  }

  @Override
  public void close() {
    fetchHandler.close();
    client.memory.close();
    if (authenticator != null) {
      authenticator.close();
    }
  }
}
