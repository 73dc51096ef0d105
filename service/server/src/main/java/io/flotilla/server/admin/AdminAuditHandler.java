package io.flotilla.server.admin;

import io.flotilla.common.security.Authorization;
import io.flotilla.security.AuditLog;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Audits each request that can change the cluster: once before it is executed, so that a crash or a
 * disconnection cannot hide it, and once with its status.
 */
final class AdminAuditHandler extends ChannelDuplexHandler {
  /** No request has a password field, but a caller may send one by mistake. */
  private static final List<String> SECRET_FIELDS = List.of("verifiers", "password");

  private @Nullable String endpoint;

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (endpoint == null
        && message instanceof FullHttpRequest request
        && AdminRoutes.isAudited(request.method(), getPath(request))) {
      endpoint = request.method() + " " + getPath(request);
      recordCall(
          context,
          endpoint
              + " "
              + (request.decoderResult().isSuccess()
                  ? formatBody(ByteBufUtil.getBytes(request.content()))
                  : "(not read)"));
    }
    context.fireChannelRead(message);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (endpoint != null && message instanceof HttpResponse response) {
      recordCall(context, endpoint + " returned " + response.status());
    }
    var _ = context.write(message, promise);
  }

  private static String getPath(FullHttpRequest request) {
    return new QueryStringDecoder(request.uri()).rawPath();
  }

  private static void recordCall(ChannelHandlerContext context, String call) {
    Authorization authorization = context.channel().attr(AdminAccessHandler.AUTHORIZATION).get();
    AuditLog.recordAdminCall(
        AuditLog.Port.ADMIN,
        context.channel(),
        authorization == null ? AuditLog.NO_PRINCIPAL : authorization.credential().name(),
        call);
  }

  private static String formatBody(byte[] body) {
    try {
      if (AdminBodyLimits.findError(body) != null) {
        return "(too large)";
      }
      JsonNode document = AdminJson.MAPPER.readTree(body);
      for (String field : SECRET_FIELDS) {
        document.findParents(field).forEach(parent -> ((ObjectNode) parent).put(field, "omitted"));
      }
      return document.toString();
    } catch (JacksonException _) {
      return "(not JSON)";
    }
  }
}
