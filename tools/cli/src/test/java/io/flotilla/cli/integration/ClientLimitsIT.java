package io.flotilla.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flotilla.common.log.RecordBatches;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each limit on clients, at its value and beyond it, on a node whose memory is far below what the
 * clients offer. Another client appends throughout, on one connection that must stay open.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class ClientLimitsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String JAVA_OPTIONS =
      "-Xmx128m -XX:MaxDirectMemorySize=128m -XX:ActiveProcessorCount=2";
  private static final int MAX_CONNECTIONS = 400;
  private static final int MAX_CONNECTIONS_PER_ADDRESS = 300;
  private static final int MAX_REQUEST_BYTES = 2 << 20;
  private static final int MAX_DECOMPRESSED_BYTES = 8 << 20;
  private static final int MAX_BUFFER_BYTES = 3 << 20;
  private static final int LARGE_VALUE_BYTES = 1_040_000;
  private static final MemoryRecords LARGE_BATCH =
      createBatch(Compression.NONE, 1, LARGE_VALUE_BYTES);
  private static final MemoryRecords SMALL_BATCH = createBatch(Compression.NONE, 1, 100);
  private static final byte[] FETCH_OF_LARGE_BATCH = KafkaSocket.encodeFetch("history");
  private static final byte[] SMALL_REQUEST = KafkaSocket.encodeProduce("load", 0, SMALL_BATCH);

  private final List<KafkaSocket> sockets = new ArrayList<>();
  private final AtomicLong acknowledgedCount = new AtomicLong();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private TestCluster cluster;
  private TestProcess server;
  private KafkaSocket steadySocket;
  private Future<?> steadyAppends;

  @BeforeAll
  void startServer(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    cluster = new TestCluster(directory);
    int port = cluster.basePort;
    String flags =
        ("server --node-id 1 --data-directory data --kafka-port %d --peer-port %d --admin-port %d --join 127.0.0.1:%d"
                + " --max-connections %d --max-request-bytes %d --max-decompressed-bytes %d --max-connection-buffer-bytes %d")
            .formatted(
                port,
                port + 348,
                port + 548,
                port + 348,
                MAX_CONNECTIONS,
                MAX_REQUEST_BYTES,
                MAX_DECOMPRESSED_BYTES,
                MAX_BUFFER_BYTES);
    List<String> command =
        new ArrayList<>(
            List.of("env", "FLOTILLA_JAVA_OPTIONS=" + JAVA_OPTIONS, TestCluster.LAUNCHER));
    command.addAll(List.of(flags.split(" ")));
    server = cluster.startProcess(command);
    cluster.runJson("init --groups 1 --expected-nodes 1 --replication-factor 1");
    cluster.runJson("topic create steady load history marker --partitions 2");
    steadySocket = new KafkaSocket("127.0.0.1", port);
    assertThat(appendBatches(steadySocket, KafkaSocket.encodeProduce("history", 0, LARGE_BATCH)))
        .containsExactly(Errors.NONE);
    steadyAppends = executor.submit(this::appendUntilClosed);
  }

  @AfterEach
  void checkServerAndCloseSockets() throws IOException {
    try {
      waitForSteadyAppends();
      assertThat(server.readErrors()).doesNotContain("OutOfMemory", "OutOfDirectMemory", "\tat ");
    } finally {
      for (KafkaSocket socket : sockets) {
        socket.close();
      }
      sockets.clear();
    }
  }

  @AfterAll
  void stopServer() throws IOException {
    cluster.close();
    executor.shutdownNow();
    if (steadySocket != null) {
      steadySocket.close();
    }
  }

  @Test
  void requestOfTheLimitIsStoredAndOneByteMoreClosesTheConnection() throws IOException {
    int paddingBytes =
        Integer.BYTES
            + MAX_REQUEST_BYTES
            - KafkaSocket.encodeProduce("load", 0, LARGE_BATCH, LARGE_BATCH).length;
    KafkaSocket socket = openSocket();
    assertThat(
            appendBatches(
                socket, KafkaSocket.encodeProduce("load", paddingBytes, LARGE_BATCH, LARGE_BATCH)))
        .containsExactly(Errors.NONE, Errors.NONE);
    assertThat(
            socket.isAnswered(
                KafkaSocket.encodeProduce("load", paddingBytes + 1, LARGE_BATCH, LARGE_BATCH)))
        .isFalse();
    assertThat(openSocket().isAnswered(ByteBuffer.allocate(100).putInt(Integer.MAX_VALUE).array()))
        .isFalse();
  }

  @Test
  void batchMayDecompressToTheLimitAndNoFurther() throws IOException {
    int overheadBytes =
        createBatch(Compression.NONE, 1, MAX_DECOMPRESSED_BYTES).sizeInBytes()
            - RecordBatches.HEADER_BYTES
            - MAX_DECOMPRESSED_BYTES;
    int valueBytes = MAX_DECOMPRESSED_BYTES - overheadBytes;
    KafkaSocket socket = openSocket();
    for (String codec : List.of("gzip", "snappy", "lz4", "zstd")) {
      Compression compression = Compression.of(codec).build();
      byte[] request =
          KafkaSocket.encodeProduce(
              "load",
              0,
              createBatch(compression, 1, valueBytes),
              createBatch(compression, 1, valueBytes + 1));
      assertThat(appendBatches(socket, request))
          .as(codec)
          .containsExactly(Errors.NONE, Errors.MESSAGE_TOO_LARGE);
    }
    MemoryRecords twiceTheHeap = createBatch(Compression.zstd().build(), 256, 1 << 20);
    assertThat(appendBatches(socket, KafkaSocket.encodeProduce("load", 0, twiceTheHeap)))
        .containsExactly(Errors.MESSAGE_TOO_LARGE);
  }

  @Test
  void connectionsAreAcceptedUpToTheLimitsOfTheAddressAndOfTheNode() throws IOException {
    openSockets("127.0.0.2", MAX_CONNECTIONS_PER_ADDRESS);
    assertThat(tryOpenSocket("127.0.0.2")).isFalse();
    // The steady client has one connection.
    openSockets("127.0.0.3", MAX_CONNECTIONS - MAX_CONNECTIONS_PER_ADDRESS - 1);
    assertThat(tryOpenSocket("127.0.0.4")).isFalse();
    waitForSteadyAppends();
    sockets.getFirst().close();
    openSockets("127.0.0.4", 1);
  }

  /** Runs first, because it expects records in every response, and so a free response budget. */
  @Order(1)
  @Test
  void connectionIsServedUpToItsBufferLimitAndPausedBeyondIt() throws IOException {
    KafkaSocket observer = openSocket();
    KafkaSocket socket = openSocket();
    int fittingCount = MAX_BUFFER_BYTES / LARGE_BATCH.sizeInBytes();
    int excessCount = 300;
    for (int fetchCount : new int[] {fittingCount, excessCount}) {
      for (int i = 0; i < fetchCount; i++) {
        socket.sendBytes(FETCH_OF_LARGE_BATCH);
      }
      socket.sendBytes(KafkaSocket.encodeProduce("marker", 0, SMALL_BATCH));
    }
    await().atMost(TIMEOUT).until(() -> fetchMarkerCount(observer) > 0);
    waitForSteadyAppends();
    assertThat(fetchMarkerCount(observer)).isEqualTo(1);

    for (int fetchCount : new int[] {fittingCount, excessCount}) {
      for (int i = 0; i < fetchCount; i++) {
        assertThat(socket.receiveFetch().records().sizeInBytes())
            .isEqualTo(LARGE_BATCH.sizeInBytes());
      }
      socket.receiveProduce();
    }
    await().atMost(TIMEOUT).until(() -> fetchMarkerCount(observer) == 2);
  }

  @Test
  void clientsThatStopReadingAreDisconnectedWhenMemoryIsExhausted() throws IOException {
    openSockets("127.0.0.2", 250);
    // The kernel buffers the first few responses of each connection.
    waitForLogMessage(
        "did not read its responses",
        () -> sockets.forEach(socket -> trySendBytes(socket, FETCH_OF_LARGE_BATCH)));
  }

  @Test
  void clientsThatStopSendingAreDisconnectedWhenMemoryIsExhausted() throws IOException {
    byte[] request = KafkaSocket.encodeProduce("load", 0, LARGE_BATCH, LARGE_BATCH);
    byte[] incompleteRequest = Arrays.copyOf(request, request.length - 1);
    openSockets("127.0.0.2", 150);
    sockets.forEach(socket -> executor.execute(() -> trySendBytes(socket, incompleteRequest)));
    waitForLogMessage("did not continue its request", () -> {});
  }

  @Test
  void floodOfTwiceTheHeapIsSlowedDownAndAnswered() throws Exception {
    int requestCount = 64;
    byte[] request = KafkaSocket.encodeProduce("load", 0, LARGE_BATCH);
    openSockets("127.0.0.2", 4);
    for (KafkaSocket socket : sockets) {
      executor.execute(
          () -> IntStream.range(0, requestCount).forEach(_ -> trySendBytes(socket, request)));
    }
    waitForSteadyAppends();
    for (KafkaSocket socket : sockets) {
      for (int i = 0; i < requestCount; i++) {
        assertThat(Errors.forCode(socket.receiveProduce().getFirst().errorCode()))
            .matches(error -> error == Errors.NONE || isOverload(error));
      }
    }
  }

  private Void appendUntilClosed() throws IOException, InterruptedException {
    byte[] request = KafkaSocket.encodeProduce("steady", 0, SMALL_BATCH);
    while (true) {
      assertThat(appendBatches(steadySocket, request)).containsExactly(Errors.NONE);
      acknowledgedCount.incrementAndGet();
      Thread.sleep(2);
    }
  }

  private void waitForSteadyAppends() throws IOException {
    long expectedCount = acknowledgedCount.get() + 20;
    await()
        .atMost(TIMEOUT)
        .until(() -> acknowledgedCount.get() >= expectedCount || steadyAppends.isDone());
    assertThat(steadyAppends).as(server.readErrors()).isNotDone();
  }

  private void waitForLogMessage(String text, Runnable repeatedStep) {
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              repeatedStep.run();
              return server.readErrors().contains(text) || !server.isRunning();
            });
  }

  private KafkaSocket openSocket() {
    openSockets("127.0.0.2", 1);
    return sockets.getLast();
  }

  /** Retries, because the server may still count connections that an earlier test has closed. */
  private void openSockets(String sourceHost, int count) {
    for (int i = 0; i < count; i++) {
      await()
          .pollInSameThread()
          .pollDelay(Duration.ZERO)
          .atMost(TIMEOUT)
          .until(() -> tryOpenSocket(sourceHost));
    }
  }

  private boolean tryOpenSocket(String sourceHost) throws IOException {
    var socket = new KafkaSocket(sourceHost, cluster.basePort);
    if (socket.isAnswered(SMALL_REQUEST)) {
      return sockets.add(socket);
    }
    socket.close();
    return false;
  }

  private static void trySendBytes(KafkaSocket socket, byte[] bytes) {
    try {
      socket.sendBytes(bytes);
    } catch (IOException _) {
      // The server has closed the connection, or the test has ended.
    }
  }

  private static long fetchMarkerCount(KafkaSocket socket) throws IOException {
    socket.sendBytes(KafkaSocket.encodeFetch("marker"));
    return socket.receiveFetch().highWatermark();
  }

  /** Returns the outcome for each partition. A stalled disk causes a retry and no test failure. */
  private static List<Errors> appendBatches(KafkaSocket socket, byte[] request) throws IOException {
    List<Errors> errors;
    do {
      socket.sendBytes(request);
      errors =
          socket.receiveProduce().stream()
              .map(result -> Errors.forCode(result.errorCode()))
              .toList();
    } while (errors.stream().anyMatch(ClientLimitsIT::isOverload));
    return errors;
  }

  private static boolean isOverload(Errors error) {
    return error == Errors.REQUEST_TIMED_OUT || error == Errors.NOT_ENOUGH_REPLICAS;
  }

  private static MemoryRecords createBatch(
      Compression compression, int recordCount, int valueBytes) {
    var records = new SimpleRecord[recordCount];
    Arrays.fill(records, new SimpleRecord(new byte[valueBytes]));
    return MemoryRecords.withRecords(compression, records);
  }
}
