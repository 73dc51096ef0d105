package io.flotilla.kafka.network;

import io.flotilla.security.UnauthenticatedChannels;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;

/**
 * Moves authenticated channels from their handshake loops to one serving loop, where each gets a
 * new {@link Connection}. Thread-safe.
 */
record ConnectionHandover(
    EventLoop eventLoop, ConnectionGroup group, RequestProcessor.Factory processorFactory) {

  /** What a connection passes to its successor, which takes ownership of {@code unreadBytes}. */
  record State(
      RequestProcessor processor,
      ByteBuf unreadBytes,
      long inputArrivalNanos,
      long previousResponseNanos) {}

  /** Called on the handshake loop. {@code connection} is suspended and has no pending response. */
  void moveConnection(Connection connection) {
    Channel channel = connection.getChannel();
    // The pending close of an evicted channel will run on the handshake loop.
    if (!UnauthenticatedChannels.isEvicted(channel)) {
      var _ = channel.deregister().addListener(_ -> registerChannel(connection));
    }
  }

  private void registerChannel(Connection predecessor) {
    Channel channel = predecessor.getChannel();
    if (!channel.isOpen()) {
      return;
    }
    State state = predecessor.detachFromChannel();
    // The listener is added first, so that it runs before the serving loop reads the socket.
    ChannelPromise registration = channel.newPromise();
    var _ =
        registration.addListener(
            result -> {
              if (result.isSuccess()) {
                new Connection(channel, group, processorFactory, state.processor(), null)
                    .attachToChannel(state);
              } else {
                state.unreadBytes().release();
              }
            });
    var _ = eventLoop.register(registration);
  }
}
