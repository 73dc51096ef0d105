package io.flotilla.server.admin;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.runtime.SharedBudget;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Delays a request whose response grows with the cluster until it has a reservation, which lasts
 * until the response is written and the connection closes.
 */
final class AdminResponseLimits extends ChannelDuplexHandler {
  /** Smaller responses never wait, so the status of a small cluster is always available. */
  private static final int UNBUDGETED_BYTES = 64 << 10;

  /** How long a client may take to read its response while other requests wait. */
  private static final int STALL_TIMEOUT_SECONDS = 5;

  private final SharedBudget budget;
  private final Supplier<@Nullable ClusterView> views;
  private SharedBudget.@Nullable Reservation reservation;
  private @Nullable Future<?> stallTimer;
  private boolean requestReceived;
  private boolean collecting;

  AdminResponseLimits(SharedBudget budget, Supplier<@Nullable ClusterView> views) {
    this.budget = budget;
    this.views = views;
  }

  static SharedBudget createBudget() {
    return new SharedBudget(Runtime.getRuntime().maxMemory() / 16);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (requestReceived || !(message instanceof FullHttpRequest request)) {
      ReferenceCountUtil.release(message);
      return;
    }
    requestReceived = true;
    ClusterView view = views.get();
    long sizeBytes =
        view != null
                && request.decoderResult().isSuccess()
                && request.method().equals(HttpMethod.GET)
            ? estimateResponseBytes(view, new QueryStringDecoder(request.uri()))
            : 0;
    if (sizeBytes <= UNBUDGETED_BYTES) {
      context.fireChannelRead(request);
      return;
    }
    // A GET has no body, so the waiting request needs no buffer.
    FullHttpRequest waiting = request.replace(Unpooled.EMPTY_BUFFER);
    request.release();
    reservation =
        budget.reserveBytes(
            this, sizeBytes, _ -> context.executor().execute(() -> startRequest(context, waiting)));
  }

  private void startRequest(ChannelHandlerContext context, FullHttpRequest request) {
    if (context.channel().isActive()) {
      collecting = true;
      context.fireChannelRead(request);
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (collecting) {
      collecting = false;
      Runnable stallCheck =
          () -> {
            if (budget.hasWaiters()) {
              var _ = context.close();
            }
          };
      stallTimer =
          context
              .executor()
              .scheduleWithFixedDelay(stallCheck, STALL_TIMEOUT_SECONDS, 1, TimeUnit.SECONDS);
    }
    var _ = context.write(message, promise);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (stallTimer != null) {
      stallTimer.cancel(false);
    }
    if (reservation != null && collecting) {
      // The node thread is still collecting a response, which will be dropped.
      var _ = context.executor().schedule(reservation::release, 1, TimeUnit.SECONDS);
    } else if (reservation != null) {
      reservation.release();
    }
  }

  private static long estimateResponseBytes(ClusterView view, QueryStringDecoder uri) {
    AdminRoutes.Match match = AdminRoutes.findMatch(HttpMethod.GET, uri.rawPath());
    return match == null
        ? 0
        : match.route().responseSize().estimateBytes(view, match.encodedParameters());
  }
}
