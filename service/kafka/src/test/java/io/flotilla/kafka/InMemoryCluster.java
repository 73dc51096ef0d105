package io.flotilla.kafka;

import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.ClusterView.Broker;
import io.flotilla.common.log.Connectivity;
import io.flotilla.common.log.Failover;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.MigratingClient;
import io.flotilla.common.log.PartitionService;
import io.flotilla.common.log.ProducerTraits;
import io.flotilla.common.log.RedirectPolicy;
import io.flotilla.common.log.ResolvedTopics;
import io.flotilla.common.log.Route;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.quota.Quota;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.PolicyResult;
import io.flotilla.schema.FormatVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;

/**
 * The back end of the tests: partitions in memory, shared by all nodes and confined to one node
 * thread. The volatile fields inject faults.
 */
final class InMemoryCluster implements TopicService {
  static final long CLUSTER_ID = 0xf107111aL;
  static final int GROUP_ID = 1;

  /** An immutable view; {@code routes} is indexed by partition ID. */
  record View(
      int formatVersion,
      List<Broker> brokers,
      Map<String, Topic> topics,
      List<Route> routes,
      AccessPolicy policy,
      int replicationFactor,
      boolean isRecent,
      Connectivity getConnectivity)
      implements ClusterView {
    @Override
    public int getReplicationFactor() {
      return replicationFactor;
    }

    @Override
    public int getFormatVersion() {
      return formatVersion;
    }

    @Override
    public long getClusterId() {
      return CLUSTER_ID;
    }

    @Override
    public List<Broker> getBrokers() {
      return brokers;
    }

    @Override
    public Map<String, Topic> getTopics() {
      return topics;
    }

    @Override
    public Topic findTopic(UUID topicId) {
      return topics.values().stream()
          .filter(topic -> topic.topicId().equals(topicId))
          .findAny()
          .orElse(null);
    }

    @Override
    public byte[] getClusterSecret() {
      return new byte[] {1, 2, 3};
    }

    @Override
    public AccessPolicy findAccessPolicy() {
      return policy;
    }

    @Override
    public Route findRoute(int partitionId) {
      return routes.get(partitionId);
    }

    /** Each move raises the epoch, which begins at 1. */
    @Override
    public boolean hasChangedLeader(int partitionId) {
      return routes.get(partitionId).leaderEpoch() > 1;
    }

    @Override
    public int getNextPartitionId() {
      return routes.size();
    }

    @Override
    public List<Integer> getVoterNodeIds(int groupId) {
      return brokers.stream().map(Broker::nodeId).toList();
    }
  }

  final ScheduledExecutorService nodeThread = Executors.newSingleThreadScheduledExecutor();
  final List<InMemoryPartition> partitions = new ArrayList<>();
  final List<InMemoryReader> readers = new ArrayList<>();

  /** Treats every creation as a validation, so that no partition count allocates memory. */
  volatile boolean validatingOnly;

  final List<Runnable> heldAppends = new ArrayList<>();
  final AtomicInteger refreshCount = new AtomicInteger();

  /** Of the connections whose requests are forwarded. */
  final List<ProducerTraits> producerTraits = new CopyOnWriteArrayList<>();

  final List<RedirectPolicy> redirectPolicies = new CopyOnWriteArrayList<>();

  final List<MigratingClient> migratingClients = new CopyOnWriteArrayList<>();

  private final List<ObjIntConsumer<Failover>> failoverListeners = new ArrayList<>();

  final AtomicInteger openedReaderCount = new AtomicInteger();

  volatile boolean ownersAvailable = true;
  volatile Set<Integer> confirmedPartitionIds = Set.of();
  volatile boolean autoCreatingTopics;
  volatile LogError appendError = LogError.NONE;
  volatile LogError readError = LogError.NONE;

  volatile boolean holdAppends;
  volatile int remoteHistoryPartitionId = -1;
  volatile boolean holdTimestampLookups;
  final AtomicInteger timestampLookupCount = new AtomicInteger();
  volatile boolean catalogAvailable = true;
  volatile boolean catalogSilent;
  volatile boolean producerIdsAvailable = true;
  volatile boolean ownersAnswerFirst;

  private final List<Broker> brokers = new ArrayList<>();
  private final Map<String, Topic> topics = new TreeMap<>();
  private volatile View view =
      new View(
          FormatVersion.LATEST,
          List.of(),
          Map.of(),
          List.of(),
          AccessPolicy.EMPTY,
          0,
          true,
          Connectivity.COMPLETE);
  private int replicationFactor = 3;
  private AccessPolicy policy = AccessPolicy.EMPTY;
  private long nextProducerId;
  private int formatVersion = FormatVersion.LATEST;
  private Connectivity connectivity = Connectivity.COMPLETE;

  ClusterView getView() {
    return view;
  }

  <T> T callOnNodeThread(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, nodeThread).join();
  }

  void runOnNodeThread(Runnable task) {
    CompletableFuture.runAsync(task, nodeThread).join();
  }

  void setAccessPolicy(AccessPolicy newPolicy) {
    runOnNodeThread(
        () -> {
          policy = newPolicy;
          publishView();
        });
  }

  @Override
  public void setQuotas(List<Quota> changes, Consumer<PolicyResult> callback) {
    policy = policy.withChangedQuotas(changes);
    publishView();
    callback.accept(new PolicyResult(PolicyResult.Outcome.APPLIED, ""));
  }

  void setReplicationFactor(int newFactor) {
    runOnNodeThread(
        () -> {
          replicationFactor = newFactor;
          publishView();
        });
  }

  void addBroker(Broker broker) {
    runOnNodeThread(
        () -> {
          brokers.add(broker);
          publishView();
        });
  }

  /** Creates a topic that is led by node 1. */
  Topic createTopic(String name, int partitionCount) {
    Topic topic = createUnpublishedTopic(name, partitionCount);
    runOnNodeThread(this::publishView);
    return topic;
  }

  /** Creates a topic that the view lacks until the next refresh. */
  Topic createUnpublishedTopic(String name, int partitionCount) {
    return callOnNodeThread(() -> addTopic(new NewTopic(name, partitionCount)));
  }

  /** Changes the leader without updating the view, so that only a leader hint reveals it. */
  void moveLeader(int partitionId, int nodeId) {
    runOnNodeThread(
        () -> {
          InMemoryPartition partition = partitions.get(partitionId);
          partition.route =
              new Route(partitionId, partition.route.leaderEpoch() + 1, GROUP_ID, nodeId);
          notifyReaders();
        });
  }

  void announceFailover(int partitionId, Failover failover) {
    runOnNodeThread(
        () -> failoverListeners.forEach(listener -> listener.accept(failover, partitionId)));
  }

  void publishView() {
    List<Route> routes = partitions.stream().map(partition -> partition.route).toList();
    view =
        new View(
            formatVersion,
            List.copyOf(brokers),
            new TreeMap<>(topics),
            routes,
            policy,
            replicationFactor,
            true,
            connectivity);
  }

  /** Changes a topic in the catalog, and in the view only at the next refresh. */
  void changeUnpublishedTopic(Topic topic, TopicChange.Action action) {
    runOnNodeThread(() -> topics.put(topic.name(), applyAction(topic, action)));
  }

  /** Extends a topic by one partition while the node has no contact with the cluster. */
  void extendTopicUnnoticed(Topic topic) {
    changeUnpublishedTopic(topic, new TopicChange.Extend(topic.partitionIds().length + 1));
    runOnNodeThread(
        () ->
            view =
                new View(
                    formatVersion,
                    view.brokers,
                    view.topics,
                    view.routes,
                    policy,
                    replicationFactor,
                    false,
                    connectivity));
  }

  void setConnectivity(Connectivity newConnectivity) {
    runOnNodeThread(
        () -> {
          connectivity = newConnectivity;
          publishView();
        });
  }

  void setFormatVersion(int version) {
    runOnNodeThread(
        () -> {
          formatVersion = version;
          publishView();
        });
  }

  void retireNode(int nodeId) {
    runOnNodeThread(
        () -> {
          brokers.removeIf(broker -> broker.nodeId() == nodeId);
          publishView();
        });
  }

  int getHeldAppendCount() {
    return callOnNodeThread(heldAppends::size);
  }

  void releaseAppends() {
    runOnNodeThread(
        () -> {
          holdAppends = false;
          holdTimestampLookups = false;
          heldAppends.forEach(Runnable::run);
          heldAppends.clear();
        });
  }

  int getOpenReaderCount() {
    return callOnNodeThread(readers::size);
  }

  /** Leaves the stored batches as the release of format version 1 stored those of Sarama. */
  void unsetMaxTimestamps(int partitionId) {
    runOnNodeThread(() -> partitions.get(partitionId).unsetMaxTimestamps());
  }

  long getEndOffset(int partitionId) {
    return callOnNodeThread(() -> partitions.get(partitionId).endOffset);
  }

  LogError checkRead(int nodeId, int partitionId, int expectedLeaderEpoch) {
    Route route = partitions.get(partitionId).route;
    if (readError != LogError.NONE) {
      return readError;
    } else if (route.leaderNodeId() != nodeId) {
      return LogError.NOT_LEADER;
    } else if (expectedLeaderEpoch == LogService.ANY_LEADER_EPOCH
        || expectedLeaderEpoch == route.leaderEpoch()) {
      return LogError.NONE;
    }
    return expectedLeaderEpoch < route.leaderEpoch()
        ? LogError.FENCED_LEADER_EPOCH
        : LogError.UNKNOWN_LEADER_EPOCH;
  }

  private void notifyReaders() {
    List.copyOf(readers).forEach(InMemoryReader::completePollIfReady);
  }

  private int[] addPartitions(int partitionCount) {
    int[] ids = IntStream.range(partitions.size(), partitions.size() + partitionCount).toArray();
    for (int partitionId : ids) {
      partitions.add(new InMemoryPartition(new Route(partitionId, 1, GROUP_ID, 1)));
    }
    return ids;
  }

  private Topic addTopic(NewTopic topic) {
    String name = topic.name();
    topics.put(
        name,
        new Topic(
            name,
            UUID.randomUUID(),
            addPartitions(topic.partitionCount()),
            topic.retention(),
            null,
            topic.settings()));
    return topics.get(name);
  }

  @Override
  public void createTopics(
      List<NewTopic> newTopics, boolean validateOnly, Consumer<List<CreationResult>> callback) {
    List<CreationResult> results = new ArrayList<>();
    for (NewTopic newTopic : newTopics) {
      String name = newTopic.name();
      if (topics.containsKey(name)) {
        results.add(new CreationResult(name, Outcome.ALREADY_EXISTS, name + " exists", null));
      } else {
        Topic topic = validateOnly || validatingOnly ? null : addTopic(newTopic);
        results.add(new CreationResult(name, Outcome.CREATED, "", topic));
      }
    }
    publishView();
    callback.accept(results);
  }

  @Override
  public void changeTopics(
      List<TopicChange> changes,
      boolean validateOnly,
      Consumer<List<TopicChange.Result>> callback) {
    List<TopicChange.Result> results = new ArrayList<>();
    for (TopicChange change : changes) {
      Topic topic = topics.get(change.name());
      if (topic != null && !validateOnly) {
        topics.compute(topic.name(), (_, _) -> applyAction(topic, change.action()));
      }
      results.add(
          topic == null && change.topicId() == null
              ? TopicChange.Result.createUnknownTopic(change.name())
              : TopicChange.Result.APPLIED);
    }
    publishView();
    callback.accept(results);
  }

  /** Returns null for a deleted topic. */
  private Topic applyAction(Topic topic, TopicChange.Action action) {
    return switch (action) {
      case TopicChange.Publish _, TopicChange.EndImports _, TopicChange.Mirror _ ->
          throw new UnsupportedOperationException();
      case TopicChange.Delete _ -> null;
      case TopicChange.Extend(int count) -> {
        int[] addedIds = addPartitions(validatingOnly ? 0 : count - topic.partitionIds().length);
        int[] ids =
            IntStream.concat(IntStream.of(topic.partitionIds()), IntStream.of(addedIds)).toArray();
        yield topic.withPartitionIds(ids);
      }
      case TopicChange.SetRetention change -> change.applyTo(topic);
    };
  }

  @Override
  public void resolveNames(
      Map<String, Integer> maxIndexesByName, Consumer<ResolvedTopics> callback) {
    if (catalogAvailable && !ownersAnswerFirst) {
      publishView();
    }
    // The owners of a topic confirm it until it is deleted.
    Map<String, Topic> confirmed =
        new TreeMap<>(ownersAvailable || catalogAvailable ? view.topics() : Map.of());
    confirmed
        .values()
        .removeIf(
            topic ->
                topics.values().stream()
                    .noneMatch(other -> other.topicId().equals(topic.topicId())));
    callback.accept(new ResolvedTopics(confirmed, catalogAvailable, confirmedPartitionIds));
  }

  @Override
  public void refreshTopics(Consumer<Boolean> callback) {
    refreshCount.incrementAndGet();
    if (catalogSilent) {
      return;
    }
    if (catalogAvailable) {
      publishView();
    }
    callback.accept(catalogAvailable);
  }

  LogService createLogService(int nodeId) {
    return new LogService() {
      @Override
      public void importBatches(
          List<BatchImport> imports, Consumer<List<BatchImport.Result>> callback) {
        throw new UnsupportedOperationException();
      }

      @Override
      public void append(int partitionId, byte[] batch, AppendCallback callback) {
        producerTraits.add(callback.getProducerTraits());
        if (holdAppends) {
          heldAppends.add(() -> applyAppend(nodeId, partitionId, batch, callback));
        } else {
          applyAppend(nodeId, partitionId, batch, callback);
        }
      }

      @Override
      public PartitionService createMigratingService(MigratingClient client) {
        migratingClients.add(client);
        return this;
      }

      @Override
      public void addFailoverListener(ObjIntConsumer<Failover> listener) {
        failoverListeners.add(listener);
      }

      @Override
      public PartitionService createForwardingService(RedirectPolicy redirectPolicy) {
        redirectPolicies.add(redirectPolicy);
        return this;
      }

      @Override
      public void getOffsets(int partitionId, int expectedLeaderEpoch, Consumer<Offsets> callback) {
        InMemoryPartition partition = partitions.get(partitionId);
        LogError error = checkRead(nodeId, partitionId, expectedLeaderEpoch);
        callback.accept(
            error == LogError.NONE
                ? new Offsets(error, 0, partition.endOffset, partition.route)
                : new Offsets(error, -1, -1, partition.route));
      }

      @Override
      public void findEpochEnd(
          int partitionId, int expectedLeaderEpoch, int leaderEpoch, Consumer<Offsets> callback) {
        InMemoryPartition partition = partitions.get(partitionId);
        LogError error = checkRead(nodeId, partitionId, expectedLeaderEpoch);
        callback.accept(
            error == LogError.NONE
                ? new Offsets(error, 0, partition.findEpochEndOffset(leaderEpoch), partition.route)
                : new Offsets(error, -1, -1, partition.route));
      }

      @Override
      public boolean hasLocalHistory(int partitionId) {
        return partitionId != remoteHistoryPartitionId;
      }

      @Override
      public void findBatch(
          int partitionId,
          int expectedLeaderEpoch,
          long timestamp,
          TimestampParser parser,
          Consumer<FoundBatch> callback) {
        if (holdTimestampLookups) {
          heldAppends.add(
              () -> findBatch(partitionId, expectedLeaderEpoch, timestamp, parser, callback));
          return;
        }
        timestampLookupCount.incrementAndGet();
        LogError error = checkRead(nodeId, partitionId, expectedLeaderEpoch);
        callback.accept(
            new FoundBatch(
                error,
                error == LogError.NONE
                    ? partitions.get(partitionId).findBatch(timestamp, parser)
                    : new byte[0]));
      }

      @Override
      public long getSetting(ClusterSetting setting) {
        return setting == ClusterSetting.AUTO_CREATE_TOPICS && autoCreatingTopics ? 1 : 0;
      }

      @Override
      public DiskUsage getDiskUsage() {
        Map<Integer, Long> partitionBytes = new TreeMap<>();
        partitions.forEach(
            each ->
                partitionBytes.put(
                    each.route.partitionId(),
                    (long) each.readBatches(0, Integer.MAX_VALUE, true).length));
        return new DiskUsage(/* totalBytes= */ 2000, /* freeBytes= */ 1000, partitionBytes);
      }

      @Override
      public LogReader openReader() {
        openedReaderCount.incrementAndGet();
        readers.add(new InMemoryReader(InMemoryCluster.this, nodeId));
        return readers.getLast();
      }

      @Override
      public void allocateProducerId(Consumer<OptionalLong> callback) {
        callback.accept(
            producerIdsAvailable ? OptionalLong.of(nextProducerId++) : OptionalLong.empty());
      }
    };
  }

  private void applyAppend(
      int nodeId, int partitionId, byte[] batch, LogService.AppendCallback callback) {
    InMemoryPartition partition = partitions.get(partitionId);
    if (appendError != LogError.NONE) {
      callback.completeAppend(appendError, -1, 0, null);
    } else if (partition.route.leaderNodeId() != nodeId) {
      callback.completeAppend(LogError.NOT_LEADER, -1, -1, partition.route);
    } else {
      partition.appendBatch(batch, callback);
      notifyReaders();
    }
  }
}
