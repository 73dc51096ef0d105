package io.flotilla.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.RequestSender;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.TopicService;
import io.flotilla.kafka.protocol.Api;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.EnvelopeRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** No request that its client has given up at a paused node changes anything. */
@Timeout(60)
class LateRequestTest {
  private static final String TOPIC = "auth";
  private static final long END_OFFSET = 10;

  private static final Set<Api> READ_ONLY_APIS =
      EnumSet.of(
          Api.FETCH,
          Api.LIST_OFFSETS,
          Api.OFFSET_FETCH,
          Api.LIST_GROUPS,
          Api.DESCRIBE_GROUPS,
          Api.SASL_HANDSHAKE,
          Api.SASL_AUTHENTICATE,
          Api.API_VERSIONS,
          Api.OFFSET_FOR_LEADER_EPOCH,
          Api.DESCRIBE_LOG_DIRS,
          Api.DESCRIBE_CONFIGS,
          Api.DESCRIBE_CLUSTER,
          Api.DESCRIBE_CLIENT_QUOTAS,
          Api.DESCRIBE_ACLS,
          Api.DESCRIBE_USER_SCRAM_CREDENTIALS);

  /** These add a record, an ID or the offsets topic, or change members, which join again. */
  private static final Set<Api> NON_DESTRUCTIVE_APIS =
      EnumSet.of(
          Api.PRODUCE,
          Api.INIT_PRODUCER_ID,
          Api.FIND_COORDINATOR,
          Api.JOIN_GROUP,
          Api.SYNC_GROUP,
          Api.HEARTBEAT,
          Api.LEAVE_GROUP);

  /** These need TLS, and change the policy through the same call as AlterClientQuotas. */
  private static final Set<Api> POLICY_APIS =
      EnumSet.of(Api.CREATE_ACLS, Api.DELETE_ACLS, Api.ALTER_USER_SCRAM_CREDENTIALS);

  private static final Set<String> CHANGING_METHODS =
      Set.of(
          "createTopics",
          "changeTopics",
          "setQuotas",
          "commitOffsets",
          "deleteOffsets",
          "deleteGroup");

  private final InMemoryCluster cluster = new InMemoryCluster();
  private final BlockingQueue<String> changes = new LinkedBlockingQueue<>();
  private KafkaServer server;
  private RawClient client;

  @BeforeEach
  void startServer() throws Exception {
    cluster.addBroker(new ClusterView.Broker(1, "127.0.0.1", 9092, "zone"));
    cluster.createTopic(TOPIC, 1);
    cluster.autoCreatingTopics = true;
    server =
        KafkaServer.start(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            cluster.nodeThread,
            recordChanges(LogService.class, cluster.createLogService(1), RequestSender.LOCAL),
            recordChanges(TopicService.class, cluster, RequestSender.LOCAL),
            recordChanges(
                ConsumerGroupService.class,
                InMemoryCoordinators.startCoordinator(cluster, 1),
                RequestSender.LOCAL),
            cluster::getView,
            1,
            /* tls= */ null,
            TestServers.DEFAULT_OPTIONS);
    client = new RawClient(server.getLocalAddress().getPort());
  }

  @AfterEach
  void stopServer() throws Exception {
    client.close();
    server.close();
    cluster.nodeThread.shutdownNow();
  }

  @Test
  void classifiesEveryApi() {
    Set<Api> apis = EnumSet.allOf(Api.class);
    List.of(READ_ONLY_APIS, NON_DESTRUCTIVE_APIS, POLICY_APIS).forEach(apis::removeAll);

    assertThat(listChanges().stream().map(request -> Api.findByKey(request.apiKey())))
        .containsExactlyInAnyOrderElementsOf(apis);
  }

  @ParameterizedTest
  @MethodSource("listChanges")
  void executesRequestOfWaitingClient(ApiMessage request) throws Exception {
    sendRequest(request);

    assertThat(changes.take()).isNotEmpty();
  }

  @ParameterizedTest
  @MethodSource("listChanges")
  void dropsRequestOfClientThatLeftDuringPause(ApiMessage request) throws Exception {
    var resumption = new Semaphore(0);
    cluster.nodeThread.execute(resumption::acquireUninterruptibly);
    sendRequest(request);
    client.close();
    resumption.release();

    assertThat(changes.poll(500, TimeUnit.MILLISECONDS)).isNull();
  }

  @Test
  void sendsOnlyResolvedEndOffsetToLeader() throws Exception {
    sendRequest(createRecordDeletion());

    assertThat(changes.take()).isEqualTo("deleteRecords offset=" + END_OFFSET);
  }

  private void sendRequest(ApiMessage request) throws Exception {
    client.sendRequest(request, Math.min(Api.findByKey(request.apiKey()).getMaxVersion(), 4));
  }

  /** As in the catalog, a change of a bound service takes effect if {@code sender} waits. */
  @SuppressWarnings("unchecked")
  private <T> T recordChanges(Class<T> type, T service, RequestSender sender) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          String name = method.getName();
          if (name.equals("bindSender")) {
            return recordChanges(type, service, (RequestSender) arguments[0]);
          } else if (name.equals("supportsImports")) {
            return true;
          } else if (name.equals("deleteRecords") && arguments[1].equals(0L)) {
            ((Consumer<LogService.Offsets>) arguments[2])
                .accept(new LogService.Offsets(LogError.NONE, 0, END_OFFSET, null));
          } else if (name.equals("deleteRecords")) {
            changes.add("deleteRecords offset=" + arguments[1]);
          } else if (CHANGING_METHODS.contains(name)) {
            sender.checkWaiting(
                waiting -> {
                  if (waiting) {
                    changes.add(name);
                  }
                });
          } else {
            return method.invoke(service, arguments);
          }
          return null;
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static ApiMessage createRecordDeletion() {
    return new DeleteRecordsRequestData()
        .setTopics(
            List.of(
                new DeleteRecordsRequestData.DeleteRecordsTopic()
                    .setName(TOPIC)
                    .setPartitions(
                        List.of(
                            new DeleteRecordsRequestData.DeleteRecordsPartition().setOffset(-1)))));
  }

  static List<ApiMessage> listChanges() {
    var creation = new CreateTopicsRequestData();
    creation
        .topics()
        .add(
            new CreateTopicsRequestData.CreatableTopic()
                .setName("new")
                .setNumPartitions(1)
                .setReplicationFactor((short) -1));
    var extension = new CreatePartitionsRequestData();
    extension
        .topics()
        .add(new CreatePartitionsRequestData.CreatePartitionsTopic().setName(TOPIC).setCount(2));
    var replacement = new AlterConfigsRequestData();
    replacement
        .resources()
        .add(
            new AlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName(TOPIC));
    var increment = new IncrementalAlterConfigsRequestData();
    increment
        .resources()
        .add(
            new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName(TOPIC));
    var offsetDeletion = new OffsetDeleteRequestData().setGroupId("group");
    offsetDeletion
        .topics()
        .add(
            new OffsetDeleteRequestData.OffsetDeleteRequestTopic()
                .setName(TOPIC)
                .setPartitions(
                    List.of(new OffsetDeleteRequestData.OffsetDeleteRequestPartition())));
    var committedTopic =
        new OffsetCommitRequestData.OffsetCommitRequestTopic()
            .setName(TOPIC)
            .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition()));
    var quota =
        new AlterClientQuotasRequestData.EntryData()
            .setEntity(
                List.of(
                    new AlterClientQuotasRequestData.EntityData()
                        .setEntityType("client-id")
                        .setEntityName("app")))
            .setOps(
                List.of(
                    new AlterClientQuotasRequestData.OpData()
                        .setKey("producer_byte_rate")
                        .setValue(1_000_000)));
    var importedTopics =
        new BackupRequest.CreateTopics(
            List.of(new TopicService.NewTopic("new", 1, Retention.FOREVER, new UUID(1, 1))));
    return List.of(
        creation,
        extension,
        replacement,
        increment,
        offsetDeletion,
        createRecordDeletion(),
        new DeleteTopicsRequestData().setTopicNames(List.of(TOPIC)),
        new DeleteGroupsRequestData().setGroupsNames(List.of("group")),
        new OffsetCommitRequestData().setGroupId("group").setTopics(List.of(committedTopic)),
        new AlterClientQuotasRequestData().setEntries(List.of(quota)),
        new MetadataRequestData()
            .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName("new"))),
        new EnvelopeRequestData()
            .setRequestData(ByteBuffer.wrap(BackupRequest.CODEC.encode(importedTopics))));
  }
}
