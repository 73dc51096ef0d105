package io.flotilla.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.RequestUtils;

/** A blocking client whose requests and responses go through Kafka's generated classes. */
final class RawClient implements AutoCloseable {
  private static final int READ_TIMEOUT_MILLIS = 20_000;

  private record PendingRequest(ApiKeys api, short version, int correlationId) {}

  private final Socket socket;
  private final DataInputStream input;
  private final List<PendingRequest> pendingRequests = new ArrayList<>();
  private final List<CompletableFuture<Void>> backgroundSends = new ArrayList<>();
  private int nextCorrelationId;
  String clientId = "test";

  RawClient(int port) throws IOException {
    this(port, new Socket());
  }

  RawClient(int port, Socket socket) throws IOException {
    this.socket = socket;
    // A fixed buffer keeps the kernel from absorbing the responses that a test leaves unread.
    socket.setReceiveBufferSize(64 * 1024);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(socket.getInputStream());
  }

  static byte[] encodeRequest(ApiMessage body, int version, int correlationId) {
    return encodeRequest(body, version, correlationId, "test");
  }

  private static byte[] encodeRequest(
      ApiMessage body, int version, int correlationId, String clientId) {
    var header =
        new RequestHeaderData()
            .setRequestApiKey(body.apiKey())
            .setRequestApiVersion((short) version)
            .setCorrelationId(correlationId)
            .setClientId(clientId);
    short headerVersion = ApiKeys.forId(body.apiKey()).requestHeaderVersion((short) version);
    ByteBuffer frame = RequestUtils.serialize(header, headerVersion, body, (short) version);
    return ByteBuffer.allocate(4 + frame.remaining()).putInt(frame.remaining()).put(frame).array();
  }

  /** Returns the bytes of a request, whose response {@link #receiveResponse} then expects. */
  byte[] prepareRequest(ApiMessage body, int version) {
    int correlationId = nextCorrelationId++;
    pendingRequests.add(
        new PendingRequest(ApiKeys.forId(body.apiKey()), (short) version, correlationId));
    return encodeRequest(body, version, correlationId, clientId);
  }

  void sendRequest(ApiMessage body, int version) throws IOException {
    sendBytes(prepareRequest(body, version));
  }

  /** For bytes that the server may leave unread, or answer by closing the connection. */
  void sendInBackground(byte[] bytes) {
    Runnable send =
        () -> {
          try {
            sendBytes(bytes);
          } catch (IOException _) {
            // The next read fails too.
          }
        };
    backgroundSends.add(CompletableFuture.runAsync(send, Thread::startVirtualThread));
  }

  void sendBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  ByteBuffer receiveFrame() throws IOException {
    byte[] frame = new byte[input.readInt()];
    input.readFully(frame);
    return ByteBuffer.wrap(frame);
  }

  /** Checks the correlation ID, and that the generated class would encode the same bytes. */
  <T extends ApiMessage> T receiveResponse(Class<T> type) throws IOException {
    PendingRequest request = pendingRequests.removeFirst();
    ByteBuffer frame = receiveFrame();
    var reader = new ByteBufferAccessor(frame);
    var header =
        new ResponseHeaderData(reader, request.api().responseHeaderVersion(request.version()));
    assertThat(header.correlationId()).isEqualTo(request.correlationId());
    ByteBuffer bodyBytes = frame.slice();
    ApiMessage body = ApiMessageType.fromApiKey(request.api().id).newResponse();
    body.read(reader, request.version());
    assertThat(MessageUtil.toByteBufferAccessor(body, request.version()).buffer())
        .isEqualTo(bodyBytes);
    return type.cast(body);
  }

  <T extends ApiMessage> T call(ApiMessage body, int version, Class<T> type) throws IOException {
    sendRequest(body, version);
    return receiveResponse(type);
  }

  /** Receives a Produce response and returns its only partition. */
  ProduceResponseData.PartitionProduceResponse receiveAppendResult() throws IOException {
    var topics = receiveResponse(ProduceResponseData.class).responses();
    assertThat(topics).hasSize(1);
    var partitions = topics.iterator().next().partitionResponses();
    assertThat(partitions).hasSize(1);
    return partitions.getFirst();
  }

  ProduceResponseData.PartitionProduceResponse appendBatch(
      String topic, int partitionIndex, byte[] batch) throws IOException {
    sendRequest(TestRequests.createProduce(topic, partitionIndex, batch), 11);
    return receiveAppendResult();
  }

  boolean hasInput() throws IOException {
    return input.available() > 0;
  }

  void shutDownOutput() throws IOException {
    socket.shutdownOutput();
  }

  /** Returns the number of bytes received before the server closed the connection. */
  long readUntilClosed() throws IOException {
    long byteCount = 0;
    byte[] buffer = new byte[64 * 1024];
    try {
      for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
        byteCount += length;
      }
    } catch (SocketException _) {
      // The server resets a connection that it closes with unread input.
    }
    return byteCount;
  }

  @Override
  public void close() throws IOException {
    socket.close();
    // The file descriptor stays open until a blocked write has returned.
    backgroundSends.forEach(CompletableFuture::join);
  }
}
