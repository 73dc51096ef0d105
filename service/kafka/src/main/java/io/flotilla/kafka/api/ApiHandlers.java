package io.flotilla.kafka.api;

import io.flotilla.kafka.network.Connection;
import io.flotilla.kafka.network.RequestProcessor;
import io.flotilla.kafka.protocol.Api;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** Creates the handlers of each event loop, and holds what all event loops share. */
public final class ApiHandlers {
  private final Backend backend;
  private final ApiLimits limits;
  private final TopicResolver topicResolver;
  private final Executor validationExecutor;
  private final Semaphore sessionPartitionPermits;
  private final Semaphore waitingPartitionPermits;

  public ApiHandlers(
      Backend backend,
      ApiLimits limits,
      ScheduledExecutorService timer,
      Executor validationExecutor) {
    this.backend = backend;
    this.limits = limits;
    this.topicResolver = new TopicResolver(backend, timer);
    this.validationExecutor = validationExecutor;
    this.waitingPartitionPermits = new Semaphore(limits.maxSessionPartitionCount());
    this.sessionPartitionPermits = new Semaphore(limits.maxSessionPartitionCount());
  }

  /** Returns a factory for the connections of one event loop. */
  public Function<Connection, RequestProcessor> createProcessorFactory() {
    Map<Api, ApiHandler> handlers = new EnumMap<>(Api.class);
    for (Api api : Api.values()) {
      handlers.put(api, createHandler(api));
    }
    var authorizationCache = new AuthorizationCache();
    var policyMonitor = new PolicyMonitor(backend);
    return connection ->
        Authenticator.attachIfSecure(
            new ClientSession(connection, handlers, limits, authorizationCache),
            backend,
            policyMonitor);
  }

  private ApiHandler createHandler(Api api) {
    var groups = new GroupDispatcher(backend);
    return switch (api) {
      case PRODUCE ->
          new ProduceHandler(
              backend, topicResolver, new ProduceValidator(validationExecutor, limits));
      case FETCH ->
          new FetchHandler(
              backend, topicResolver, sessionPartitionPermits, waitingPartitionPermits);
      case LIST_OFFSETS ->
          new ListOffsetsHandler(
              new OffsetLookup(backend, topicResolver),
              new TimestampLookup(backend, validationExecutor));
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
      case API_VERSIONS -> new ApiVersionsHandler();
      case DELETE_TOPICS -> new DeleteTopicsHandler(backend, topicResolver);
      case CREATE_PARTITIONS -> new CreatePartitionsHandler(backend);
      case ALTER_CONFIGS -> new AlterConfigsHandler(backend)::handleReplacement;
      case INCREMENTAL_ALTER_CONFIGS -> new AlterConfigsHandler(backend)::handleIncrement;
      case DESCRIBE_LOG_DIRS -> new DescribeLogDirsHandler(backend);
      case CREATE_TOPICS -> new CreateTopicsHandler(backend);
      case INIT_PRODUCER_ID -> new InitProducerIdHandler(backend);
      case DESCRIBE_CONFIGS -> new DescribeConfigsHandler(backend, topicResolver);
      case DESCRIBE_CLUSTER -> new DescribeClusterHandler(backend);
    };
  }
}
