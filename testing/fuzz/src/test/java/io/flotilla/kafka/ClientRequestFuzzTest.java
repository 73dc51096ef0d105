package io.flotilla.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.read.ListAppender;
import com.code_intelligence.jazzer.api.BugDetectors;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Topic;
import io.flotilla.kafka.batch.BatchValidator;
import io.flotilla.kafka.batch.InvalidBatchException;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.provider.MethodSource;
import org.slf4j.LoggerFactory;

/** Client requests, sent to a server of this test on a loopback port, and their record batches. */
class ClientRequestFuzzTest {
  /** A request that takes longer is a poll, or a Produce without acknowledgment. */
  private static final int RESPONSE_TIMEOUT_MILLIS = 20;

  private static final int MAX_DECOMPRESSED_BYTES = 1 << 20;
  private static final ListAppender<ILoggingEvent> ERRORS = new ListAppender<>();
  private static final BatchValidator VALIDATOR = new BatchValidator();
  private static TestServers servers;
  private static Topic topic;
  private static RawClient otherClient;

  @BeforeAll
  static void startServers() throws IOException {
    ERRORS.start();
    ((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME)).addAppender(ERRORS);
    servers = TestServers.startWithSilentCatalog();
    topic = servers.cluster.createTopic("auth", 2);
    servers.cluster.validatingOnly = true;
    otherClient = servers.connectClient();
  }

  @AfterAll
  static void stopServers() throws IOException {
    servers.close();
  }

  static List<byte[]> listRequests() {
    var newTopic = new CreatableTopic().setName("a").setReplicationFactor((short) 3);
    newTopic.configs().add(new CreatableTopicConfig().setName("retention.ms").setValue("5"));
    var createTopics = new CreateTopicsRequestData();
    createTopics.topics().add(newTopic);
    var resource = new DescribeConfigsResource().setResourceType((byte) 2).setResourceName("auth");
    List<ApiMessage> bodies =
        List.of(
            TestRequests.createProduce("auth", 0, TestBatches.createIdempotentBatch(1, 0)),
            TestRequests.createFetch(topic, 0, 0, 1),
            TestRequests.createMetadata("auth"),
            TestRequests.createListOffsets("auth", -1),
            createTopics,
            new DescribeConfigsRequestData().setResources(List.of(resource)),
            new InitProducerIdRequestData().setTransactionalId(null),
            new OffsetForLeaderEpochRequestData(),
            new FindCoordinatorRequestData(),
            new DescribeClusterRequestData(),
            new ApiVersionsRequestData());
    List<byte[]> requests = new ArrayList<>();
    for (ApiMessage body :
        Stream.concat(bodies.stream(), GroupRequests.listRequests("group").stream()).toList()) {
      for (int version = body.lowestSupportedVersion();
          version <= body.highestSupportedVersion();
          version++) {
        byte[] frame = RawClient.encodeRequest(body, version, 1);
        requests.add(Arrays.copyOfRange(frame, Integer.BYTES, frame.length));
      }
    }
    return requests;
  }

  @MethodSource("listRequests")
  @FuzzTest(maxDuration = "60s")
  void answersOrDisconnects(byte[] request) throws IOException {
    if (request == null) {
      return;
    }
    // Jazzer reports a connection to anything but this server as a finding.
    try (var _ = BugDetectors.allowNetworkConnections(ClientRequestFuzzTest::isTestServer);
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), servers.getPort(1))) {
      // A reset leaves no port in TIME_WAIT.
      socket.setSoLinger(true, 0);
      socket.setSoTimeout(RESPONSE_TIMEOUT_MILLIS);
      socket
          .getOutputStream()
          .write(
              ByteBuffer.allocate(Integer.BYTES + request.length)
                  .putInt(request.length)
                  .put(request)
                  .array());
      DataInputStream input = new DataInputStream(socket.getInputStream());
      assertThat(input.readInt()).isGreaterThanOrEqualTo(Integer.BYTES);
      assertThat(input.readInt())
          .as("correlation ID")
          .isEqualTo(ByteBuffer.wrap(request).getInt(4));
    } catch (EOFException | SocketException | SocketTimeoutException _) {
      // The request was refused or has no immediate response.
    }

    assertThat(
            otherClient
                .call(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class)
                .errorCode())
        .isZero();
    assertThat(ERRORS.list)
        .map(event -> event + " " + ThrowableProxyUtil.asString(event.getThrowableProxy()))
        .isEmpty();
  }

  static Stream<byte[]> listBatches() {
    return Stream.of("none", "gzip", "snappy", "lz4", "zstd")
        .map(codec -> TestBatches.createBatch(codec, new byte[3], new byte[40]));
  }

  /** A batch that the server accepts must not break a stock consumer. */
  @MethodSource("listBatches")
  @FuzzTest(maxDuration = "60s")
  void acceptsOnlyBatchesThatKafkaDecodes(byte[] input) {
    if (input == null || input.length < RecordBatches.HEADER_BYTES) {
      return;
    }
    byte[] batch = TestBatches.modifyBatch(input, _ -> {});
    try {
      VALIDATOR.validateBatch(batch, MAX_DECOMPRESSED_BYTES);
    } catch (InvalidBatchException _) {
      return;
    }
    RecordBatches.setOffsetAndEpoch(batch, 0, 0, 0);
    assertThat(MemoryRecords.readableRecords(ByteBuffer.wrap(batch)).records())
        .map(record -> record.offset())
        .containsExactlyElementsOf(
            LongStream.range(0, RecordBatches.getRecordCount(batch, 0)).boxed().toList());
  }

  private static boolean isTestServer(String host, int port) {
    return host.matches("localhost|127\\.0\\.0\\.1") && port == servers.getPort(1);
  }
}
