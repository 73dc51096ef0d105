package io.flotilla.server.admin;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.TooLongHttpContentException;
import org.jspecify.annotations.Nullable;

/** Passes an oversized request on as a malformed one, so that it is audited and gets a failure. */
final class AdminBodyAggregator extends HttpObjectAggregator {
  AdminBodyAggregator() {
    super(AdminServer.MAX_BODY_BYTES);
  }

  @Override
  protected @Nullable Object newContinueResponse(
      HttpMessage start, int maxContentLength, ChannelPipeline pipeline) {
    return isContentLengthInvalid(start, maxContentLength)
        ? null
        : super.newContinueResponse(start, maxContentLength, pipeline);
  }

  @Override
  protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
    var request = (HttpRequest) oversized;
    var failed =
        new DefaultFullHttpRequest(request.protocolVersion(), request.method(), request.uri());
    failed.setDecoderResult(
        DecoderResult.failure(
            new TooLongHttpContentException(
                "the body must have at most %d bytes; split the request"
                    .formatted(maxContentLength()))));
    context.fireChannelRead(failed);
  }
}
