package io.flotilla.server.admin;

import static io.flotilla.server.admin.AdminServer.MAX_BODY_BYTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class AdminRequestLimitsTest {
  private final Semaphore budget = new Semaphore(AdminRequestLimits.BODY_BUDGET_BYTES);

  @Test
  void unfinishedGetHoldsNoBytesAndTimesOut() {
    EmbeddedChannel channel = startRequest(HttpMethod.GET, MAX_BODY_BYTES);
    assertThat(sendContent(channel, 1 << 20).refCnt()).isZero();

    channel.advanceTimeBy(AdminRequestLimits.ADMISSION_TIMEOUT_SECONDS, SECONDS);
    channel.runPendingTasks();

    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void largeBodiesShareABudgetThatSmallOnesDoNotNeed() {
    EmbeddedChannel first = startRequest(HttpMethod.POST, MAX_BODY_BYTES);
    sendContent(first, 1 << 20);
    sendContent(startRequest(HttpMethod.POST, MAX_BODY_BYTES), 1 << 20);

    assertThat(sendPost(1 << 20).<FullHttpResponse>readOutbound().status())
        .isEqualTo(HttpResponseStatus.SERVICE_UNAVAILABLE);
    assertThat(sendPost(1000).<FullHttpRequest>readInbound().content().readableBytes())
        .isEqualTo(1000);

    first.pipeline().remove(HttpObjectAggregator.class);
    var _ = first.close();
    assertThat(sendPost(1 << 20).<FullHttpRequest>readInbound().content().readableBytes())
        .isEqualTo(1 << 20);
  }

  private EmbeddedChannel sendPost(int bodyBytes) {
    EmbeddedChannel channel = startRequest(HttpMethod.POST, bodyBytes);
    sendContent(channel, bodyBytes);
    channel.writeInbound(LastHttpContent.EMPTY_LAST_CONTENT);
    return channel;
  }

  private EmbeddedChannel startRequest(HttpMethod method, int bodyBytes) {
    var channel =
        new EmbeddedChannel(
            new AdminRequestLimits(budget), new HttpObjectAggregator(MAX_BODY_BYTES));
    var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, method, AdminCall.LIVENESS_PATH);
    HttpUtil.setContentLength(request, bodyBytes);
    channel.writeInbound(request);
    return channel;
  }

  private static ByteBuf sendContent(EmbeddedChannel channel, int sizeBytes) {
    ByteBuf bytes = Unpooled.wrappedBuffer(new byte[sizeBytes]);
    channel.writeInbound(new DefaultHttpContent(bytes));
    return bytes;
  }
}
