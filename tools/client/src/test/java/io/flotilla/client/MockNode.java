package io.flotilla.client;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.RequestHeader;

/** A loopback listener that decodes requests with kafka-clients and passes them to the cluster. */
final class MockNode implements AutoCloseable {
  private final int nodeId;
  private volatile MockCluster cluster;
  private final ServerSocket listener = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();

  /** A frozen node accepts connections and discards requests. */
  volatile boolean frozen;

  volatile String zone;

  /** Runs outside the cluster's lock, after a request's execution and before its response. */
  volatile Consumer<ApiMessage> responseListener = _ -> {};

  MockNode(int nodeId, MockCluster cluster) throws IOException {
    this.nodeId = nodeId;
    this.cluster = cluster;
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  int getConnectionCount() {
    return sockets.size();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    closeConnections();
  }

  /** Gives this node's address to the node of {@code otherCluster} that has the same ID. */
  void reassignAddress(MockCluster otherCluster) throws IOException {
    cluster = otherCluster;
    closeConnections();
  }

  private void closeConnections() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        sockets.add(socket);
        Thread.ofPlatform().daemon().start(() -> serveConnection(socket));
      }
    } catch (IOException expected) {
      // The listener was closed.
    }
  }

  private void serveConnection(Socket socket) {
    Map<Integer, Long> fetchSession = new LinkedHashMap<>();
    try (socket) {
      socket.setTcpNoDelay(true);
      var input = new DataInputStream(socket.getInputStream());
      var output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      while (!listener.isClosed()) {
        byte[] bytes = new byte[input.readInt()];
        input.readFully(bytes);
        ByteBuffer frame = ByteBuffer.wrap(bytes);
        RequestHeader header = RequestHeader.parse(frame);
        ApiMessage request = header.apiKey().messageType.newRequest();
        request.read(new ByteBufferAccessor(frame), header.apiVersion());
        if (!frozen) {
          ApiMessage response = cluster.handleRequest(nodeId, request, fetchSession);
          responseListener.accept(request);
          byte[] body =
              MessageUtil.byteBufferToArray(
                  MessageUtil.toByteBufferAccessor(response, header.apiVersion()).buffer());
          output.writeInt(5 + body.length);
          output.writeInt(header.correlationId());
          output.writeByte(0);
          output.write(body);
          output.flush();
        }
      }
    } catch (IOException | InterruptedException expected) {
      // The connection was closed by the client or by a fault.
    }
  }
}
