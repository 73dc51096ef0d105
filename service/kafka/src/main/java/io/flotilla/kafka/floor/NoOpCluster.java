package io.flotilla.kafka.floor;

import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.ClusterView.Broker;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.ResolvedTopics;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.kafka.KafkaServer;
import io.flotilla.kafka.KafkaServerOptions;
import io.flotilla.security.NodeTls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Kafka listeners in one process that parse and validate every append, acknowledge it at offset 0
 * and store nothing. There is no node thread: the services are thread-safe and run on the event
 * loops.
 */
public final class NoOpCluster implements LogService, TopicService, AutoCloseable {
  private static final String HOST = "127.0.0.1";

  private final List<KafkaServer> servers = new ArrayList<>();
  private final AtomicLong nextProducerId = new AtomicLong();
  private final @Nullable NodeTls tls;
  private volatile NoOpView view;
  private int nextPartitionId;

  private NoOpCluster(List<Broker> brokers, @Nullable NodeTls tls, AccessPolicy policy) {
    this.tls = tls;
    view = new NoOpView(brokers, Map.of(), policy);
  }

  /** Gives each listener the threads of one node in a local cluster of {@code nodeCount}. */
  public static NoOpCluster start(
      int nodeCount, int basePort, @Nullable NodeTls tls, AccessPolicy policy) throws IOException {
    var cluster =
        new NoOpCluster(
            IntStream.range(0, nodeCount)
                .mapToObj(index -> new Broker(index + 1, HOST, basePort + index, ""))
                .toList(),
            tls,
            policy);
    try {
      for (Broker broker : cluster.view.brokers()) {
        cluster.servers.add(cluster.startListener(broker));
      }
    } catch (IOException exception) {
      cluster.close();
      throw exception;
    }
    return cluster;
  }

  /** Makes all clients of the first listener connect again. */
  public void restartFirstListener() throws IOException {
    servers.removeFirst().close();
    servers.addFirst(startListener(view.brokers().getFirst()));
  }

  private KafkaServer startListener(Broker broker) throws IOException {
    Runtime runtime = Runtime.getRuntime();
    int nodeCount = view.brokers().size();
    return KafkaServer.start(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), broker.port()),
        Runnable::run,
        this,
        this,
        /* consumerGroups= */ null,
        () -> view,
        broker.nodeId(),
        tls,
        KafkaServerOptions.createDefault(
            runtime.maxMemory() / nodeCount,
            Math.ceilDiv(runtime.availableProcessors(), nodeCount)));
  }

  @Override
  public void append(int partitionId, byte[] batch, AppendCallback callback) {
    callback.completeAppend(LogError.NONE, 0, 0, null);
  }

  @Override
  public void getOffsets(int partitionId, int expectedLeaderEpoch, Consumer<Offsets> callback) {
    callback.accept(new Offsets(LogError.NONE, 0, 0, view.findRoute(partitionId)));
  }

  @Override
  public void findBatch(
      int partitionId,
      int expectedLeaderEpoch,
      long timestamp,
      TimestampParser parser,
      Consumer<FoundBatch> callback) {
    callback.accept(new FoundBatch(LogError.NONE, new byte[0]));
  }

  @Override
  public void findEpochEnd(
      int partitionId, int expectedLeaderEpoch, int leaderEpoch, Consumer<Offsets> callback) {
    getOffsets(partitionId, expectedLeaderEpoch, callback);
  }

  @Override
  public DiskUsage getDiskUsage() {
    return new DiskUsage(0, 0, Map.of());
  }

  @Override
  public LogReader openReader() {
    throw new UnsupportedOperationException("The floor server stores no records to fetch");
  }

  @Override
  public void allocateProducerId(Consumer<OptionalLong> callback) {
    callback.accept(OptionalLong.of(nextProducerId.getAndIncrement()));
  }

  @Override
  public synchronized void createTopics(
      List<NewTopic> newTopics, boolean validateOnly, Consumer<List<CreationResult>> callback) {
    Map<String, Topic> topics = new TreeMap<>(view.topics());
    List<CreationResult> results = new ArrayList<>();
    for (NewTopic newTopic : newTopics) {
      Outcome outcome =
          topics.containsKey(newTopic.name()) ? Outcome.ALREADY_EXISTS : Outcome.CREATED;
      Topic topic = topics.computeIfAbsent(newTopic.name(), _ -> allocateTopic(newTopic));
      results.add(new CreationResult(newTopic.name(), outcome, "", topic));
    }
    if (!validateOnly) {
      view = new NoOpView(view.brokers(), topics, view.policy());
    }
    callback.accept(results);
  }

  private Topic allocateTopic(NewTopic newTopic) {
    int firstPartitionId = nextPartitionId;
    nextPartitionId += newTopic.partitionCount();
    return new Topic(
        newTopic.name(),
        UUID.randomUUID(),
        IntStream.range(firstPartitionId, nextPartitionId).toArray());
  }

  @Override
  public void changeTopics(
      List<TopicChange> changes,
      boolean validateOnly,
      Consumer<List<TopicChange.Result>> callback) {
    var refusal =
        new TopicChange.Result(
            TopicChange.Outcome.INVALID_VALUE, "The floor server changes no topic");
    callback.accept(Collections.nCopies(changes.size(), refusal));
  }

  @Override
  public void resolveNames(
      Map<String, Integer> maxIndexesByName, Consumer<ResolvedTopics> callback) {
    callback.accept(new ResolvedTopics(view.getTopics(), /* complete= */ true));
  }

  @Override
  public void refreshTopics(Consumer<Boolean> callback) {
    callback.accept(true);
  }

  @Override
  public void close() {
    servers.forEach(KafkaServer::close);
  }

  @Override
  public void importBatches(
      List<BatchImport> imports, Consumer<List<BatchImport.Result>> callback) {
    callback.accept(
        Collections.nCopies(
            imports.size(), BatchImport.Result.createFailure(BatchImport.Outcome.CLOSED)));
  }
}
