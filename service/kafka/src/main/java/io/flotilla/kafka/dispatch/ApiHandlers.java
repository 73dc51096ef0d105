package io.flotilla.kafka.dispatch;

import io.flotilla.common.log.RecordParser;
import io.flotilla.kafka.admin.AclHandlers;
import io.flotilla.kafka.admin.AlterConfigsHandler;
import io.flotilla.kafka.admin.BackupHandler;
import io.flotilla.kafka.admin.CreatePartitionsHandler;
import io.flotilla.kafka.admin.CreateTopicsHandler;
import io.flotilla.kafka.admin.DeleteRecordsHandler;
import io.flotilla.kafka.admin.DeleteTopicsHandler;
import io.flotilla.kafka.admin.DescribeConfigsHandler;
import io.flotilla.kafka.admin.DescribeLogDirsHandler;
import io.flotilla.kafka.admin.QuotaHandlers;
import io.flotilla.kafka.admin.ScramHandlers;
import io.flotilla.kafka.api.ApiHandler;
import io.flotilla.kafka.api.ApiLimits;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.ClientProfile;
import io.flotilla.kafka.api.ClientSession;
import io.flotilla.kafka.api.TopicResolver;
import io.flotilla.kafka.auth.Authenticator;
import io.flotilla.kafka.auth.PolicyMonitor;
import io.flotilla.kafka.auth.SaslHandler;
import io.flotilla.kafka.fetch.FetchHandler;
import io.flotilla.kafka.fetch.FetchState;
import io.flotilla.kafka.fetch.ListOffsetsHandler;
import io.flotilla.kafka.fetch.OffsetForLeaderEpochHandler;
import io.flotilla.kafka.fetch.OffsetLookup;
import io.flotilla.kafka.fetch.TimestampLookup;
import io.flotilla.kafka.group.FindCoordinatorHandler;
import io.flotilla.kafka.group.GroupAdminHandlers;
import io.flotilla.kafka.group.GroupDispatcher;
import io.flotilla.kafka.group.GroupMemberHandlers;
import io.flotilla.kafka.group.OffsetFetchHandler;
import io.flotilla.kafka.group.OffsetUpdateHandlers;
import io.flotilla.kafka.metadata.ApiVersionsHandler;
import io.flotilla.kafka.metadata.DescribeClusterHandler;
import io.flotilla.kafka.metadata.MetadataHandler;
import io.flotilla.kafka.network.RequestProcessor;
import io.flotilla.kafka.produce.InitProducerIdHandler;
import io.flotilla.kafka.produce.ProduceHandler;
import io.flotilla.kafka.produce.ProduceValidator;
import io.flotilla.kafka.protocol.Api;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/** Creates the handlers of each event loop, and holds what all event loops share. */
public final class ApiHandlers {
  private final Backend backend;
  private final ApiLimits limits;
  private final TopicResolver topicResolver;
  private final Executor validationExecutor;
  private final RecordParser recordParser;
  private final Semaphore sessionPartitionPermits;
  private final Semaphore waitingPartitionPermits;

  public ApiHandlers(
      Backend backend,
      ApiLimits limits,
      TopicResolver topicResolver,
      Executor validationExecutor,
      RecordParser recordParser) {
    this.backend = backend;
    this.limits = limits;
    this.topicResolver = topicResolver;
    this.validationExecutor = validationExecutor;
    this.recordParser = recordParser;
    this.waitingPartitionPermits = new Semaphore(limits.maxSessionPartitionCount());
    this.sessionPartitionPermits = new Semaphore(limits.maxSessionPartitionCount());
  }

  /** Returns a factory for the connections of one event loop. */
  public RequestProcessor.Factory createProcessorFactory() {
    Map<Api, ApiHandler> handlers = new EnumMap<>(Api.class);
    for (Api api : Api.values()) {
      if (api != Api.PRODUCE && api != Api.FETCH) {
        handlers.put(api, createSharedHandler(api));
      }
    }
    var policyMonitor = new PolicyMonitor(backend);
    var validator = new ProduceValidator(validationExecutor, limits);
    return (connection, previousProcessor) -> {
      var predecessor = (RequestDispatcher) previousProcessor;
      ClientProfile profile =
          predecessor == null ? new ClientProfile() : predecessor.client.profile;
      var client = new ClientSession(connection, profile, backend, limits);
      var fetchHandler =
          new FetchHandler(
              backend,
              topicResolver,
              sessionPartitionPermits,
              waitingPartitionPermits,
              new FetchState(limits.maxFetchBytes()));
      return new RequestDispatcher(
          client,
          handlers,
          new ProduceHandler(
              backend, topicResolver, validator, recordParser, client.profile, limits),
          fetchHandler,
          Authenticator.attachIfSecure(
              client,
              backend,
              policyMonitor,
              fetchHandler::closeSession,
              predecessor == null ? null : predecessor.authenticator),
          limits.maxControlRequestBytes());
    };
  }

  private ApiHandler createSharedHandler(Api api) {
    var groups = new GroupDispatcher(backend);
    return switch (api) {
      case PRODUCE, FETCH ->
          throw new IllegalArgumentException("api=%s has a handler per connection".formatted(api));
      case LIST_OFFSETS ->
          new ListOffsetsHandler(
              new OffsetLookup(backend, topicResolver),
              new TimestampLookup(backend, validationExecutor, recordParser));
      case OFFSET_FOR_LEADER_EPOCH ->
          new OffsetForLeaderEpochHandler(new OffsetLookup(backend, topicResolver));
      case METADATA -> new MetadataHandler(backend, topicResolver);
      case FIND_COORDINATOR -> new FindCoordinatorHandler(backend);
      case JOIN_GROUP -> new GroupMemberHandlers(groups)::joinGroup;
      case SYNC_GROUP -> new GroupMemberHandlers(groups)::syncGroup;
      case HEARTBEAT -> new GroupMemberHandlers(groups)::renewSession;
      case LEAVE_GROUP -> new GroupMemberHandlers(groups)::leaveGroup;
      case OFFSET_COMMIT -> new OffsetUpdateHandlers(groups)::commitOffsets;
      case OFFSET_DELETE -> new OffsetUpdateHandlers(groups)::deleteOffsets;
      case OFFSET_FETCH -> new OffsetFetchHandler(groups);
      case LIST_GROUPS -> new GroupAdminHandlers(groups)::listGroups;
      case DESCRIBE_GROUPS -> new GroupAdminHandlers(groups)::describeGroups;
      case DELETE_GROUPS -> new GroupAdminHandlers(groups)::deleteGroups;
      case SASL_HANDSHAKE, SASL_AUTHENTICATE -> new SaslHandler();
      case API_VERSIONS -> new ApiVersionsHandler(backend.forwardingStatus().getIdleConnections());
      case DELETE_TOPICS -> new DeleteTopicsHandler(backend, topicResolver);
      case CREATE_PARTITIONS -> new CreatePartitionsHandler(backend);
      case ALTER_CONFIGS -> new AlterConfigsHandler(backend)::handleReplacement;
      case INCREMENTAL_ALTER_CONFIGS -> new AlterConfigsHandler(backend)::handleIncrement;
      case DESCRIBE_LOG_DIRS -> new DescribeLogDirsHandler(backend);
      case CREATE_TOPICS -> new CreateTopicsHandler(backend, topicResolver);
      case DELETE_RECORDS -> new DeleteRecordsHandler(backend, topicResolver);
      case INIT_PRODUCER_ID -> new InitProducerIdHandler(backend);
      case DESCRIBE_CONFIGS -> new DescribeConfigsHandler(backend, topicResolver);
      case DESCRIBE_CLIENT_QUOTAS -> new QuotaHandlers(backend)::describeQuotas;
      case ALTER_CLIENT_QUOTAS -> new QuotaHandlers(backend)::alterQuotas;
      case DESCRIBE_ACLS -> new AclHandlers(backend)::describeAcls;
      case CREATE_ACLS -> new AclHandlers(backend)::createAcls;
      case DELETE_ACLS -> new AclHandlers(backend)::deleteAcls;
      case DESCRIBE_USER_SCRAM_CREDENTIALS -> new ScramHandlers(backend)::describeCredentials;
      case ALTER_USER_SCRAM_CREDENTIALS -> new ScramHandlers(backend)::alterCredentials;
      case BACKUP -> new BackupHandler(backend, validationExecutor);
      case DESCRIBE_CLUSTER -> new DescribeClusterHandler(backend);
    };
  }
}
