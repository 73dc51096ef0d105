package io.flotilla.client;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The nodes and partition leaders that all producers and readers of a client share. Refreshes are
 * coalesced and run on one event loop; the other methods are thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Results are handled in callbacks.
final class MetadataCache {
  static final int METADATA_VERSION = 12;
  private static final long MIN_REFRESH_INTERVAL_MILLIS = 25;

  /** After this delay another node is asked as well, because the first one may be frozen. */
  private static final long HEDGE_DELAY_MILLIS = 200;

  /**
   * A response has 40 bytes per partition. Both delays grow by 1 ms for each such count of
   * partitions, so that large responses occupy neither the event loop nor the nodes.
   */
  private static final int PARTITIONS_PER_MILLISECOND = 200;

  /**
   * Refreshes rotate over this many nodes, because one may have stale routes. All of them may, so
   * one more is added after each such number of refreshes without a pause.
   */
  private static final int ROTATION_NODE_COUNT = 3;

  private static final long ROTATION_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Shared by all connections of the client, and null without TLS. */
  final @Nullable ChannelSecurity security;

  final ClusterIdentity identity = new ClusterIdentity();
  final RouteSnapshots routeSnapshots = new RouteSnapshots();
  final ProxySelector proxies = new ProxySelector();

  private final EventLoop eventLoop;
  private final ConnectionPool connections;
  private final List<Broker> bootstrapBrokers;
  private final Map<Integer, Broker> brokersById = new ConcurrentHashMap<>();
  private final Map<String, List<Partition>> partitionsByTopic = new ConcurrentHashMap<>();
  private final AtomicBoolean refreshRequested = new AtomicBoolean();
  private final Map<String, TopicVersion> topicVersions = new HashMap<>();
  private final Set<String> trackedTopics = new LinkedHashSet<>();
  private volatile List<Broker> listedBrokers = List.of();
  private CompletableFuture<Response> nextResponse = new CompletableFuture<>();
  private boolean refreshRunning;
  private int refreshCount;
  private long consecutiveRefreshCount;
  private long lastRefreshNanos = System.nanoTime();
  private int partitionCount;

  /** A topic as the latest response showed it. A deletion and a creation change its ID. */
  private record TopicVersion(Uuid topicId, int partitionCount) {}

  /** The node that answered a refresh, and the errors that it reported by topic. */
  record Response(Broker responder, Map<String, Errors> topicErrors) {}

  MetadataCache(
      EventLoop eventLoop,
      List<Broker> bootstrapBrokers,
      Duration requestTimeout,
      @Nullable ChannelSecurity security) {
    this.security = security;
    this.eventLoop = eventLoop;
    this.connections = new ConnectionPool(eventLoop, requestTimeout, this);
    this.bootstrapBrokers = bootstrapBrokers;
  }

  /** Must precede the shutdown of the event loops that take the results. */
  void stopHandshakes() {
    if (security != null) {
      security.close();
    }
  }

  int getBrokerCount() {
    return listedBrokers.size();
  }

  @Nullable List<Partition> getPartitions(String topic) {
    return partitionsByTopic.get(topic);
  }

  /**
   * Returns null if the topic is not known to exist. {@link #getPartitions} also has those of
   * deleted topics of that name, which requests in flight can refer to. Event loop only.
   */
  @Nullable List<Partition> findCurrentPartitions(String topic) {
    TopicVersion version = topicVersions.get(topic);
    return version == null
        ? null
        : requireNonNull(getPartitions(topic)).subList(0, version.partitionCount());
  }

  Broker registerBroker(int nodeId, String host, int port) {
    Broker broker = brokersById.computeIfAbsent(nodeId, _ -> new Broker(host, port));
    broker.setAddress(host, port);
    return broker;
  }

  /** Ignores a {@code leaderId} of -1 or of a node whose address is not known yet. */
  void updateLeader(Partition partition, int leaderId, int leaderEpoch) {
    Broker leader = brokersById.get(leaderId);
    if (leader != null) {
      partition.updateRoute(leader, leaderEpoch);
    }
  }

  /** See {@link ProxySelector#recordFailure}. */
  void recordFailure() {
    proxies.recordFailure();
  }

  void requestRefresh() {
    if (!refreshRequested.get()
        && refreshRequested.compareAndSet(false, true)
        && !eventLoop.isShuttingDown()) {
      eventLoop.execute(this::startRefreshIfRequested);
    }
  }

  /** Returns the result of the next request, which includes {@code topics}. Event loop only. */
  CompletableFuture<Response> refreshTopics(Collection<String> topics) {
    trackedTopics.addAll(topics);
    requestRefresh();
    return nextResponse;
  }

  private void startRefreshIfRequested() {
    if (refreshRunning || !refreshRequested.getAndSet(false)) {
      return;
    }
    refreshRunning = true;
    long nowNanos = System.nanoTime();
    consecutiveRefreshCount =
        nowNanos - lastRefreshNanos < ROTATION_PAUSE_NANOS ? consecutiveRefreshCount + 1 : 0;
    lastRefreshNanos = nowNanos;
    listedBrokers.forEach(Broker::repeatLookup);
    CompletableFuture<Response> result = nextResponse;
    nextResponse = new CompletableFuture<>();
    result.whenComplete(
        (_, _) ->
            eventLoop.schedule(
                this::allowNextRefresh,
                extendDelayMillis(MIN_REFRESH_INTERVAL_MILLIS),
                TimeUnit.MILLISECONDS));
    sendMetadataRequest(result);
  }

  private long extendDelayMillis(long delayMillis) {
    return delayMillis + partitionCount / PARTITIONS_PER_MILLISECOND;
  }

  private void allowNextRefresh() {
    refreshRunning = false;
    startRefreshIfRequested();
  }

  private void sendMetadataRequest(CompletableFuture<Response> result) {
    var request =
        new MetadataRequestData()
            .setAllowAutoTopicCreation(false)
            .setTopics(
                trackedTopics.stream()
                    .map(topic -> new MetadataRequestData.MetadataRequestTopic().setName(topic))
                    .toList());
    Broker broker = selectBroker();
    connections
        .sendRequest(
            broker,
            new MessageRequest<>(
                request, METADATA_VERSION, MetadataResponseData.class, Duration.ZERO))
        .whenComplete(
            (response, failure) -> {
              if (failure == null) {
                result.complete(new Response(broker, applyResponse(response)));
              } else {
                result.completeExceptionally(classifyFailure(failure));
              }
            });
    eventLoop.schedule(
        () -> {
          if (!result.isDone()) {
            broker.recordFailure();
            sendMetadataRequest(result);
          }
        },
        extendDelayMillis(HEDGE_DELAY_MILLIS),
        TimeUnit.MILLISECONDS);
  }

  private Throwable classifyFailure(Throwable failure) {
    if (listedBrokers.isEmpty()
        && bootstrapBrokers.stream().allMatch(Broker::hasRefusedConnection)) {
      return new ClientException(
          "No bootstrap server of %s accepts connections. Check the addresses and that the cluster is running. %s"
              .formatted(bootstrapBrokers, failure.getMessage()));
    }
    return failure;
  }

  /**
   * Omits the zones with the most suspected nodes, unless that leaves no node. In the loss of a
   * zone, each of its nodes would cost a hedge delay.
   */
  private List<Broker> listUnsuspectedBrokers() {
    List<Broker> brokers = listedBrokers;
    Map<String, Long> suspectedCountsByZone =
        brokers.stream()
            .filter(Broker::isSuspected)
            .flatMap(broker -> Stream.ofNullable(broker.getZone()))
            .collect(Collectors.groupingBy(zone -> zone, Collectors.counting()));
    long maxCount = suspectedCountsByZone.values().stream().max(Long::compare).orElse(0L);
    List<Broker> unsuspected = brokers.stream().filter(broker -> !broker.isSuspected()).toList();
    List<Broker> preferred =
        unsuspected.stream()
            .filter(broker -> suspectedCountsByZone.getOrDefault(broker.getZone(), 0L) < maxCount)
            .toList();
    return preferred.isEmpty() ? unsuspected : preferred;
  }

  private Broker selectBroker() {
    List<Broker> candidates =
        listUnsuspectedBrokers().stream()
            .limit(ROTATION_NODE_COUNT + consecutiveRefreshCount / ROTATION_NODE_COUNT)
            .toList();
    if (candidates.isEmpty()) {
      candidates = bootstrapBrokers.stream().filter(broker -> !broker.isSuspected()).toList();
    }
    if (candidates.isEmpty()) {
      candidates = Stream.concat(listedBrokers.stream(), bootstrapBrokers.stream()).toList();
    }
    return candidates.get(Math.floorMod(refreshCount++, candidates.size()));
  }

  private Map<String, Errors> applyResponse(MetadataResponseData response) {
    List<Broker> brokers = new ArrayList<>();
    for (MetadataResponseData.MetadataResponseBroker listed : response.brokers()) {
      brokers.add(registerBroker(listed.nodeId(), listed.host(), listed.port()));
      brokers.getLast().setZone(listed.rack());
    }
    // The order is stable within a client and differs between clients, which spreads their load.
    brokers.sort(Comparator.comparingInt(broker -> broker.hashCode() * hashCode()));
    listedBrokers = brokers;
    // The connections to a silent leader close only after its successor is known.
    if (brokers.stream().anyMatch(Broker::isSuspected)) {
      recordFailure();
    }
    Map<String, Errors> topicErrors = new HashMap<>();
    for (MetadataResponseData.MetadataResponseTopic topic : response.topics()) {
      if (topic.errorCode() == Errors.NONE.code()) {
        applyTopic(topic);
      } else {
        topicErrors.put(topic.name(), Errors.forCode(topic.errorCode()));
        if (topic.errorCode() == Errors.UNKNOWN_TOPIC_OR_PARTITION.code()) {
          topicVersions.remove(topic.name());
        }
      }
    }
    updateLeadingBrokers();
    return topicErrors;
  }

  private void updateLeadingBrokers() {
    Set<Broker> leaders = new HashSet<>();
    for (String topic : topicVersions.keySet()) {
      for (Partition partition : requireNonNull(findCurrentPartitions(topic))) {
        Partition.Route route = partition.getRoute();
        if (route != null) {
          leaders.add(route.leader());
        }
      }
    }
    brokersById.values().forEach(broker -> broker.setLeading(leaders.contains(broker)));
  }

  private void applyTopic(MetadataResponseData.MetadataResponseTopic topic) {
    List<Partition> partitions =
        new ArrayList<>(partitionsByTopic.getOrDefault(topic.name(), List.of()));
    TopicVersion previous = topicVersions.get(topic.name());
    boolean sameTopic = previous != null && previous.topicId().equals(topic.topicId());

    // A node that has not seen an extension yet reports fewer partitions.
    int knownCount = sameTopic ? requireNonNull(previous).partitionCount() : 0;
    topicVersions.put(
        topic.name(),
        new TopicVersion(topic.topicId(), Math.max(knownCount, topic.partitions().size())));
    routeSnapshots.extendTable(partitionCount + topic.partitions().size() - partitions.size());
    while (partitions.size() < topic.partitions().size()) {
      partitions.add(
          new Partition(topic.name(), partitions.size(), partitionCount++, routeSnapshots));
    }
    partitions.forEach(partition -> partition.setTopicId(topic.topicId()));
    for (MetadataResponseData.MetadataResponsePartition partition : topic.partitions()) {
      updateLeader(
          partitions.get(partition.partitionIndex()),
          partition.leaderId(),
          partition.leaderEpoch());
    }
    partitionsByTopic.put(topic.name(), Collections.unmodifiableList(partitions));
  }
}
