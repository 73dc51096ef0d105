package io.flotilla.server.admin;

import io.flotilla.catalog.admin.AdminResponse.Failure;
import io.flotilla.catalog.admin.AdminResponse.FailureKind;
import io.flotilla.security.UnauthenticatedChannels;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time and memory that a connection takes before its request is complete. It sees only
 * the requests that {@link AdminAccessHandler} has admitted, of which a POST always has
 * credentials.
 */
final class AdminRequestLimits extends ChannelInboundHandlerAdapter {
  /** The sum of the large bodies of all connections. */
  static final int BODY_BUDGET_BYTES = 2 * AdminServer.MAX_BODY_BYTES;

  static final int ADMISSION_TIMEOUT_SECONDS = 20;
  private static final int UNBUDGETED_BODY_BYTES = 64 << 10;

  private final Semaphore bodyBudget;
  private @Nullable Future<?> timer;
  private boolean discardingBody;
  private boolean refused;
  private int expectedBytes;
  private long receivedBytes;
  private int reservedBytes;

  AdminRequestLimits(Semaphore bodyBudget) {
    this.bodyBudget = bodyBudget;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Runnable closeTask =
        () -> {
          var _ = context.channel().close();
        };
    timer = context.executor().schedule(closeTask, ADMISSION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    endAdmission(context);
    bodyBudget.release(reservedBytes);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpRequest request) {
      discardingBody = refused || !request.method().equals(HttpMethod.POST);
      expectedBytes = getExpectedBytes(request);
      if (!discardingBody) {
        endAdmission(context);
      }
      context.fireChannelRead(request);
    } else if (message instanceof HttpContent content) {
      passContent(context, content);
    }
  }

  private void passContent(ChannelHandlerContext context, HttpContent content) {
    receivedBytes += content.content().readableBytes();
    if (!discardingBody && receivedBytes > UNBUDGETED_BODY_BYTES && reservedBytes == 0) {
      refused = !bodyBudget.tryAcquire(expectedBytes);
      discardingBody = refused;
      reservedBytes = refused ? 0 : expectedBytes;
    }
    if (!discardingBody) {
      context.fireChannelRead(content);
      return;
    }
    content.release();
    if (content instanceof LastHttpContent && refused) {
      AdminHandler.sendResponse(
          context.pipeline().lastContext(),
          new Failure(
              FailureKind.UNAVAILABLE,
              "the node is receiving other large requests; repeat this one: bodyBytes=%d budgetBytes=%d"
                  .formatted(receivedBytes, BODY_BUDGET_BYTES)));
    } else if (content instanceof LastHttpContent) {
      endAdmission(context);
      context.fireChannelRead(LastHttpContent.EMPTY_LAST_CONTENT);
    }
  }

  /** A larger body than the maximum is refused by the aggregator. */
  private static int getExpectedBytes(HttpRequest request) {
    return request.decoderResult().isSuccess() && !HttpUtil.isTransferEncodingChunked(request)
        ? Math.clamp(HttpUtil.getContentLength(request, 0L), 0, AdminServer.MAX_BODY_BYTES)
        : AdminServer.MAX_BODY_BYTES;
  }

  private void endAdmission(ChannelHandlerContext context) {
    UnauthenticatedChannels.markAuthenticated(context.channel());
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
