package io.flotilla.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ListenerTest {
  private static final int CLIENT_COUNT = 40;

  /** Closes the accepted channels, and reports the count of the first poll. */
  private static final class AcceptCounter extends ChannelInboundHandlerAdapter {
    final CompletableFuture<Integer> firstPollCount = new CompletableFuture<>();
    private int acceptCount;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      acceptCount++;
      ((Channel) message).unsafe().closeForcibly();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      firstPollCount.complete(acceptCount);
    }
  }

  /** A handshake loop runs a key exchange between two polls. */
  @Test
  void onePollAcceptsManyConnections() throws Exception {
    var loops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    var counter = new AcceptCounter();
    List<Socket> clients = new ArrayList<>();
    try {
      Channel listener =
          KafkaServer.createBootstrap(new ChannelInboundHandlerAdapter())
              .group(loops)
              .option(ChannelOption.AUTO_READ, false)
              .handler(counter)
              .bind(InetAddress.getLoopbackAddress(), 0)
              .sync()
              .channel();
      var address = (InetSocketAddress) listener.localAddress();
      while (clients.size() < CLIENT_COUNT) {
        clients.add(new Socket(address.getAddress(), address.getPort()));
      }

      listener.config().setAutoRead(true);

      // The kernel can complete the latest connections after their clients have returned.
      assertThat(counter.firstPollCount.get(1, TimeUnit.MINUTES)).isGreaterThan(CLIENT_COUNT / 2);
    } finally {
      for (Socket client : clients) {
        client.close();
      }
      loops.shutdownGracefully(0, 1, TimeUnit.MINUTES).sync();
    }
  }
}
