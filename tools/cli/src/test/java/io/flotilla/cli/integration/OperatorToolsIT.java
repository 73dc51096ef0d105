package io.flotilla.cli.integration;

import static org.apache.kafka.clients.admin.ScramMechanism.SCRAM_SHA_256;
import static org.apache.kafka.clients.admin.ScramMechanism.SCRAM_SHA_512;
import static org.apache.kafka.common.acl.AclOperation.ALL;
import static org.apache.kafka.common.acl.AclOperation.ALTER;
import static org.apache.kafka.common.acl.AclOperation.ALTER_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.CREATE;
import static org.apache.kafka.common.acl.AclOperation.DELETE;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclOperation.WRITE;
import static org.apache.kafka.common.acl.AclPermissionType.ALLOW;
import static org.apache.kafka.common.acl.AclPermissionType.DENY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.bench.load.StockCredentials;
import io.flotilla.client.Credentials;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialDeletion;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.ResourceNotFoundException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kafka's admin client and the command line, as an operator of one secure cluster. */
final class OperatorToolsIT {
  private static final String OPERATOR =
      " --tls-ca cluster/tls/ca.crt --tls-cert cluster/tls/admin.crt --tls-key cluster/tls/admin.key";

  @TempDir private static Path directory;
  private static TestCluster cluster;
  private static Path caFile;
  private static Admin operator;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new TestCluster(directory);
    cluster.runLocal(
        "start --secure --nodes 3 --groups 2 --base-port "
            + cluster.basePort
            + TestCluster.HEAP_OPTION);
    caFile = directory.resolve("cluster/tls/ca.crt");
    operator = Admin.create(createSettings(createOperatorCredentials()));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    operator.close();
    cluster.close();
  }

  @Test
  void producerAclsAllowCreationButNoDeletion() throws Exception {
    List<AclBinding> acls = createAcls("alice", "cards", WRITE, CREATE);
    operator.createAcls(acls).all().get();
    setPassword("alice", SCRAM_SHA_512, "secret");
    setPassword("alice", SCRAM_SHA_256, "secret");
    assertThat(describeAcls("alice")).containsExactlyInAnyOrderElementsOf(acls);

    try (Admin alice = Admin.create(createUserSettings("alice", "secret"))) {
      alice.createTopics(List.of(new NewTopic("cards-eu", 1, (short) 3))).all().get();
      assertThatThrownBy(() -> alice.deleteTopics(List.of("cards-eu")).all().get())
          .hasCauseInstanceOf(TopicAuthorizationException.class);
      assertThatThrownBy(() -> alice.createAcls(createAcls("alice", "cards", ALL)).all().get())
          .hasMessageContaining("role 'operator'");
    }
    appendRecords("alice", "cards-eu", 0, 1);

    assertThat(operator.deleteAcls(List.of(acls.getFirst().toFilter())).all().get())
        .containsExactly(acls.getFirst());
    assertThatThrownBy(() -> appendRecords("alice", "cards-eu", 0, 1))
        .hasRootCauseInstanceOf(TopicAuthorizationException.class);
  }

  @Test
  void aclsWithoutAnExactGrantAreRefused() throws Exception {
    var pattern = new ResourcePattern(ResourceType.TOPIC, "cards", PatternType.LITERAL);
    var entry = new AccessControlEntry("User:bob", "*", READ, ALLOW);
    Map.of(
            "DENY", new AclBinding(pattern, new AccessControlEntry("User:bob", "*", READ, DENY)),
            "host=192.0.2.1",
                new AclBinding(
                    pattern, new AccessControlEntry("User:bob", "192.0.2.1", READ, ALLOW)),
            "A user name",
                new AclBinding(pattern, new AccessControlEntry("User:*", "*", READ, ALLOW)),
            "'cards*'",
                new AclBinding(
                    new ResourcePattern(ResourceType.TOPIC, "cards*", PatternType.LITERAL), entry),
            "TRANSACTIONAL_ID",
                new AclBinding(
                    new ResourcePattern(ResourceType.TRANSACTIONAL_ID, "a", PatternType.LITERAL),
                    entry),
            "'manage'", createAcls("bob", "cards", ALTER).getFirst())
        .forEach(
            (message, acl) ->
                assertThatThrownBy(() -> operator.createAcls(List.of(acl)).all().get())
                    .hasMessageContaining(message));
    assertThat(describeAcls("bob")).isEmpty();
  }

  @Test
  void removalOfOneOperationRemovesItsWholePermission() throws Exception {
    List<AclBinding> management = createAcls("carol", "a", DELETE, CREATE, ALTER, ALTER_CONFIGS);
    List<AclBinding> all = createAcls("carol", "b", ALL);
    operator.createAcls(Stream.concat(management.stream(), all.stream()).toList()).all().get();
    assertThat(operator.deleteAcls(List.of(management.getFirst().toFilter())).all().get())
        .containsExactlyInAnyOrderElementsOf(management);
    assertThat(describeAcls("carol")).containsExactlyElementsOf(all);
    operator.deleteAcls(List.of(all.getFirst().toFilter())).all().get();
    assertThat(cluster.runJson("acl list carol" + OPERATOR).get("acls")).isEmpty();
  }

  @Test
  void removalFindsAnOperationThatIsListedAsAll() throws Exception {
    List<AclBinding> write = createAcls("frank", "c", WRITE);
    List<AclBinding> others = createAcls("frank", "c", READ, DELETE, CREATE, ALTER, ALTER_CONFIGS);
    operator.createAcls(write).all().get();
    operator.createAcls(others).all().get();
    assertThat(operator.deleteAcls(List.of(write.getFirst().toFilter())).all().get())
        .containsExactlyElementsOf(write);
    assertThat(describeAcls("frank")).containsExactlyInAnyOrderElementsOf(others);
  }

  @Test
  void removalFindsDescribeConfigs() throws Exception {
    List<AclBinding> acls = createAcls("grace", "d", AclOperation.DESCRIBE_CONFIGS);
    operator.createAcls(acls).all().get();
    operator.deleteAcls(List.of(acls.getFirst().toFilter())).all().get();
    assertThat(describeAcls("grace")).isEmpty();
  }

  @Test
  void passwordsAreReplacedAndDeletedByMechanism() throws Exception {
    for (ScramMechanism mechanism : List.of(SCRAM_SHA_256, SCRAM_SHA_512)) {
      setPassword("dave", mechanism, "former");
      setPassword("dave", mechanism, "secret");
    }
    try (Admin dave = Admin.create(createUserSettings("dave", "former"))) {
      assertThatThrownBy(() -> dave.listTopics().names().get())
          .hasCauseInstanceOf(SaslAuthenticationException.class);
    }
    var deletion = new UserScramCredentialDeletion("dave", SCRAM_SHA_256);
    operator.alterUserScramCredentials(List.of(deletion)).all().get();
    assertThat(operator.describeUserScramCredentials().all().get().get("dave").credentialInfos())
        .containsExactly(new ScramCredentialInfo(SCRAM_SHA_512, 4096));
    assertThatThrownBy(() -> operator.alterUserScramCredentials(List.of(deletion)).all().get())
        .hasCauseInstanceOf(ResourceNotFoundException.class);
  }

  @Test
  void protectedTopicCannotBeDeleted() throws Exception {
    cluster.runJson("topic create ledger --protect" + OPERATOR);
    assertThatThrownBy(() -> operator.deleteTopics(List.of("ledger")).all().get())
        .hasMessageContaining("--unprotect");
    assertThat(
            cluster
                .startCommand("topic delete ledger --yes" + OPERATOR)
                .assertExitCode(1)
                .readErrors())
        .contains("protected against deletion");
    assertThat(operator.listTopics().names().get()).contains("ledger");

    cluster.runJson("topic alter ledger --unprotect" + OPERATOR);
    operator.deleteTopics(List.of("ledger")).all().get();
  }

  @Test
  void lagCountsFromTheCommitOrTheStartOffset() throws Exception {
    String group = "billing/eu +1";
    cluster.runJson("topic create events --partitions 3" + OPERATOR);
    operator.createAcls(createAcls("erin", "events", WRITE)).all().get();
    setPassword("erin", SCRAM_SHA_256, "secret");
    setPassword("erin", SCRAM_SHA_512, "secret");
    var first = new TopicPartition("events", 0);
    var second = new TopicPartition("events", 1);
    appendRecords("erin", "events", 0, 10);
    appendRecords("erin", "events", 1, 20);
    operator.deleteRecords(Map.of(second, RecordsToDelete.beforeOffset(15))).all().get();
    cluster.runJson("acl grant erin read --topic events --consumer-group *" + OPERATOR);
    try (Admin erin = Admin.create(createUserSettings("erin", "secret"))) {
      for (String groupId : List.of(group, "audit")) {
        long offset = groupId.equals(group) ? 3 : 10;
        erin.alterConsumerGroupOffsets(
                groupId,
                Map.of(first, new OffsetAndMetadata(offset), second, new OffsetAndMetadata(offset)))
            .all()
            .get();
      }
    }

    assertThat(cluster.runJson("consumer lag" + OPERATOR).get("lags"))
        .map(row -> row.get("group").asString() + "=" + row.get("lag"))
        .containsExactly(group + "=12", "audit=5");
    assertThat(cluster.runJson("consumer lag audit" + OPERATOR).get("lags"))
        .map(
            row ->
                "%s %s %s %s"
                    .formatted(
                        row.get("partition"),
                        row.get("committed_offset"),
                        row.get("end_offset"),
                        row.get("lag")))
        .containsExactly("0 10 10 0", "1 10 20 5");
    assertThat(scrapeNodes())
        .contains("flotilla_consumer_lag_records{consumer_group=\"" + group + "\"} 12.0")
        .containsPattern("flotilla_client_connections [1-9]")
        .containsPattern("flotilla_certificate_expiry_time_seconds [1-9]");
    assertThat(
            cluster
                .startCommand("consumer lag absent/+%" + OPERATOR)
                .assertExitCode(1)
                .readErrors())
        .contains("'absent/+%' has no committed offsets");
  }

  private static String scrapeNodes() throws Exception {
    var context = (JdkSslContext) createOperatorCredentials().createSslContext(SslProvider.JDK);
    var text = new StringBuilder();
    try (HttpClient client = HttpClient.newBuilder().sslContext(context.context()).build()) {
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        var uri =
            URI.create(
                "https://%s/metrics"
                    .formatted(cluster.openCluster().getNode(nodeId).getAdminAddress()));
        text.append(
            client.send(HttpRequest.newBuilder(uri).build(), BodyHandlers.ofString()).body());
      }
    }
    return text.toString();
  }

  private static Credentials createOperatorCredentials() {
    return Credentials.createForCertificate(
        caFile, caFile.resolveSibling("admin.crt"), caFile.resolveSibling("admin.key"));
  }

  private static List<AclBinding> createAcls(
      String user, String prefix, AclOperation... operations) {
    var pattern = new ResourcePattern(ResourceType.TOPIC, prefix, PatternType.PREFIXED);
    return Stream.of(operations)
        .map(
            operation ->
                new AclBinding(
                    pattern, new AccessControlEntry("User:" + user, "*", operation, ALLOW)))
        .toList();
  }

  private static Collection<AclBinding> describeAcls(String user) throws Exception {
    var entryFilter =
        new AccessControlEntryFilter("User:" + user, null, AclOperation.ANY, AclPermissionType.ANY);
    return operator
        .describeAcls(new AclBindingFilter(ResourcePatternFilter.ANY, entryFilter))
        .values()
        .get();
  }

  private static void setPassword(String user, ScramMechanism mechanism, String password)
      throws Exception {
    var upsertion =
        new UserScramCredentialUpsertion(user, new ScramCredentialInfo(mechanism, 4096), password);
    operator.alterUserScramCredentials(List.of(upsertion)).all().get();
  }

  private static void appendRecords(String user, String topic, int partition, int recordCount)
      throws Exception {
    try (var producer =
        new KafkaProducer<>(
            createUserSettings(user, "secret"), new StringSerializer(), new StringSerializer())) {
      for (int index = 0; index < recordCount; index++) {
        producer.send(new ProducerRecord<>(topic, partition, null, "record")).get();
      }
    }
  }

  private static Map<String, Object> createUserSettings(String user, String password)
      throws IOException {
    return createSettings(Credentials.createForPassword(caFile, user, password));
  }

  private static Map<String, Object> createSettings(Credentials credentials) throws IOException {
    Map<String, Object> settings = StockCredentials.createSettings(credentials);
    settings.put("bootstrap.servers", cluster.getBootstrapServers());
    return settings;
  }
}
