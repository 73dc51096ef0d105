package io.flotilla.server.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.Transport;
import io.flotilla.server.runtime.NodeThread;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** A transport on its own node thread that records its events. */
final class TestPeer implements Transport.Listener, AutoCloseable {
  record ReceivedFrame(String senderAddress, byte[] frame) {}

  final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  final NodeThread nodeThread = new NodeThread("peer", fatalError::complete);
  final BlockingQueue<ReceivedFrame> frames = new LinkedBlockingQueue<>();
  final BlockingQueue<String> refusedAddresses = new LinkedBlockingQueue<>();
  final int port;
  final String address;
  final PeerTransport transport;

  TestPeer(int port, TransportOptions options) throws IOException {
    this.port = port;
    this.address = "127.0.0.1:" + port;
    try {
      transport =
          PeerTransport.start(
              nodeThread,
              new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
              address,
              /* tls= */ null,
              options);
    } catch (IOException e) {
      nodeThread.close();
      throw e;
    }
    setListener(this);
  }

  void setListener(Transport.Listener listener) throws IOException {
    nodeThread.callAndWait(
        () -> {
          transport.setListener(listener);
          return true;
        });
  }

  void sendFrame(String targetAddress, Lane lane, byte[] frame) {
    nodeThread.execute(() -> transport.send(targetAddress, lane, frame));
  }

  ReceivedFrame takeFrame() throws InterruptedException {
    ReceivedFrame frame = frames.poll(30, SECONDS);
    assertThat(frame).as("a frame at %s", address).isNotNull();
    return frame;
  }

  @Override
  public void handleFrame(String senderAddress, byte[] frame) {
    frames.add(new ReceivedFrame(senderAddress, frame));
  }

  /** A test marks the frames of the bulk lane by their size. */
  @Override
  public Lane findLane(byte[] frame) {
    return frame.length >= 1000 ? Lane.BULK : null;
  }

  @Override
  public void handleConnectionRefused(String refusedAddress) {
    refusedAddresses.add(refusedAddress);
  }

  @Override
  public void close() {
    nodeThread.close();
    transport.close();
  }
}
