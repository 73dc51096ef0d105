package io.flotilla.cli.integration;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;

/** A blocking Kafka connection without retries, which a test can also leave unread. */
final class KafkaSocket implements AutoCloseable {
  private static final short PRODUCE_VERSION = 8;
  private static final short FETCH_VERSION = 11;

  private final Socket socket = new Socket();
  private final DataInputStream input;

  /** {@code sourceHost} is a loopback address, by which the server tells clients apart. */
  KafkaSocket(String sourceHost, int port) throws IOException {
    // A fixed buffer keeps the kernel from absorbing the unread responses.
    socket.setReceiveBufferSize(64 << 10);
    socket.setSoTimeout(120_000);
    socket.bind(new InetSocketAddress(sourceHost, 0));
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    input = new DataInputStream(socket.getInputStream());
  }

  /**
   * Encodes {@code batches} for partitions 0, 1 and so on. The client ID has {@code paddingBytes}.
   */
  static byte[] encodeProduce(String topic, int paddingBytes, MemoryRecords... batches) {
    var topicData = new ProduceRequestData.TopicProduceData().setName(topic);
    for (MemoryRecords batch : batches) {
      topicData
          .partitionData()
          .add(
              new ProduceRequestData.PartitionProduceData()
                  .setIndex(topicData.partitionData().size())
                  .setRecords(batch));
    }
    var body = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(120_000);
    body.topicData().add(topicData);
    return encodeFrame(body, PRODUCE_VERSION, "c".repeat(paddingBytes));
  }

  /** Encodes a request for the first batch of partition 0. */
  static byte[] encodeFetch(String topic) {
    var position = new FetchRequestData.FetchPartition().setPartitionMaxBytes(1);
    var body =
        new FetchRequestData()
            .setTopics(
                List.of(
                    new FetchRequestData.FetchTopic()
                        .setTopic(topic)
                        .setPartitions(List.of(position))));
    return encodeFrame(body, FETCH_VERSION, "");
  }

  void sendBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  /** Returns false if the server closes the connection instead of answering {@code frame}. */
  boolean isAnswered(byte[] frame) throws IOException {
    try {
      sendBytes(frame);
      receiveBody();
      return true;
    } catch (EOFException | SocketException _) {
      return false;
    }
  }

  List<PartitionProduceResponse> receiveProduce() throws IOException {
    return new ProduceResponseData(receiveBody(), PRODUCE_VERSION)
        .responses()
        .iterator()
        .next()
        .partitionResponses();
  }

  FetchResponseData.PartitionData receiveFetch() throws IOException {
    return new FetchResponseData(receiveBody(), FETCH_VERSION)
        .responses()
        .getFirst()
        .partitions()
        .getFirst();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private ByteBufferAccessor receiveBody() throws IOException {
    byte[] frame = new byte[input.readInt()];
    input.readFully(frame);
    return new ByteBufferAccessor(ByteBuffer.wrap(frame).position(Integer.BYTES));
  }

  private static byte[] encodeFrame(ApiMessage body, short version, String clientId) {
    var header = new RequestHeader(ApiKeys.forId(body.apiKey()), version, clientId, 0);
    byte[] request =
        Utils.toArray(RequestUtils.serialize(header.data(), header.headerVersion(), body, version));
    return ByteBuffer.allocate(Integer.BYTES + request.length)
        .putInt(request.length)
        .put(request)
        .array();
  }
}
