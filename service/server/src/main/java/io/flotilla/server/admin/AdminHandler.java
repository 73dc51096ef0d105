package io.flotilla.server.admin;

import static java.util.Objects.requireNonNullElse;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.AdminResponse.Failure;
import io.flotilla.catalog.admin.AdminResponse.FailureKind;
import io.flotilla.common.log.ClusterView;
import io.flotilla.kafka.network.ChannelSender;
import io.flotilla.kafka.network.StallDetector;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.AttributeKey;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one request and closes the connection, so the connection limit also bounds the requests
 * that wait for the node thread.
 */
final class AdminHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final Logger logger = LoggerFactory.getLogger(AdminHandler.class);

  private static final AttributeKey<Boolean> UNREAD_INPUT =
      AttributeKey.valueOf("admin-unread-input");
  private static final AttributeKey<Map<String, Object>> EXTRA_HEADERS =
      AttributeKey.valueOf("admin-extra-headers");
  private static final int LINGER_SECONDS = 5;
  private static final ChannelSender.PendingResponse HTTP_RESPONSE =
      new ChannelSender.PendingResponse((byte) 'H', () -> true, /* needsProbe= */ true);

  private final AdminServer.Backend backend;
  private final AdminRequestParser parser;
  private final StallDetector stalls;
  private boolean requestReceived;

  AdminHandler(AdminServer.Backend backend, AdminRequestParser parser, StallDetector stalls) {
    this.backend = backend;
    this.parser = parser;
    this.stalls = stalls;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    if (requestReceived) {
      return;
    }
    requestReceived = true;
    if (request.decoderResult().isFailure()) {
      String message = "malformed HTTP request: " + request.decoderResult().cause().getMessage();
      context.channel().attr(UNREAD_INPUT).set(true);
      sendResponse(context, new Failure(FailureKind.INVALID_REQUEST, message));
      return;
    }
    var uri = new QueryStringDecoder(request.uri());
    AdminRoutes.Match match = AdminRoutes.findMatch(request.method(), uri.rawPath());
    if (match == null) {
      String message = "no such endpoint: %s %s".formatted(request.method(), uri.rawPath());
      sendResponse(context, new Failure(FailureKind.NOT_FOUND, message));
      return;
    }
    try {
      switch (match.route().handler()) {
        case AdminRoute.HealthHandler health ->
            sendHealth(context, health.fieldName(), health.check().test(backend));
        case AdminRoute.DocumentHandler handler -> serveDocument(context, uri, handler);
        case AdminRoute.RequestHandler handler -> {
          Failure refusal = findRefusal(request, uri);
          if (refusal == null) {
            var call =
                new AdminCall(
                    request.method().name(),
                    uri.rawPath(),
                    ByteBufUtil.getBytes(request.content()));
            executeRequest(
                context,
                parser.parseRequest(call, match, handler.type()),
                createSender(context.channel(), request));
          } else {
            sendResponse(context, refusal);
          }
        }
      }
    } catch (IllegalArgumentException e) {
      sendResponse(
          context, new Failure(FailureKind.INVALID_REQUEST, String.valueOf(e.getMessage())));
    }
  }

  private static @Nullable Failure findRefusal(FullHttpRequest request, QueryStringDecoder uri) {
    // A port without TLS has no AdminAccessHandler.
    String denial = AdminAccessHandler.findOriginDenial(request, uri.rawPath());
    if (denial != null) {
      return new Failure(FailureKind.FORBIDDEN, denial);
    }
    // An ignored "?dry_run=true" would start the operation.
    return uri.rawQuery().isEmpty()
        ? null
        : new Failure(
            FailureKind.INVALID_REQUEST,
            "%s %s takes no query; parameters belong in the JSON body: query='%s'"
                .formatted(request.method(), uri.rawPath(), uri.rawQuery()));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    logger.debug("Closing admin connection from {}", context.channel().remoteAddress(), cause);
    var _ = context.close();
  }

  private void serveDocument(
      ChannelHandlerContext context, QueryStringDecoder uri, AdminRoute.DocumentHandler handler) {
    var _ =
        handler
            .loadDocument(backend.getDocuments(), uri, context.executor())
            .whenComplete(
                (document, error) -> {
                  if (error == null) {
                    sendDocument(context, HttpResponseStatus.OK, document);
                  } else {
                    String message =
                        "cannot load %s; see the node's log: %s".formatted(uri.rawPath(), error);
                    logger.warn("Cannot load a document: path={}", uri.rawPath(), error);
                    sendResponse(context, new Failure(FailureKind.UNAVAILABLE, message));
                  }
                });
  }

  private void executeRequest(
      ChannelHandlerContext context, AdminRequest request, AdminSender sender) {
    // The response is encoded on this connection's event loop, to keep the node thread free.
    Consumer<AdminResponse> responder =
        response -> {
          if (response instanceof Failure && !sender.isAttempted()) {
            context.channel().attr(EXTRA_HEADERS).set(Map.of(AdminCall.NO_EFFECT_HEADER, true));
          }
          if (context.channel().isActive()) {
            context.executor().execute(() -> sendResponse(context, response));
          }
        };
    Runnable execution = () -> backend.executeRequest(request, sender, responder);
    if (request instanceof AdminRequest.RecoverGroup recovery && !recovery.dryRun()) {
      LostVoterProbe.checkRequest(
          backend, recovery, () -> context.executor().execute(execution), responder);
    } else {
      execution.run();
    }
  }

  private AdminSender createSender(Channel channel, FullHttpRequest request) {
    return new AdminSender(
        request.headers(),
        stalls.getEarliestArrivalNanos(),
        sendNanos ->
            new ChannelSender(
                    channel,
                    HTTP_RESPONSE,
                    stalls,
                    backend.getNodeThread(),
                    sendNanos,
                    /* timeoutMillis= */ 0)
                .withAuthorization(channel.attr(AdminAccessHandler.AUTHORIZATION).get()));
  }

  private void sendHealth(ChannelHandlerContext context, String name, boolean value) {
    ClusterView view = backend.findClusterView();
    if (view != null && view.getClusterId() != 0) {
      context
          .channel()
          .attr(EXTRA_HEADERS)
          .set(Map.of(AdminCall.CLUSTER_ID_HEADER, Long.toHexString(view.getClusterId())));
    }
    sendJson(
        context,
        value ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
        Map.of(name, value));
  }

  static void sendResponse(ChannelHandlerContext context, AdminResponse response) {
    sendJson(
        context,
        response instanceof Failure failure ? getHttpStatus(failure) : HttpResponseStatus.OK,
        response);
  }

  private static HttpResponseStatus getHttpStatus(Failure failure) {
    return switch (failure.kind()) {
      case INVALID_REQUEST -> HttpResponseStatus.BAD_REQUEST;
      case UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
      case FORBIDDEN -> HttpResponseStatus.FORBIDDEN;
      case NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
      case REFUSED -> HttpResponseStatus.CONFLICT;
      case UNAVAILABLE, NOT_INITIALIZED -> HttpResponseStatus.SERVICE_UNAVAILABLE;
    };
  }

  private static void sendJson(
      ChannelHandlerContext context, HttpResponseStatus status, Object document) {
    sendDocument(
        context,
        status,
        new Document(
            HttpHeaderValues.APPLICATION_JSON.toString(),
            AdminJson.MAPPER.writeValueAsBytes(document)));
  }

  private static void sendDocument(
      ChannelHandlerContext context, HttpResponseStatus status, Document document) {
    byte[] body = document.body();
    var response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, document.contentType())
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:")
        .set(AdminCall.TIME_HEADER, AdminSender.formatTime())
        .set("x-content-type-options", "nosniff")
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    requireNonNullElse(context.channel().attr(EXTRA_HEADERS).get(), Map.<String, Object>of())
        .forEach(response.headers()::set);
    context.writeAndFlush(response).addListener(_ -> closeChannel(context.channel()));
  }

  /** Closing with unread input would reset the connection and discard the response. */
  private static void closeChannel(Channel channel) {
    if (channel.hasAttr(UNREAD_INPUT) && channel instanceof DuplexChannel socket) {
      var _ = socket.shutdownOutput();
      Runnable closeTask =
          () -> {
            var _ = socket.close();
          };
      var _ = channel.eventLoop().schedule(closeTask, LINGER_SECONDS, TimeUnit.SECONDS);
    } else {
      var _ = channel.close();
    }
  }
}
