package io.flotilla.kafka;

import static io.flotilla.kafka.TestBatches.createBatch;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flotilla.common.log.Topic;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Invalid input ends at most its own connection, while another client keeps appending. */
@Timeout(60)
class InvalidRequestTest {
  /** Requests for unknown topics are answered without a pause between refreshes. */
  @AutoClose private final TestServers servers = TestServers.startWithSilentCatalog();

  private final Topic topic = servers.cluster.createTopic("auth", 1);
  private RawClient otherClient;
  private long nextOffset;

  @BeforeEach
  void connectOtherClient() throws IOException {
    servers.cluster.createTopic("other-client", 1);
    otherClient = servers.connectClient();
  }

  static Stream<Arguments> listInvalidRequests() {
    // The headers are: API key, version, correlation ID and a null client ID.
    String produce = "0000 0003 00000001 ffff" + "ffff ffff 000003e8";
    return Stream.of(
        Arguments.of("HTTP", "GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII)),
        Arguments.of("negative length", parseHex("ffffffff")),
        Arguments.of("oversized length", parseHex("7fffffff")),
        Arguments.of("empty frame", createFrame("")),
        Arguments.of("unknown API", createFrame("03e7 0000 00000001 ffff")),
        Arguments.of(
            "Produce version 2", createFrame("0000 0002 00000001 ffff ffff 000003e8 00000000")),
        Arguments.of("client ID beyond the frame", createFrame("0003 0001 00000001 7fff")),
        Arguments.of("Metadata topic count", createFrame("0003 0001 00000001 ffff 7fffffff")),
        Arguments.of("endless varint", createFrame("0003 000c 00000001 ffff ffffffffffff")),
        Arguments.of("Produce topic count", createFrame(produce + "7fffffff")),
        Arguments.of("Produce partition count", createFrame(produce + "00000001 0001 61 7fffffff")),
        Arguments.of(
            "batch beyond the frame",
            createFrame(produce + "00000001 0001 61 00000001 00000000 7ffffff0")),
        Arguments.of(
            "oversized Metadata", createFrame("0003 0001 00000001 ffff" + "00".repeat(2 << 20))));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listInvalidRequests")
  void invalidRequestClosesOnlyItsConnection(String description, byte[] request)
      throws IOException {
    RawClient client = servers.connectClient();
    client.sendBytes(request);
    assertThat(client.readUntilClosed()).as(description).isZero();
    checkOtherClientAppends();
  }

  @Test
  void truncatedProduceStoresNothing() throws IOException {
    byte[] request =
        RawClient.encodeRequest(TestRequests.createProduce("auth", 0, createBatch(10)), 11, 0);
    for (int length = Integer.BYTES; length < request.length; length++) {
      byte[] truncated = Arrays.copyOf(request, length);
      assertThat(sendOnNewConnection(truncated)).isZero();
      ByteBuffer.wrap(truncated).putInt(length - Integer.BYTES);
      assertThat(sendOnNewConnection(truncated)).isZero();
    }
    assertThat(servers.cluster.getEndOffset(topic.partitionIds()[0])).isZero();
    checkOtherClientAppends();
  }

  @Test
  void mutatedRequestsAreAnsweredOrDisconnected() throws IOException {
    var createTopics = new CreateTopicsRequestData().setValidateOnly(true);
    createTopics.topics().add(new CreatableTopic().setName("a").setReplicationFactor((short) 0));
    List<byte[]> requests = new ArrayList<>();
    for (int version : new int[] {4, 7, 11}) {
      requests.add(
          RawClient.encodeRequest(
              TestRequests.createProduce("auth", 0, createBatch(10)), version, 0));
      requests.add(RawClient.encodeRequest(TestRequests.createFetch(topic, 0, 0), version + 5, 0));
      requests.add(RawClient.encodeRequest(TestRequests.createMetadata("auth"), version, 0));
    }
    requests.add(RawClient.encodeRequest(TestRequests.createListOffsets("auth", -1), 7, 0));
    requests.add(RawClient.encodeRequest(createTopics, 7, 0));
    var random = new Random(1);
    int answeredCount = 0;
    for (int i = 0; i < 2000; i++) {
      byte[] request = requests.get(random.nextInt(requests.size())).clone();
      for (int remainingCount = 1 << random.nextInt(5); remainingCount > 0; remainingCount--) {
        request[random.nextInt(Integer.BYTES, request.length)] = (byte) random.nextInt();
      }
      answeredCount += sendOnNewConnection(request) > 0 ? 1 : 0;
      checkOtherClientAppends();
    }
    assertThat(answeredCount).isBetween(100, 1900);
    await().until(() -> servers.cluster.getOpenReaderCount() == 0);
  }

  /** Returns the number of response bytes. */
  private long sendOnNewConnection(byte[] request) throws IOException {
    try (var client = new RawClient(servers.getPort(1))) {
      client.sendBytes(request);
      client.shutDownOutput();
      return client.readUntilClosed();
    }
  }

  private void checkOtherClientAppends() throws IOException {
    assertThat(otherClient.appendBatch("other-client", 0, createBatch(10)).baseOffset())
        .isEqualTo(nextOffset++);
  }

  private static byte[] createFrame(String hex) {
    byte[] content = parseHex(hex);
    return ByteBuffer.allocate(Integer.BYTES + content.length)
        .putInt(content.length)
        .put(content)
        .array();
  }

  private static byte[] parseHex(String hex) {
    return HexFormat.of().parseHex(hex.replace(" ", ""));
  }
}
