package io.flotilla.server.transport;

import static io.flotilla.server.FreePorts.findFreePort;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.Transport;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;

@Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
class PeerTransportTest {
  private static final TransportOptions OPTIONS = TransportOptions.createDefault(1L << 30);
  private static final byte[] FRAME = {1, 2, 3};

  private final List<TestPeer> peers = new ArrayList<>();
  private TestPeer sender;
  private TestPeer receiver;

  @BeforeEach
  void startPeers() throws IOException {
    sender = startPeer(findFreePort(), OPTIONS);
    receiver = startPeer(findFreePort(), OPTIONS);
  }

  @AfterEach
  void stopPeers() {
    peers.forEach(TestPeer::close);
    assertThat(sender.fatalError).isNotDone();
  }

  @Test
  void deliversFramesInOrderIncludingThoseQueuedWhileConnecting() throws Exception {
    Random random = new Random(1);
    List<byte[]> frames = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      frames.add(new byte[random.nextInt(i % 100 == 0 ? 500_000 : 2000)]);
    }
    frames.add(new byte[Transport.MAX_FRAME_BYTES]);
    frames.forEach(random::nextBytes);
    frames.forEach(frame -> sender.sendFrame(receiver.address, Lane.BULK, frame));

    for (byte[] frame : frames) {
      TestPeer.ReceivedFrame received = receiver.takeFrame();
      assertThat(received.senderAddress()).isEqualTo(sender.address);
      assertThat(Arrays.mismatch(received.frame(), frame)).isEqualTo(-1);
    }
  }

  @Test
  void bulkLaneReadsABoundedAmountWhileNodeThreadIsBlocked() throws Exception {
    byte[] frame = new byte[1 << 20];
    byte[] encodedFrame = encodeFrames(frame);
    var writtenCount = new AtomicInteger();
    var blocker = new CompletableFuture<Void>();
    try (Socket socket = new Socket()) {
      socket.setSendBufferSize(1 << 16);
      socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), receiver.port));
      socket.getOutputStream().write(encodeFrames(Handshake.encodeFrame(sender.address), frame));
      receiver.takeFrame();
      // The connection moves in the tasks that follow the delivery.
      for (int i = 0; i < 4; i++) {
        receiver.nodeThread.callAndWait(() -> true);
      }
      receiver.nodeThread.execute(blocker::join);
      var writer =
          new FutureTask<>(
              () -> {
                for (; writtenCount.get() < 100; writtenCount.incrementAndGet()) {
                  socket.getOutputStream().write(encodedFrame);
                }
                return true;
              });
      new Thread(writer).start();
      while (writtenCount.get() < 5) {
        Thread.sleep(10);
      }
      Thread.sleep(500);
      assertThat(writtenCount.get()).isLessThan(60);

      blocker.complete(null);
      writer.get();
      for (int i = 0; i < 100; i++) {
        assertThat(receiver.takeFrame().frame()).hasSameSizeAs(frame);
      }
    } finally {
      blocker.complete(null);
    }
  }

  @Test
  void resolvesHostNames() throws Exception {
    sender.sendFrame("not an address", Lane.CONTROL, FRAME);
    sender.sendFrame("localhost:" + receiver.port, Lane.BULK, FRAME);
    assertThat(receiver.takeFrame().frame()).isEqualTo(FRAME);
    sender.sendFrame("localhost:" + receiver.port, Lane.CONTROL, FRAME);

    assertThat(receiver.takeFrame().frame()).isEqualTo(FRAME);
  }

  @Test
  void reportsStoppedPeerWithoutFurtherFramesAndReconnectsAfterRestart() throws Exception {
    sender.sendFrame(receiver.address, Lane.CONTROL, FRAME);
    receiver.takeFrame();

    receiver.close();
    assertThat(sender.refusedAddresses.take()).isEqualTo(receiver.address);

    TestPeer restarted = startPeer(receiver.port, OPTIONS);
    sender.sendFrame(receiver.address, Lane.CONTROL, FRAME);
    assertThat(restarted.takeFrame().frame()).isEqualTo(FRAME);
  }

  @Test
  void dropsFramesAndReplacesConnectionWhenPeerDoesNotRead() throws Exception {
    try (ServerSocket listener = openListener()) {
      for (int i = 0; i < 100; i++) {
        sender.sendFrame(getAddress(listener), Lane.BULK, new byte[1 << 20]);
      }

      try (Socket stalled = listener.accept();
          Socket replacement = listener.accept()) {
        assertThat(sender.transport.getDroppedFrameCount()).isBetween(50L, 68L);
        assertThat(replacement.getPort()).isNotEqualTo(stalled.getPort());
        assertThat(sender.refusedAddresses).isEmpty();
      }
    }
  }

  @Test
  void usesOneConnectionPerLaneAndClosesItWhenIdle() throws Exception {
    Duration timeout = Duration.ofSeconds(10);
    Duration idleTimeout = Duration.ofMillis(100);
    TestPeer peer =
        startPeer(
            findFreePort(), new TransportOptions(1000, timeout, timeout, timeout, idleTimeout));
    byte[] expectedBytes = encodeFrames(Handshake.encodeFrame(peer.address), FRAME);
    try (ServerSocket listener = openListener()) {
      for (Lane lane : Lane.values()) {
        peer.sendFrame(getAddress(listener), lane, FRAME);
        try (Socket socket = listener.accept()) {
          assertThat(socket.getInputStream().readAllBytes()).isEqualTo(expectedBytes);
        }
      }
    }
    assertConnectionIsClosed(peer, new byte[0]);
  }

  @Test
  void closesConnectionWithInvalidHandshakeAndKeepsServing() throws Exception {
    byte[] newerHandshake = Handshake.encodeFrame(sender.address);
    newerHandshake[7]++;

    assertConnectionIsClosed(receiver, "GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
    assertConnectionIsClosed(receiver, encodeFrames(newerHandshake, FRAME));
    assertConnectionIsClosed(receiver, encodeFrames(Handshake.encodeFrame("no port"), FRAME));

    assertThat(receiver.frames).isEmpty();
    sender.sendFrame(receiver.address, Lane.CONTROL, FRAME);
    assertThat(receiver.takeFrame().frame()).isEqualTo(FRAME);
  }

  @Test
  void stopsNodeAfterExceptionInListener() throws Exception {
    RuntimeException error = new IllegalStateException("test");
    receiver.setListener(
        new Transport.Listener() {
          @Override
          public void handleFrame(String senderAddress, byte[] frame) {
            throw error;
          }

          @Override
          public void handleConnectionRefused(String address) {}
        });
    sender.sendFrame(receiver.address, Lane.CONTROL, FRAME);

    assertThat(receiver.fatalError.get(30, SECONDS)).isSameAs(error);
  }

  @Test
  void namesPortThatIsInUse() {
    assertThatIOException()
        .isThrownBy(() -> startPeer(receiver.port, OPTIONS))
        .withMessageContaining("--peer-port %d", receiver.port);
  }

  private TestPeer startPeer(int port, TransportOptions options) throws IOException {
    TestPeer peer = new TestPeer(port, options);
    peers.add(peer);
    return peer;
  }

  private static void assertConnectionIsClosed(TestPeer peer, byte[] input) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), peer.port)) {
      socket.getOutputStream().write(input);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  private static byte[] encodeFrames(byte[]... frames) {
    return ByteBufUtil.getBytes(FrameDecoderTest.encodeFrames(List.of(frames)));
  }

  private static ServerSocket openListener() throws IOException {
    return new ServerSocket(findFreePort(), 10, InetAddress.getLoopbackAddress());
  }

  private static String getAddress(ServerSocket listener) {
    return "127.0.0.1:" + listener.getLocalPort();
  }
}
