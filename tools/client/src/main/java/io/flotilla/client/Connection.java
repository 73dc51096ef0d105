package io.flotilla.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.jspecify.annotations.Nullable;

/**
 * A pipelined connection to one node, owned by one event loop. It never reconnects: any failure
 * closes it and fails its pending requests in order. All requests use flexible protocol versions.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Write failures arrive in exceptionCaught.
final class Connection extends ByteToMessageDecoder {
  private static final int MAX_RESPONSE_BYTES = 128 << 20;
  private static final String CLOSED_BY_NODE = "closed by the node";
  private static final byte[] CLIENT_ID = "flotilla".getBytes(StandardCharsets.UTF_8);
  private static final int REQUEST_HEADER_BYTES = 15 + CLIENT_ID.length;

  /** Longer than a server usually holds a request for a partition that moves. */
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** Longer than a node waits for the leader to which it forwards. */
  private static final long PROXY_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(1200);

  private static final long STALL_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int MAX_TIMEOUT_FACTOR = 16;

  private final EventLoop eventLoop;
  private final Broker broker;
  private final MetadataCache metadata;
  private final long timeoutNanos;
  private final ArrayDeque<Request> pendingRequests = new ArrayDeque<>(4);
  private final CompletableFuture<Boolean> connected = new CompletableFuture<>();
  private final Runnable flushTask = this::flushWrites;
  private final Runnable timeoutTask = this::checkTimeout;

  /** Null until the connection is established; no request is written before that. */
  private @Nullable Channel channel;

  private @Nullable InetSocketAddress remoteAddress;

  /** The first request of the connection, until it is answered. No other is written meanwhile. */
  private @Nullable Request clusterQuery;

  /** The channel during its TLS and SCRAM handshakes, which have their own timeout. */
  private @Nullable Channel handshakingChannel;

  /** Whether the node has rejected the credentials, or the client the node's certificate. */
  private boolean refused;

  /**
   * Doubles with each timeout of a node that is still the leader. Without that, clients that resend
   * their backlog after each timeout keep an overloaded node overloaded
   * (journal/experiments/retry-storm.md).
   */
  private int timeoutFactor = 1;

  private long readyNanos;

  /** The time of the latest redirect, after which the node forwards for no earlier move. */
  private @Nullable Long redirectNanos;

  private int nextCorrelationId;
  private int expectedCorrelationId;
  private long lastProgressNanos;
  private boolean idleBeforeRequest;
  private boolean flushScheduled;
  private boolean timeoutScheduled;
  private boolean closed;

  Connection(EventLoop eventLoop, Broker broker, Duration timeout, MetadataCache metadata) {
    this.metadata = metadata;
    this.eventLoop = eventLoop;
    this.broker = broker;
    this.timeoutNanos = timeout.toNanos();
  }

  /** The result is handled in a later task, so that callers of {@link #send} are not re-entered. */
  void connect() {
    broker.resolveAddress().whenCompleteAsync(this::handleLookupResult, eventLoop);
  }

  private void handleLookupResult(InetAddress address, @Nullable Throwable failure) {
    if (failure != null) {
      broker.recordConnectFailure(/* refused= */ true);
      closeAfterFailure(String.valueOf(failure.getMessage()));
    } else if (!closed) {
      connectTo(new InetSocketAddress(address, broker.getAddress().getPort()));
    }
  }

  private void connectTo(InetSocketAddress address) {
    remoteAddress = address;
    var bootstrap =
        new Bootstrap()
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
            .option(
                ChannelOption.CONNECT_TIMEOUT_MILLIS,
                (int) TimeUnit.NANOSECONDS.toMillis(timeoutNanos));
    ChannelSecurity security = metadata.security;
    Promise<Channel> handshake = security == null ? null : eventLoop.newPromise();
    if (security == null || handshake == null) {
      bootstrap.group(eventLoop).handler(this);
    } else {
      bootstrap
          .group(security.selectHandshakeLoop())
          .handler(security.createSetupHandler(broker.getAddress(), handshake));
    }
    ChannelFuture future = bootstrap.connect(address);
    future.addListener(_ -> eventLoop.execute(() -> handleConnectResult(future, handshake)));
  }

  /** Completes with whether the connection was established. */
  CompletableFuture<Boolean> getConnectFuture() {
    return connected;
  }

  void inheritTimeout(Connection predecessor) {
    timeoutFactor = predecessor.timeoutFactor;
  }

  Broker getBroker() {
    return broker;
  }

  /** Returns the time at which the handshakes ended. Valid once a request has a response. */
  long getReadyNanos() {
    return readyNanos;
  }

  boolean isClosed() {
    return closed;
  }

  void recordRedirect() {
    redirectNanos = System.nanoTime();
  }

  boolean hasRedirectedSince(long nanos) {
    return redirectNanos != null && redirectNanos - nanos >= 0;
  }

  boolean isEstablished() {
    return !closed && channel != null && clusterQuery == null;
  }

  /** The connection must not be closed. */
  void send(Request request) {
    if (pendingRequests.isEmpty()) {
      idleBeforeRequest = true;
      lastProgressNanos = System.nanoTime();
    }
    pendingRequests.add(request);
    if (channel != null && clusterQuery == null) {
      writeRequest(channel, request);
    }
    if (remoteAddress != null && !broker.isAt(remoteAddress)) {
      // Another node can have this address now, and would refuse every request.
      eventLoop.execute(() -> close("%s has another address".formatted(broker)));
    }
    scheduleTimeoutCheck(Math.min(STALL_NANOS, timeoutNanos));
  }

  void close(String reason) {
    if (closed) {
      return;
    }
    closed = true;
    connected.complete(false);
    if (channel != null) {
      channel.close();
    } else if (handshakingChannel != null) {
      handshakingChannel.close();
    }
    boolean written = channel != null && clusterQuery == null;
    for (Request request; (request = pendingRequests.poll()) != null; ) {
      if (refused) {
        request.handleRefusal(reason, written);
      } else {
        request.handleFailure(reason, written);
      }
    }
  }

  private void closeAfterFailure(String cause) {
    if (!closed) {
      broker.recordFailure();
      metadata.recordFailure();
      close("Connection to %s failed: %s".formatted(broker, cause));
    }
  }

  private void handleConnectResult(ChannelFuture future, @Nullable Future<Channel> handshake) {
    if (future.isSuccess()) {
      broker.recordConnectSuccess();
    }
    if (!future.isSuccess()) {
      broker.recordConnectFailure(!(future.cause() instanceof ConnectTimeoutException));
      closeAfterFailure(String.valueOf(future.cause().getMessage()));
    } else if (closed) {
      future.channel().close();
    } else if (handshake == null) {
      queryClusterId(future.channel());
    } else {
      handshakingChannel = future.channel();
      handshake.addListener(_ -> adoptChannel(handshake));
    }
  }

  /** Moves the channel from the loop of its handshakes to {@link #eventLoop}. */
  private void adoptChannel(Future<Channel> handshake) {
    if (!handshake.isSuccess()) {
      broker.recordConnectFailure(/* refused= */ false);
      closeAfterException(handshake.cause());
    } else if (!closed) {
      Channel secureChannel = handshake.getNow();
      eventLoop
          .register(secureChannel)
          .addListener(
              registration -> {
                if (registration.isSuccess()) {
                  secureChannel.pipeline().addLast(this);
                  queryClusterId(secureChannel);
                } else {
                  closeAfterException(registration.cause());
                }
              });
    }
  }

  private void queryClusterId(Channel readyChannel) {
    handshakingChannel = null;
    channel = readyChannel;
    lastProgressNanos = System.nanoTime();
    clusterQuery = ClusterIdentity.createQuery();
    writeRequest(readyChannel, clusterQuery);
    eventLoop.schedule(
        () -> {
          // With pending requests, their own timeout applies.
          if (clusterQuery != null && pendingRequests.isEmpty()) {
            closeAfterFailure("no response to the query of the cluster ID");
          }
        },
        timeoutNanos,
        TimeUnit.NANOSECONDS);
  }

  private void startRequests() {
    clusterQuery = null;
    readyNanos = System.nanoTime();
    pendingRequests.forEach(request -> writeRequest(Objects.requireNonNull(channel), request));
    connected.complete(true);
  }

  private void closeAfterException(Throwable cause) {
    String refusal = ChannelSecurity.findRefusal(cause);
    refused = refusal != null;
    closeAfterFailure(
        refusal != null ? refusal : Objects.requireNonNullElse(cause.getMessage(), CLOSED_BY_NODE));
  }

  private void writeRequest(Channel target, Request request) {
    ByteBuf frame = target.alloc().directBuffer(REQUEST_HEADER_BYTES + request.estimateBodyBytes());
    frame.writeInt(0).writeShort(request.getApiKey().id).writeShort(request.getVersion());
    frame.writeInt(nextCorrelationId++).writeShort(CLIENT_ID.length).writeBytes(CLIENT_ID);
    frame.writeByte(0); // No tagged fields.
    request.writeBody(frame);
    frame.setInt(0, frame.writerIndex() - Integer.BYTES);
    target.write(frame, target.voidPromise());
    if (!flushScheduled) {
      flushScheduled = true;
      eventLoop.execute(flushTask);
    }
  }

  private void flushWrites() {
    flushScheduled = false;
    Objects.requireNonNull(channel).flush();
  }

  private void scheduleTimeoutCheck(long delayNanos) {
    if (!timeoutScheduled) {
      timeoutScheduled = true;
      eventLoop.schedule(timeoutTask, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  /** The timeout counts from the last received byte, so a busy node is not taken for a dead one. */
  private void checkTimeout() {
    timeoutScheduled = false;
    Request oldest = pendingRequests.peek();
    if (oldest == null) {
      return;
    }
    long silentNanos = System.nanoTime() - lastProgressNanos - oldest.getServerWaitNanos();
    long stallNanos = Math.min(STALL_NANOS, timeoutNanos);
    if (silentNanos < stallNanos) {
      scheduleTimeoutCheck(Math.min(stallNanos - silentNanos, stallNanos));
      return;
    }
    boolean awaitsLeader = channel != null && oldest.getRoutingPartition() != null;
    boolean timedOut =
        handshakingChannel == null
            && silentNanos / (awaitsLeader ? timeoutFactor : 1) >= timeoutNanos;
    if (timedOut && awaitsLeader) {
      timeoutFactor = Math.min(2 * timeoutFactor, MAX_TIMEOUT_FACTOR);
    }
    if (timedOut || checkLeaderReplaced(oldest)) {
      closeAfterFailure(
          "no response for %d ms".formatted(TimeUnit.NANOSECONDS.toMillis(silentNanos)));
    } else {
      scheduleTimeoutCheck(STALL_CHECK_INTERVAL_NANOS);
    }
  }

  /**
   * Lets a stalled request leave a silent node as soon as another leader has been elected. A node
   * that answers on other connections, or still leads other partitions, is forwarding the request.
   * New connections, with their handshakes, would only delay it further. A connection that is not
   * established forwards nothing.
   */
  private boolean checkLeaderReplaced(Request request) {
    Partition partition = request.getRoutingPartition();
    Partition.Route route = partition == null ? null : partition.getRoute();
    if (route == null) {
      return false;
    }
    long silenceNanos = broker.getSilenceNanos();
    if (silenceNanos < STALL_NANOS) {
      return !isEstablished() && !route.leader().equals(broker);
    }
    broker.recordFailure();
    metadata.requestRefresh();
    return !route.leader().equals(broker)
        && (!isEstablished() || !broker.isLeading() || silenceNanos >= PROXY_STALL_NANOS);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    long nowNanos = System.nanoTime();
    // The only pending request was answered quickly, so the node has no backlog any more.
    if (pendingRequests.size() == 1
        && clusterQuery == null
        && nowNanos - lastProgressNanos < STALL_NANOS
        && idleBeforeRequest) {
      timeoutFactor = 1;
    }
    idleBeforeRequest = false;
    lastProgressNanos = nowNanos;
    broker.recordResponse(nowNanos);
    while (!closed && input.readableBytes() >= Integer.BYTES) {
      int frameBytes = input.getInt(input.readerIndex());
      if (frameBytes <= Integer.BYTES || frameBytes > MAX_RESPONSE_BYTES) {
        closeAfterFailure("not a Kafka response: frameBytes=" + frameBytes);
      } else if (input.readableBytes() < Integer.BYTES + frameBytes) {
        return;
      } else {
        ByteBuffer frame = input.nioBuffer(input.readerIndex() + Integer.BYTES, frameBytes);
        input.skipBytes(Integer.BYTES + frameBytes);
        handleFrame(new ByteBufferAccessor(frame));
      }
    }
    if (closed) {
      input.skipBytes(input.readableBytes());
    }
  }

  private void handleFrame(ByteBufferAccessor frame) {
    int correlationId = frame.readInt();
    Request request = clusterQuery != null ? clusterQuery : pendingRequests.peek();
    if (request == null || correlationId != expectedCorrelationId++) {
      closeAfterFailure("unexpected response: correlationId=" + correlationId);
      return;
    }
    for (int tagCount = frame.readUnsignedVarint(); tagCount > 0; tagCount--) {
      frame.readUnsignedVarint();
      frame.readByteBuffer(frame.readUnsignedVarint());
    }
    ApiMessage response = request.getApiKey().messageType.newResponse();
    response.read(frame, request.getVersion());
    String mismatch =
        response instanceof MetadataResponseData data ? metadata.identity.findMismatch(data) : null;
    if (mismatch != null) {
      broker.recordConnectFailure(/* refused= */ false);
      closeAfterFailure(mismatch);
    } else if (clusterQuery != null) {
      startRequests();
    } else {
      pendingRequests.remove();
      request.handleResponse(response);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    closeAfterFailure(
        expectedCorrelationId == 0
            ? CLOSED_BY_NODE + " before any response; check that both ends use TLS or neither"
            : CLOSED_BY_NODE);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeAfterException(cause);
  }
}
