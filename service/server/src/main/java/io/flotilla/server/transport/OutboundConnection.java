package io.flotilla.server.transport;

import io.flotilla.common.runtime.Lane;
import io.flotilla.server.runtime.NodeThread;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.ProtocolException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sending end of one lane to one peer, across reconnects. Owned by one event loop. */
final class OutboundConnection implements Connector.Callback {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutboundConnection.class);

  /** Frames of this total size are written at once, instead of after the current burst. */
  static final int WRITE_BYTES = 128 << 10;

  /**
   * A lost connection is reopened at once, because a refusal proves that the peer's process is
   * dead. An exiting process can still accept and then reset a connection, so this is tried more
   * than once. The limit prevents a busy loop with a peer that rejects the handshake.
   */
  private static final int MAX_PROBE_COUNT = 3;

  /** A connection that lasted this long renews the probes. */
  private static final long STABLE_CONNECTION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** What all connections of an event loop share. */
  record Context(
      NodeThread nodeThread,
      TransportOptions options,
      Connector connector,
      byte[] handshake,
      RoundTripMeter roundTrips) {}

  private enum State {
    DISCONNECTED,
    CONNECTING,
    CONNECTED,
    BACKING_OFF
  }

  private final Context context;
  private final HostAndPort address;
  private final Lane lane;
  private final Runnable refusalListener;
  private final FrameQueue queue = new FrameQueue();
  private State state = State.DISCONNECTED;
  private @Nullable Channel channel;
  private long connectNanos;
  private long sampledIntervalIndex;
  private int remainingProbeCount;
  private boolean flushScheduled;
  private boolean used;
  private boolean failureLogged;

  OutboundConnection(Context context, HostAndPort address, Lane lane, Runnable refusalListener) {
    this.context = context;
    this.address = address;
    this.lane = lane;
    this.refusalListener = refusalListener;
  }

  /** Returns false if the queue is full and {@code frame} was dropped. */
  boolean sendFrame(byte[] frame) {
    used = true;
    if (queue.getQueuedBytes() >= context.options().maxQueuedBytes()) {
      return false;
    }
    queue.addFrame(frame);
    if (state == State.DISCONNECTED) {
      connectOnDemand();
    } else if (queue.getQueuedBytes() >= WRITE_BYTES) {
      writeQueue();
    } else {
      scheduleFlush();
    }
    return true;
  }

  void awaitSent(Runnable callback) {
    queue.awaitRemoval(callback);
  }

  /** Closes the connection permanently if no frame was sent since the previous call. */
  boolean closeIfIdle() {
    if (used || !queue.isEmpty() || state == State.CONNECTING) {
      used = false;
      return false;
    }
    if (channel != null) {
      var _ = channel.close();
      channel = null;
    }
    return true;
  }

  /** Another node at the peer's former IP address would discard the frames and never close. */
  void closeIfMoved() {
    if (channel != null) {
      context.connector().closeIfMoved(address, channel);
    }
  }

  @Override
  public void handleConnected(Channel newChannel) {
    state = State.CONNECTED;
    channel = newChannel;
    connectNanos = context.nodeThread().getNanoTime();
    failureLogged = false;
    newChannel.closeFuture().addListener(_ -> context.nodeThread().execute(this::handleClosed));
    queue.prependFrame(context.handshake());
    writeQueue();
  }

  @Override
  public void handleConnectFailure(Throwable cause) {
    if (!failureLogged) {
      failureLogged = true;
      LOGGER.info(
          "Cannot connect to a peer: address={} lane={} cause={}", address, lane, cause.toString());
    }
    boolean refused = Connector.isRefusal(cause);
    if (refused) {
      remainingProbeCount = 0;
    }
    handleDisconnected();
    if (refused) {
      refusalListener.run();
    }
  }

  private void handleClosed() {
    if (channel == null) {
      return; // Closed by closeIfIdle.
    }
    channel = null;
    if (context.nodeThread().getNanoTime() - connectNanos >= STABLE_CONNECTION_NANOS) {
      remainingProbeCount = MAX_PROBE_COUNT;
    }
    handleDisconnected();
  }

  /** Drops the queued frames: they are stale, and the first can be partly written. */
  private void handleDisconnected() {
    queue.clear();
    if (remainingProbeCount > 0) {
      remainingProbeCount--;
      connect();
    } else {
      state = State.BACKING_OFF;
      context
          .nodeThread()
          .schedule(context.options().reconnectBackoff().toNanos(), this::endBackoff);
    }
  }

  private void endBackoff() {
    state = State.DISCONNECTED;
    if (!queue.isEmpty()) {
      connectOnDemand();
    }
  }

  private void connectOnDemand() {
    remainingProbeCount = MAX_PROBE_COUNT;
    connect();
  }

  private void connect() {
    state = State.CONNECTING;
    context.connector().connect(address, lane, new OutboundHandler(), this);
  }

  /** The flush runs after the tasks that are already queued, so a burst becomes one write. */
  private void scheduleFlush() {
    if (!flushScheduled && state == State.CONNECTED) {
      flushScheduled = true;
      context
          .nodeThread()
          .execute(
              () -> {
                flushScheduled = false;
                writeQueue();
              });
    }
  }

  private void writeQueue() {
    if (channel == null || queue.isEmpty() || !channel.isWritable()) {
      return;
    }
    while (!queue.isEmpty() && channel.isWritable()) {
      var _ = channel.write(queue.takeChunk(channel.alloc()), channel.voidPromise());
    }
    channel.flush();
    if (lane == Lane.REPLICATION) {
      sampleRoundTrip();
    }
  }

  private void sampleRoundTrip() {
    long intervalIndex = RoundTripMeter.getIntervalIndex(context.nodeThread().getNanoTime());
    if (intervalIndex != sampledIntervalIndex
        && channel instanceof EpollSocketChannel socket
        && socket.isActive()) {
      sampledIntervalIndex = intervalIndex;
      context
          .roundTrips()
          .recordSample(intervalIndex, TimeUnit.MICROSECONDS.toNanos(socket.tcpInfo().rtt()));
    }
  }

  private final class OutboundHandler extends ConnectionHandler {
    OutboundHandler() {
      super(context.nodeThread());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext handlerContext, ByteBuf source)
        throws ProtocolException {
      throw new ProtocolException("The address is not the peer port of a node: " + address);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext handlerContext) {
      if (handlerContext.channel().isWritable()) {
        scheduleFlush();
      }
    }
  }
}
