package io.flotilla.cli.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.flotilla.bench.load.StockCredentials;
import io.flotilla.cli.local.LocalNode;
import io.flotilla.client.Credentials;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * One secure cluster. The user {@code payments} has ACLs and a certificate, and {@code viewer} has
 * the read-only role and no ACL. Both have the same password.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class SecurityIT {
  private static final String PASSWORD = "c\"orrect h\\orse";
  private static final String PAYLOAD = "card-4111111111111111";
  private static final String CA = " --tls-ca cluster/tls/ca.crt";
  private static final String OPERATOR =
      CA + " --tls-cert cluster/tls/admin.crt --tls-key cluster/tls/admin.key";
  private static final String VIEWER = CA + " --user viewer --password-file password";
  private static final String PAYMENTS = CA + " --user payments --password-file password";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir private static Path directory;
  private static TestCluster cluster;
  private static Path caFile;
  private static Credentials certificate;

  @BeforeAll
  static void startCluster() throws IOException, InterruptedException {
    cluster = new TestCluster(directory);
    cluster.runLocal(
        "start --secure --nodes 3 --groups 1 --base-port "
            + cluster.basePort
            + TestCluster.HEAP_OPTION);
    Files.writeString(directory.resolve("password"), "\uFEFF" + PASSWORD + "\r\n");
    runInParallel(
        "topic create orders" + OPERATOR,
        "user create payments --new-password-file password" + OPERATOR,
        "user create viewer --role read-only --new-password-file password" + OPERATOR,
        "tls issue --directory cluster/tls --user payments",
        "tls init --directory other --node 127.0.0.1");
    runInParallel(
        "acl grant payments write --topic ord*" + OPERATOR,
        "acl grant payments read --topic orders --consumer-group billing-*" + OPERATOR);
    caFile = directory.resolve("cluster/tls/ca.crt");
    certificate =
        Credentials.createForCertificate(
            caFile, caFile.resolveSibling("payments.crt"), caFile.resolveSibling("payments.key"));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void stockClientWorksWithScramAndWithACertificate() throws Exception {
    Credentials password = Credentials.createForPassword(caFile, "payments", PASSWORD);
    long offset = appendRecord(password);
    assertThat(appendRecord(certificate)).isEqualTo(offset + 1);
    assertThat(consumeFirstRecord(password, "billing-1")).isEqualTo(PAYLOAD);
    assertThat(consumeFirstRecord(certificate, "billing-2")).isEqualTo(PAYLOAD);
  }

  /** Older versions of librdkafka send a SCRAM nonce that deviates from the RFC. */
  @Test
  void kcatWorksWithScram() throws Exception {
    assumeTrue(KcatResizeScenarioIT.isKcatInstalled(), "kcat is not on PATH");
    List<String> command = new ArrayList<>(List.of("kcat", "-P", "-t", "orders"));
    for (String setting :
        List.of(
            "bootstrap.servers=" + cluster.getBootstrapServers(),
            "security.protocol=SASL_SSL",
            "ssl.ca.location=" + caFile,
            "sasl.mechanism=SCRAM-SHA-512",
            "sasl.username=payments",
            "sasl.password=" + PASSWORD)) {
      command.addAll(List.of("-X", setting));
    }
    cluster.startProcess(command).writeInput(PAYLOAD + "\n").assertExitCode(0);
  }

  @Test
  void clientWithoutCredentialsIsRefused() throws Exception {
    assertThatThrownBy(() -> appendRecord(new Credentials(caFile, null, null, null, null)))
        .hasRootCauseInstanceOf(AuthorizationException.class);
    assertCommandsFail(
        Map.of(
            "status",
            "This cluster requires TLS; give --tls-ca",
            "status" + CA,
            "The request has no credentials",
            "read orders" + CA,
            "The client has no valid credentials"));
    waitForLogLine("event=authentication_failed port=client", "The client sent no credentials");
  }

  @Test
  void wrongPasswordIsRefused() throws Exception {
    assertThatThrownBy(() -> appendRecord(Credentials.createForPassword(caFile, "viewer", "x")))
        .hasRootCauseInstanceOf(SaslAuthenticationException.class);
    Files.writeString(directory.resolve("wrong"), "x");
    String flags = CA + " --user viewer --password-file wrong";
    String message = "the user name or the password is invalid";
    assertCommandsFail(Map.of("status" + flags, message, "read orders" + flags, message));
    waitForLogLine("event=authentication_failed port=admin", "principal=\"viewer\"");
  }

  @Test
  void userWithoutTheAclIsRefused() throws Exception {
    assertThatThrownBy(
            () -> appendRecord(Credentials.createForPassword(caFile, "viewer", PASSWORD)))
        .hasRootCauseInstanceOf(TopicAuthorizationException.class);
    assertThatThrownBy(() -> consumeFirstRecord(certificate, "reporting"))
        .isInstanceOf(GroupAuthorizationException.class);
    waitForLogLine("event=access_denied port=client", "PRODUCE: WRITE on TOPIC 'orders'");
  }

  @Test
  void readOnlyUserCanInspectButNotChangeTheCluster() throws Exception {
    assertThat(cluster.runJson("acl list payments" + VIEWER).get("acls")).hasSize(3);
    assertCommandsFail(
        Map.of(
            "rebalance" + VIEWER,
            "User 'viewer' has the role READ_ONLY, but POST /v1/operations requires OPERATOR",
            "status" + PAYMENTS,
            "User 'payments' has the role NONE"));
    waitForLogLine("event=access_denied port=admin", "principal=\"viewer\"");
  }

  @Test
  void clientCertificateIsRefusedOnThePeerPort() throws IOException {
    var context = (JdkSslContext) certificate.createSslContext(SslProvider.JDK);
    int port = cluster.openCluster().getNode(1).getPeerAddress().port();
    try (Socket socket = context.context().getSocketFactory().createSocket("127.0.0.1", port)) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains("The peer port accepts only node certificates");
    }
    waitForLogLine("event=authentication_failed port=peer", "principal=\"payments\"");
  }

  @Test
  void nodeOfAnotherClusterIsRefused() throws Exception {
    // The node trusts both authorities, so the refusal is that of the cluster.
    Files.writeString(
        directory.resolve("both.crt"),
        Files.readString(caFile) + Files.readString(directory.resolve("other/ca.crt")));
    var node = new LocalNode(directory, cluster.basePort, 4);
    try (TestProcess server =
        cluster.startCommand(
            "server --node-id 4 --data-directory foreign --tls-ca both.crt --tls-cert other/127.0.0.1.crt --tls-key other/127.0.0.1.key --kafka-port %d --peer-port %d --admin-port %d --join %s"
                .formatted(
                    node.getKafkaAddress().port(),
                    node.getPeerAddress().port(),
                    node.getAdminAddress().port(),
                    cluster.openCluster().getNode(1).getPeerAddress()))) {
      waitForLogLine("port=peer", "it may belong to another cluster");
      await().atMost(TIMEOUT).until(() -> server.readErrors().contains("refused this node's"));
      assertThat(cluster.runJson("status" + OPERATOR).get("nodes")).hasSize(3);
    }
  }

  /** Last, because it leaves the cluster without a quorum. */
  @Test
  @Order(Integer.MAX_VALUE)
  void restartedNodeAuthenticatesWithoutTheCatalogAndLogsHoldNoSecret() throws Exception {
    cluster.startCommand("append orders" + PAYMENTS).writeInput(PAYLOAD).assertExitCode(0);
    cluster.killNodes(List.of(1, 2, 3));
    cluster.runLocal("start-node --node 1");
    assertThat(cluster.runJson("status" + VIEWER).get("stale").asBoolean()).isTrue();
    assertThat(readLogs())
        .containsPattern("event=admin_call port=admin .* principal=\"admin\" .*create_user")
        .doesNotContain(PASSWORD, "orrect", PAYLOAD, "stored_key", "PRIVATE KEY");
  }

  private static void runInParallel(String... commands) throws IOException, InterruptedException {
    List<TestProcess> processes = new ArrayList<>();
    for (String command : commands) {
      processes.add(cluster.startCommand(command));
    }
    for (TestProcess process : processes) {
      process.assertExitCode(0);
    }
  }

  private static void assertCommandsFail(Map<String, String> messagesByCommand)
      throws IOException, InterruptedException {
    Map<TestProcess, String> messagesByProcess = new HashMap<>();
    for (Map.Entry<String, String> entry : messagesByCommand.entrySet()) {
      messagesByProcess.put(cluster.startCommand(entry.getKey()), entry.getValue());
    }
    for (Map.Entry<TestProcess, String> entry : messagesByProcess.entrySet()) {
      assertThat(entry.getKey().assertExitCode(1).readErrors()).contains(entry.getValue());
    }
  }

  private static Map<String, Object> createSettings(Credentials credentials) throws IOException {
    Map<String, Object> settings = StockCredentials.createSettings(credentials);
    settings.put("bootstrap.servers", cluster.getBootstrapServers());
    return settings;
  }

  private static long appendRecord(Credentials credentials) throws Exception {
    try (var producer =
        new KafkaProducer<>(
            createSettings(credentials), new StringSerializer(), new StringSerializer())) {
      return producer.send(new ProducerRecord<>("orders", PAYLOAD)).get().offset();
    }
  }

  private static String consumeFirstRecord(Credentials credentials, String groupId)
      throws IOException {
    Map<String, Object> settings = createSettings(credentials);
    settings.putAll(Map.of("group.id", groupId, "auto.offset.reset", "earliest"));
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of("orders"));
      ConsumerRecords<String, String> records = consumer.poll(TIMEOUT);
      consumer.commitSync();
      return records.iterator().next().value();
    }
  }

  private static void waitForLogLine(String firstPart, String secondPart) {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                readLogs().lines().anyMatch(l -> l.contains(firstPart) && l.contains(secondPart)));
  }

  private static String readLogs() throws IOException {
    var logs = new StringBuilder();
    for (LocalNode node : cluster.openCluster().getNodes()) {
      logs.append(new String(Files.readAllBytes(node.getLogFile()), UTF_8));
    }
    return logs.toString();
  }
}
