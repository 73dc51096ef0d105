package io.flotilla.kafka.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
  private final EmbeddedChannel loopOwner = new EmbeddedChannel();
  private final HandshakeQueue queue = new HandshakeQueue(loopOwner.eventLoop());
  private final List<String> startedNames = new ArrayList<>();

  @BeforeEach
  void freezeTime() {
    loopOwner.freezeTime();
  }

  @Test
  void addressesAreServedInRoundRobinOrder() {
    for (String name : List.of("a1", "a2", "a3", "a4", "b1", "b2", "c1")) {
      acceptChannel(name).writeInbound(createHello());
    }

    loopOwner.runPendingTasks();

    assertThat(startedNames).containsExactly("a1", "b1", "c1", "a2", "b2", "a3", "a4");
  }

  @Test
  void startedChannelGetsItsQueuedBytesAndIsReadAgain() {
    EmbeddedChannel channel = acceptChannel("a1");
    ByteBuf hello = createHello();
    channel.writeInbound(hello);
    assertThat(channel.inboundMessages()).isEmpty();
    assertThat(channel.config().isAutoRead()).isFalse();

    loopOwner.advanceTimeBy(1, TimeUnit.SECONDS);
    loopOwner.runPendingTasks();
    loopOwner.advanceTimeBy(1, TimeUnit.MINUTES);
    loopOwner.runPendingTasks();

    assertThat(channel.inboundMessages()).containsExactly(hello);
    assertThat(channel.config().isAutoRead()).isTrue();
    assertThat(channel.isOpen()).isTrue();
  }

  @Test
  void disconnectedAndSilentClientsGetNoHandshake() {
    EmbeddedChannel silent = acceptChannel("a1");
    EmbeddedChannel disconnected = acceptChannel("a2");
    ByteBuf hello = createHello();
    disconnected.writeInbound(hello);
    acceptChannel("a3").writeInbound(createHello());
    disconnected.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);

    loopOwner.runPendingTasks();
    assertThat(silent.isOpen()).isTrue();
    loopOwner.advanceTimeBy(10, TimeUnit.SECONDS);
    loopOwner.runPendingTasks();

    assertThat(startedNames).containsExactly("a3");
    assertThat(hello.refCnt()).isZero();
    assertThat(disconnected.isOpen()).isFalse();
    assertThat(silent.isOpen()).isFalse();
  }

  @Test
  void queuedClientKeepsItsPositionBeyondTheTimeout() {
    for (String name : List.of("a1", "a2", "a3")) {
      acceptChannel(name).writeInbound(createHello());
    }
    EmbeddedChannel last = acceptChannel("a4");
    last.writeInbound(createHello());

    loopOwner.advanceTimeBy(1, TimeUnit.MINUTES);
    loopOwner.runPendingTasks();

    assertThat(startedNames).containsExactly("a1", "a2", "a3", "a4");
    assertThat(last.isOpen()).isTrue();
  }

  /** The first letter of {@code name} selects the address. */
  private EmbeddedChannel acceptChannel(String name) {
    var channel = new EmbeddedChannel();
    InetAddress address = InetAddress.ofLiteral("127.0.0." + (int) name.charAt(0));
    queue.addChannel(channel, address, () -> startedNames.add(name));
    return channel;
  }

  private static ByteBuf createHello() {
    return Unpooled.buffer().writeByte(22);
  }
}
