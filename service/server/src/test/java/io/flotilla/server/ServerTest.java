package io.flotilla.server;

import static io.flotilla.server.FreePorts.findFreePort;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.flotilla.server.admin.AdminWarmUp;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ServerTest {
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);

  @TempDir Path directory;
  private final List<ServerOptions> nodes = new ArrayList<>();
  private final List<Server> servers = new ArrayList<>();
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

  @BeforeAll
  static void loadAdminClasses() throws IOException {
    AdminWarmUp.loadClasses();
  }

  @BeforeEach
  void createOptions() throws IOException {
    int seedPort = findFreePort();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      nodes.add(
          ServerOptions.createBuilder(nodeId, directory.resolve("node" + nodeId))
              .setPorts(findFreePort(), nodeId == 1 ? seedPort : findFreePort(), findFreePort())
              .setJoinAddresses(List.of("127.0.0.1:" + seedPort))
              .setHost("host" + nodeId)
              .build());
    }
  }

  @AfterEach
  void stopServers() {
    servers.forEach(Server::close);
    if (!fatalErrors.isEmpty()) {
      throw new AssertionError("A node stopped with a fatal error", fatalErrors.getFirst());
    }
  }

  @Test
  void keepsAppendsAcrossStopOfOneServerAndRestartOfAll() throws Exception {
    startServers(nodes);
    initializeCluster();
    try (Admin admin = Admin.create(getClientSettings())) {
      admin.createTopics(List.of(new NewTopic(PARTITION.topic(), 1, (short) 3))).all().get();
    }
    appendRecords(0, 20);
    servers.getFirst().close();
    appendRecords(20, 40);

    stopServers();
    startServers(nodes);
    appendRecords(40, 60);

    assertThat(readRecords(60))
        .isEqualTo(IntStream.range(0, 60).mapToObj(ServerTest::getValue).toList());
  }

  @Test
  void namesPortInUseAndReleasesEverythingElse() throws IOException {
    ServerOptions options = nodes.getFirst();
    for (int port : new int[] {options.peerPort(), options.kafkaPort(), options.adminPort()}) {
      try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        assertThatIOException()
            .isThrownBy(() -> startServers(List.of(options)))
            .withMessageContainingAll(Integer.toString(port), "in use");
      }
    }
    startServers(List.of(options));
  }

  private void startServers(List<ServerOptions> serverOptions) throws IOException {
    for (ServerOptions options : serverOptions) {
      servers.add(Server.start(options, fatalErrors::add));
    }
  }

  private void initializeCluster() throws IOException, InterruptedException {
    String body = "{\"groups\": 1, \"expected_nodes\": 3, \"replication_factor\": 3}";
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + nodes.get(1).getAdminAddress() + "/v1/init"))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpResponse<String> response =
          client.send(request, HttpResponse.BodyHandlers.ofString(UTF_8));
      assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    }
  }

  private void appendRecords(int startOffset, int endOffset) throws Exception {
    try (var producer =
        new KafkaProducer<>(getClientSettings(), new StringSerializer(), new StringSerializer())) {
      for (int offset = startOffset; offset < endOffset; offset++) {
        var record = new ProducerRecord<String, String>(PARTITION.topic(), getValue(offset));
        assertThat(producer.send(record).get().offset()).isEqualTo(offset);
      }
    }
  }

  private List<String> readRecords(int recordCount) {
    List<String> values = new ArrayList<>();
    try (var consumer =
        new KafkaConsumer<>(
            getClientSettings(), new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(PARTITION));
      consumer.seek(PARTITION, 0);
      while (values.size() < recordCount) {
        consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
      }
    }
    return values;
  }

  private Map<String, Object> getClientSettings() {
    return Map.of(
        "bootstrap.servers",
        nodes.stream().map(ServerOptions::getKafkaAddress).collect(Collectors.joining(",")));
  }

  private static String getValue(int offset) {
    return "record " + offset;
  }
}
