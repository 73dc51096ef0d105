package io.flotilla.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flotilla.common.backup.BackupResponse;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.Connectivity;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.Grant;
import io.flotilla.common.security.Permission;
import io.flotilla.common.security.ResourceType;
import io.flotilla.common.security.Role;
import io.flotilla.common.security.User;
import io.flotilla.kafka.protocol.Api;
import io.flotilla.schema.FormatVersion;
import io.flotilla.security.CertificateAuthority;
import io.flotilla.security.CertificateKind;
import io.flotilla.security.NodeTls;
import io.flotilla.security.Passwords;
import io.flotilla.security.TlsFiles;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.EnvelopeResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFirstMessage;
import org.apache.kafka.common.security.scram.internals.ScramSaslClient;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class AuthorizationTest {
  private static final String TOPIC = AuthorizationCases.TOPIC;
  private static final String DENIAL_PATTERN = "(?s).*[eE]rrorCode=(29|30|31)\\b.*";

  private static NodeTls tls;
  private static TlsFiles userFiles;
  private static TestServers servers;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws IOException {
    CertificateAuthority authority = CertificateAuthority.create(directory);
    List<String> hosts = List.of("127.0.0.1");
    tls =
        NodeTls.start(
            authority.issueCertificate("n", CertificateKind.NODE, hosts, 90), "127.0.0.1");
    userFiles = authority.issueCertificate("alice", CertificateKind.USER, List.of(), 90);
    KafkaServerOptions options = TestServers.DEFAULT_OPTIONS;
    servers = new TestServers(options.connectionLimits(), options.apiLimits(), tls);
    servers.cluster.createTopic(TOPIC, 1);
    commitFirstOffset();
  }

  /** Creates the consumer group, so that there is something to deny and to omit. */
  private static void commitFirstOffset() throws IOException {
    setGrants(AuthorizationCases.listRequiredGrants(Api.OFFSET_COMMIT));
    try (RawClient client = connectClient(/* withCertificate= */ true)) {
      callApi(client, Api.FIND_COORDINATOR);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> callApi(client, Api.OFFSET_COMMIT).contains("errorCode=0"));
    }
  }

  private static String callApi(RawClient client, Api api) throws IOException {
    client.sendRequest(AuthorizationCases.createBody(api), AuthorizationCases.getVersion(api));
    return client.receiveResponse(ApiMessage.class).toString();
  }

  @AfterAll
  static void stopServers() throws IOException {
    servers.close();
    tls.close();
  }

  @ParameterizedTest
  @EnumSource(Api.class)
  void everyApiRequiresItsPermissions(Api api) throws IOException {
    for (Grant missing : AuthorizationCases.listRequiredGrants(api)) {
      setGrants(AuthorizationCases.listGrantsWithout(missing));
      try (RawClient client = connectClient(/* withCertificate= */ true)) {
        String response = callApi(client, api);
        if (api == Api.LIST_GROUPS || api == Api.DESCRIBE_LOG_DIRS) {
          assertThat(response).doesNotContain(missing.pattern());
          setGrants(List.of(missing));
          assertThat(callApi(client, api)).contains(missing.pattern());
        } else {
          assertThat(response).as("without %s", missing).matches(DENIAL_PATTERN);
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.MATCH_NONE, names = "API_VERSIONS|SASL_.*")
  void everyApiRequiresAuthentication(Api api) throws IOException {
    setGrants(List.of());
    ApiMessage body = AuthorizationCases.createBody(api);
    try (RawClient client = connectClient(/* withCertificate= */ false)) {
      client.sendRequest(body, AuthorizationCases.getVersion(api));
      if (api == Api.PRODUCE || api == Api.FETCH) {
        assertThatThrownBy(client::receiveFrame).isInstanceOf(IOException.class);
      } else {
        assertThat(client.receiveResponse(ApiMessage.class).toString()).matches(DENIAL_PATTERN);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(Role.class)
  void backupRequiresOperatorRole(Role role) throws IOException {
    List<Grant> grants =
        Stream.of(Permission.values()).map(permission -> createGrant("*", permission)).toList();
    servers.cluster.setAccessPolicy(
        new AccessPolicy(Map.of("alice", new User("alice", role, List.of(), grants))));
    try (RawClient client = connectClient(/* withCertificate= */ true)) {
      var response =
          client.call(AuthorizationCases.createBody(Api.BACKUP), 0, EnvelopeResponseData.class);
      Class<?> expectedType =
          role == Role.OPERATOR ? BackupResponse.Catalog.class : BackupResponse.Failure.class;
      assertThat(BackupResponse.CODEC.decode(response.responseData())).isInstanceOf(expectedType);
    }
  }

  @ParameterizedTest
  @EnumSource(Role.class)
  void quotaAndUserApisRequireOperatorRole(Role role) throws IOException {
    servers.cluster.setAccessPolicy(
        new AccessPolicy(Map.of("alice", new User("alice", role, List.of(), List.of()))));
    try (RawClient client = connectClient(/* withCertificate= */ true)) {
      for (Api api :
          List.of(
              Api.ALTER_CLIENT_QUOTAS,
              Api.DESCRIBE_CLIENT_QUOTAS,
              Api.DESCRIBE_ACLS,
              Api.CREATE_ACLS,
              Api.DELETE_ACLS,
              Api.DESCRIBE_USER_SCRAM_CREDENTIALS,
              Api.ALTER_USER_SCRAM_CREDENTIALS)) {
        assertThat(callApi(client, api).matches(DENIAL_PATTERN)).isEqualTo(role != Role.OPERATOR);
      }
    }
    assertThat(servers.cluster.getView().findAccessPolicy().getQuotas())
        .hasSize(role == Role.OPERATOR ? 1 : 0);
  }

  @Test
  void revocationAppliesToOpenConnectionsAndFetchSessions() throws IOException {
    setGrants(List.of(createGrant("secr*", Permission.WRITE), createGrant("*", Permission.READ)));
    try (RawClient client = connectClient(/* withCertificate= */ true)) {
      assertThat(client.appendBatch(TOPIC, 0, AuthorizationCases.createBatch()).errorCode())
          .isZero();
      var fetch = (FetchRequestData) AuthorizationCases.createBody(Api.FETCH);
      int sessionId =
          client.call(fetch.setSessionEpoch(0), 12, FetchResponseData.class).sessionId();
      assertThat(sessionId).isPositive();

      setGrants(List.of(createGrant("other*", Permission.WRITE)));
      assertThat(client.appendBatch(TOPIC, 0, AuthorizationCases.createBatch()).errorCode())
          .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED.code());
      var incremental = new FetchRequestData().setSessionId(sessionId).setSessionEpoch(1);
      assertThat(client.call(incremental, 12, FetchResponseData.class).errorCode())
          .isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
      assertThat(listTopics(client)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"deletion", "revocation", "addition"})
  void waitingFetchGetsLaterRecordsOnlyWithItsGrant(String change) throws IOException {
    String topic = "waiting-" + change;
    servers.cluster.createTopic(topic, 1);
    Grant read = createGrant(topic, Permission.READ);
    Grant write = createGrant(topic, Permission.WRITE);
    setGrants(List.of(read));
    try (RawClient reader = connectClient(/* withCertificate= */ true)) {
      await().atMost(Duration.ofMinutes(1)).until(() -> servers.cluster.getOpenReaderCount() == 0);
      var fetch = (FetchRequestData) AuthorizationCases.createBody(Api.FETCH);
      fetch.topics().getFirst().setTopic(topic).partitions().getFirst().setPartitionMaxBytes(1000);
      reader.sendRequest(fetch.setMinBytes(1).setMaxWaitMs(30_000), 12);
      await().atMost(Duration.ofMinutes(1)).until(() -> servers.cluster.getOpenReaderCount() == 1);

      if (change.equals("deletion")) {
        servers.cluster.setAccessPolicy(AccessPolicy.EMPTY);
      } else {
        setGrants(change.equals("addition") ? List.of(write, read) : List.of(write));
        try (RawClient writer = connectClient(/* withCertificate= */ true)) {
          assertThat(writer.appendBatch(topic, 0, AuthorizationCases.createBatch()).errorCode())
              .isZero();
        }
      }

      if (change.equals("addition")) {
        var topics = reader.receiveResponse(FetchResponseData.class).responses();
        assertThat(topics.getFirst().partitions().getFirst().records().sizeInBytes()).isPositive();
      } else {
        assertThat(reader.readUntilClosed()).isZero();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"grant", "certificate", "password"})
  void nodeWithoutRecentPolicyDisconnectsInsteadOfRefusing(String unknown) throws IOException {
    if (unknown.equals("grant")) {
      setGrants(List.of());
    } else {
      servers.cluster.setAccessPolicy(AccessPolicy.EMPTY);
    }
    servers.cluster.extendTopicUnnoticed(servers.cluster.createTopic("outdated-" + unknown, 1));
    try (RawClient client = connectClient(/* withCertificate= */ !unknown.equals("password"))) {
      if (unknown.equals("password")) {
        client.call(
            new SaslHandshakeRequestData().setMechanism("SCRAM-SHA-256"), 1, ApiMessage.class);
        client.sendRequest(new SaslAuthenticateRequestData().setAuthBytes(new byte[1]), 2);
      } else {
        client.sendRequest(
            AuthorizationCases.createBody(Api.LIST_OFFSETS),
            AuthorizationCases.getVersion(Api.LIST_OFFSETS));
      }
      assertThat(client.readUntilClosed()).isZero();
    }
  }

  @Test
  void nodeWithExpiredPolicyDisconnectsAuthenticatedUser() throws IOException {
    setGrants(AuthorizationCases.listRequiredGrants(Api.METADATA));
    try (RawClient client = connectClient(/* withCertificate= */ true)) {
      assertThat(callApi(client, Api.METADATA)).doesNotMatch(DENIAL_PATTERN);
      servers.cluster.setConnectivity(
          new Connectivity(true, Set.of(), /* accessPolicyExpired= */ true));

      client.sendRequest(
          AuthorizationCases.createBody(Api.METADATA), AuthorizationCases.getVersion(Api.METADATA));

      assertThat(client.readUntilClosed()).isZero();
    } finally {
      servers.cluster.setConnectivity(Connectivity.COMPLETE);
    }
  }

  /** The retry of a call that kafkajs has split can skip records after a disconnection. */
  @ParameterizedTest
  @CsvSource({"PRODUCE, 7, 3", "PRODUCE, 7, 4", "METADATA, 6, 3", "METADATA, 6, 4"})
  void nodeWithExpiredPolicyAnswersOnlySplitCallsOfKafkajs(Api api, int version, int formatVersion)
      throws IOException {
    servers.cluster.setFormatVersion(formatVersion);
    setGrants(AuthorizationCases.listRequiredGrants(api));
    try (RawClient client = connectClient(/* withCertificate= */ true)) {
      servers.cluster.setConnectivity(
          new Connectivity(true, Set.of(), /* accessPolicyExpired= */ true));

      client.sendRequest(AuthorizationCases.createBody(api), version);

      if (api == Api.PRODUCE && formatVersion == 3) {
        assertThat(client.receiveAppendResult().errorCode())
            .isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
      } else {
        assertThat(client.readUntilClosed()).isZero();
      }
    } finally {
      servers.cluster.setFormatVersion(FormatVersion.LATEST);
      servers.cluster.setConnectivity(Connectivity.COMPLETE);
    }
  }

  @Test
  void silentConnectionsGiveWayToUsersAtTheConnectionLimit() throws Exception {
    var options = new ClientLimits(4L, 2L, null, null, null).applyTo(TestServers.DEFAULT_OPTIONS);
    setGrants(List.of(createGrant(TOPIC, Permission.READ)));
    try (KafkaServer server = servers.startServer(1, 0, options);
        var silent = new RawClient(server.getLocalAddress().getPort());
        RawClient user = connectClient(server.getLocalAddress().getPort(), true)) {
      int port = server.getLocalAddress().getPort();
      // Connections are accepted in order, so the grace period has begun after this response.
      assertThat(listTopics(user)).contains(TOPIC);
      Thread.sleep(2000);
      try (RawClient newClient = connectClient(port, true)) {
        assertThat(listTopics(newClient)).contains(TOPIC);
      }
      var _ = silent.readUntilClosed();
      assertThat(listTopics(user)).contains(TOPIC);
    }
  }

  @Test
  void unauthenticatedClientCannotReserveRequestMemory() throws IOException {
    try (RawClient client = connectClient(/* withCertificate= */ false)) {
      client.sendBytes(ByteBuffer.allocate(16 << 10).putInt(1 << 20).array());
      long startNanos = System.nanoTime();
      assertThat(client.readUntilClosed()).isZero();
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("before the timeout of the authentication")
          .isLessThan(Duration.ofSeconds(15));
    }
  }

  @Test
  void rawScramTokensAuthenticateUntilThePasswordChanges() throws Exception {
    setPassword("first");
    try (RawClient client = connectClient(/* withCertificate= */ false)) {
      authenticateWithRawTokens(client);
      assertThat(listTopics(client)).contains(TOPIC);

      setPassword("second");
      assertThatThrownBy(() -> listTopics(client)).isInstanceOf(IOException.class);
    }
  }

  @Test
  void unauthenticatedClientCannotSendMuch() throws IOException {
    try (RawClient client = connectClient(/* withCertificate= */ false)) {
      assertThatThrownBy(
              () -> {
                client.sendBytes(ByteBuffer.allocate(40_000).putInt(1 << 20).array());
                client.receiveFrame();
              })
          .isInstanceOf(IOException.class)
          .isNotInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void authorizedOperationsFollowGrants() throws IOException {
    setGrants(
        List.of(
            createGrant(TOPIC, Permission.WRITE),
            new Grant(ResourceType.CONSUMER_GROUP, "*", Permission.READ)));
    var metadata = TestRequests.createMetadata(TOPIC).setIncludeTopicAuthorizedOperations(true);
    var groups =
        ((DescribeGroupsRequestData) AuthorizationCases.createBody(Api.DESCRIBE_GROUPS))
            .setIncludeAuthorizedOperations(true);

    try (RawClient client = connectClient(/* withCertificate= */ true)) {
      for (int version = 8; version <= Api.METADATA.getMaxVersion(); version++) {
        var topic = client.call(metadata, version, MetadataResponseData.class).topics().find(TOPIC);
        assertThat(decodeOperations(topic.topicAuthorizedOperations()))
            .containsOnly(AclOperation.WRITE, AclOperation.DESCRIBE, AclOperation.DESCRIBE_CONFIGS);
      }
      var group = client.call(groups, 5, DescribeGroupsResponseData.class).groups().getFirst();
      assertThat(decodeOperations(group.authorizedOperations()))
          .containsOnly(AclOperation.READ, AclOperation.DESCRIBE);
    }
  }

  @Test
  void scramChallengeDoesNotRevealWhetherUserExists() throws Exception {
    setPassword("first");

    ServerFirstMessage existing = requestChallenge("alice", "SCRAM-SHA-256");
    ServerFirstMessage absent = requestChallenge("bob", "SCRAM-SHA-256");

    assertThat(absent.iterations()).isEqualTo(existing.iterations());
    assertThat(absent.salt())
        .hasSameSizeAs(existing.salt())
        .isEqualTo(requestChallenge("bob", "SCRAM-SHA-256").salt())
        .isNotEqualTo(requestChallenge("bob", "SCRAM-SHA-512").salt())
        .isNotEqualTo(requestChallenge("carol", "SCRAM-SHA-256").salt());
  }

  @Test
  void handshakeAndScramNeedNoServingLoop() throws Exception {
    setPassword("first");
    var servingLoopBlocked = new CompletableFuture<Boolean>();
    var servingLoopReleased = new CompletableFuture<Boolean>();
    Supplier<ClusterView> blockingViews =
        () -> {
          if (Thread.currentThread().getName().startsWith("kafka-network")) {
            servingLoopBlocked.complete(true);
            servingLoopReleased.join();
          }
          return servers.cluster.getView();
        };
    try (KafkaServer server =
            servers.startServer(1, 0, TestServers.DEFAULT_OPTIONS, blockingViews);
        RawClient first = connectClient(server.getLocalAddress().getPort(), false);
        RawClient second = connectClient(server.getLocalAddress().getPort(), false)) {
      try {
        authenticateWithRawTokens(first);
        servingLoopBlocked.get(1, TimeUnit.MINUTES);
        authenticateWithRawTokens(second);
      } finally {
        servingLoopReleased.complete(true);
      }
      assertThat(listTopics(first)).contains(TOPIC);
      assertThat(listTopics(second)).contains(TOPIC);
    }
  }

  @RepeatedTest(20)
  void pipelinedRequestsSurviveTheMoveToAServingLoop() throws IOException {
    int appendCount = 200;
    setGrants(List.of(createGrant(TOPIC, Permission.WRITE)));
    try (RawClient client = connectClient(/* withCertificate= */ true)) {
      var requests = new ByteArrayOutputStream();
      requests.write(client.prepareRequest(new ApiVersionsRequestData(), 0));
      for (int index = 0; index < appendCount; index++) {
        var append = TestRequests.createProduce(TOPIC, 0, AuthorizationCases.createBatch());
        requests.write(client.prepareRequest(append, 11));
      }
      client.sendBytes(requests.toByteArray());

      client.receiveResponse(ApiMessage.class);
      long firstOffset = client.receiveAppendResult().baseOffset();
      assertThat(firstOffset).isNotNegative();
      for (int index = 1; index < appendCount; index++) {
        assertThat(client.receiveAppendResult().baseOffset()).isEqualTo(firstOffset + index);
      }
    }
  }

  @RepeatedTest(20)
  void appendWithoutAcknowledgmentSurvivesACloseDuringTheMove() throws IOException {
    setGrants(List.of(createGrant(TOPIC, Permission.WRITE)));
    byte[] batch = AuthorizationCases.createBatch();
    try (RawClient observer = connectClient(/* withCertificate= */ true);
        RawClient client = connectClient(/* withCertificate= */ true)) {
      long firstOffset = observer.appendBatch(TOPIC, 0, batch).baseOffset();

      client.call(new ApiVersionsRequestData(), 0, ApiMessage.class);
      client.sendRequest(TestRequests.createProduce(TOPIC, 0, batch).setAcks((short) 0), 11);
      client.shutDownOutput();
      assertThat(client.readUntilClosed()).isZero();

      // The server answers close_notify at once, so the append can still be pending.
      var lastOffset = new AtomicLong(firstOffset);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> {
                long offset = observer.appendBatch(TOPIC, 0, batch).baseOffset();
                return offset - lastOffset.getAndSet(offset) == 2;
              });
    }
  }

  private static void authenticateWithRawTokens(RawClient client) throws Exception {
    client.call(new SaslHandshakeRequestData().setMechanism("SCRAM-SHA-512"), 0, ApiMessage.class);
    var scram = new ScramSaslClient(ScramMechanism.SCRAM_SHA_512, AuthorizationTest::supplyLogin);
    for (byte[] token = scram.evaluateChallenge(new byte[0]); !scram.isComplete(); ) {
      client.sendBytes(
          ByteBuffer.allocate(4 + token.length).putInt(token.length).put(token).array());
      token = scram.evaluateChallenge(client.receiveFrame().array());
    }
  }

  private static ServerFirstMessage requestChallenge(String userName, String mechanism)
      throws IOException {
    try (RawClient client = connectClient(/* withCertificate= */ false)) {
      client.call(new SaslHandshakeRequestData().setMechanism(mechanism), 1, ApiMessage.class);
      byte[] token = "n,,n=%s,r=nonce".formatted(userName).getBytes(UTF_8);
      var response =
          client.call(
              new SaslAuthenticateRequestData().setAuthBytes(token),
              2,
              SaslAuthenticateResponseData.class);
      assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
      return new ServerFirstMessage(response.authBytes());
    }
  }

  private static List<AclOperation> decodeOperations(int bitField) {
    return Utils.from32BitField(bitField).stream().map(AclOperation::fromCode).toList();
  }

  private static void supplyLogin(Callback[] callbacks) {
    for (Callback callback : callbacks) {
      if (callback instanceof NameCallback name) {
        name.setName("alice");
      } else if (callback instanceof PasswordCallback password) {
        password.setPassword("first".toCharArray());
      }
    }
  }

  private static List<String> listTopics(RawClient client) throws IOException {
    return client
        .call(new MetadataRequestData().setTopics(null), 12, MetadataResponseData.class)
        .topics()
        .stream()
        .map(MetadataResponseData.MetadataResponseTopic::name)
        .toList();
  }

  private static Grant createGrant(String pattern, Permission permission) {
    return new Grant(ResourceType.TOPIC, pattern, permission);
  }

  private static void setGrants(List<Grant> grants) {
    setUser(new User("alice", Role.NONE, List.of(), grants));
  }

  private static void setPassword(String password) {
    setUser(new User("alice", Role.READ_ONLY, Passwords.createVerifiers(password), List.of()));
  }

  private static void setUser(User user) {
    servers.cluster.setAccessPolicy(new AccessPolicy(Map.of(user.name(), user)));
  }

  private static RawClient connectClient(boolean withCertificate) throws IOException {
    return connectClient(servers.getPort(1), withCertificate);
  }

  private static RawClient connectClient(int port, boolean withCertificate) throws IOException {
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(userFiles.caFile().toFile());
    if (withCertificate) {
      builder.keyManager(userFiles.certificateFile().toFile(), userFiles.keyFile().toFile());
    }
    var context = (JdkSslContext) builder.build();
    return new RawClient(port, context.context().getSocketFactory().createSocket());
  }
}
