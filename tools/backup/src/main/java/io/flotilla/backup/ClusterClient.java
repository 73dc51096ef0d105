package io.flotilla.backup;

import io.flotilla.backup.store.BackupException;
import io.flotilla.client.EnvelopeClient;
import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.backup.BackupResponse;
import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicService;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Routes {@link BackupRequest}s to the nodes of a cluster. Thread-safe. */
public final class ClusterClient {
  private static final long MIN_REFRESH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_WORKERS_PER_LEADER = 8;
  private static final int TARGET_WORKER_COUNT = 64;

  /** Makes one attempt at a request. */
  public interface NodeTransport {
    /** Throws {@link IOException} if the node at the Kafka {@code address} does not answer. */
    BackupResponse sendRequest(String address, BackupRequest request)
        throws IOException, InterruptedException;
  }

  /** The results of one request, and why those that are UNAVAILABLE or DISK_FULL have failed. */
  public record ImportAttempt(
      List<BatchImport> imports, List<BatchImport.Result> results, String failureCause) {
    /** Removes the imports that were answered with OPEN. */
    public void removeImportsFrom(List<BatchImport> pending) {
      Set<BatchImport> committed = Collections.newSetFromMap(new IdentityHashMap<>());
      for (int index = 0; index < imports.size(); index++) {
        if (results.get(index).outcome() == BatchImport.Outcome.OPEN) {
          committed.add(imports.get(index));
        }
      }
      pending.removeIf(committed::contains);
    }
  }

  private final NodeTransport transport;
  private final NodeAddresses addresses;
  private final Map<Integer, String> leaderAddresses = new ConcurrentHashMap<>();
  private long nextRefreshNanos = System.nanoTime();

  public ClusterClient(NodeTransport transport, List<String> kafkaAddresses) {
    this.transport = transport;
    addresses = new NodeAddresses(kafkaAddresses, System::nanoTime);
  }

  public static NodeTransport createTransport(EnvelopeClient client) {
    return (address, request) ->
        client.sendRequest(
            address,
            BackupRequest.CODEC.encode(request),
            getServerWait(request),
            BackupResponse.CODEC::decode);
  }

  private static Duration getServerWait(BackupRequest request) {
    return switch (request) {
      case BackupRequest.ListRoutes _, BackupRequest.ReadCatalog _ -> Duration.ofSeconds(1);
      case BackupRequest _ when request.changesCatalog() -> Duration.ofSeconds(30);
      default -> Duration.ofSeconds(8);
    };
  }

  public BackupResponse.Catalog readCatalog() throws BackupException, InterruptedException {
    return callAnyNode(new BackupRequest.ReadCatalog(), BackupResponse.Catalog.class);
  }

  /** Returns the topic that stores the consumer groups, after creating it if it is missing. */
  public Topic createOffsetsTopic() throws BackupException, InterruptedException {
    callAnyNode(
        new BackupRequest.CreateTopics(
            List.of(new TopicService.NewTopic(OffsetsTopic.NAME, OffsetsTopic.PARTITION_COUNT))),
        BackupResponse.Completed.class);
    return readCatalog().topics().stream()
        .filter(topic -> topic.name().equals(OffsetsTopic.NAME))
        .findAny()
        .orElseThrow();
  }

  /** Sends the first of {@code pending}, and as many others of its leader as a request takes. */
  public ImportAttempt tryImports(List<BatchImport> pending)
      throws BackupException, InterruptedException {
    // Each leader is looked up once, so that a request omits no earlier import of a partition.
    Map<Integer, String> leaders = new HashMap<>();
    String leader =
        leaders.computeIfAbsent(pending.getFirst().partitionId(), this::getLeaderAddress);
    List<BatchImport> imports = new ArrayList<>();
    long sizeBytes = 0;
    for (BatchImport candidate : pending) {
      if (leader.equals(leaders.computeIfAbsent(candidate.partitionId(), this::getLeaderAddress))) {
        sizeBytes += candidate.batches().length;
        if (imports.size() == BackupRequest.MAX_PARTITION_COUNT
            || (sizeBytes > BackupRequest.MAX_BATCH_BYTES && !imports.isEmpty())) {
          break;
        }
        imports.add(candidate);
      }
    }
    BackupResponse response = tryAddress(leader, new BackupRequest.ImportBatches(imports));
    if (response instanceof BackupResponse.Failure failure) {
      var unavailable = BatchImport.Result.createFailure(BatchImport.Outcome.UNAVAILABLE);
      return new ImportAttempt(
          imports, Collections.nCopies(imports.size(), unavailable), failure.message());
    }
    List<BatchImport.Result> results = ((BackupResponse.Imported) response).results();
    return new ImportAttempt(
        imports,
        results,
        results.stream().anyMatch(result -> result.outcome() == BatchImport.Outcome.DISK_FULL)
            ? "the disks of its group are full"
            : leader + " does not serve it");
  }

  /**
   * Returns those of {@code partitionIds} whose topic is deleted, or none if the catalog does not
   * answer.
   */
  Set<Integer> findDeletedPartitions(Collection<Integer> partitionIds)
      throws BackupException, InterruptedException {
    Set<Integer> deletedIds = new HashSet<>();
    if (tryRequest(addresses.selectAddress(), new BackupRequest.ReadCatalog())
        instanceof BackupResponse.Catalog catalog) {
      deletedIds.addAll(partitionIds);
      catalog
          .topics()
          .forEach(topic -> Arrays.stream(topic.partitionIds()).forEach(deletedIds::remove));
    }
    return deletedIds;
  }

  public <T extends BackupResponse> T callAnyNode(BackupRequest request, Class<T> responseType)
      throws BackupException, InterruptedException {
    return callAnyNode(addresses.selectAddress(), request, responseType);
  }

  private <T extends BackupResponse> T callAnyNode(
      String firstAddress, BackupRequest request, Class<T> responseType)
      throws BackupException, InterruptedException {
    var timer = new RetryTimer();
    for (String address = firstAddress; ; address = addresses.selectAddress()) {
      BackupResponse response = tryRequest(address, request);
      if (!(response instanceof BackupResponse.Failure failure)) {
        return responseType.cast(response);
      }
      // A node that is cut off answers too, and must not remain the only one that is asked.
      addresses.recordFailure(address);
      timer.waitForRetry(failure.message());
    }
  }

  <T extends BackupResponse> T callLeader(
      int partitionId, BackupRequest request, Class<T> responseType)
      throws BackupException, InterruptedException {
    var timer = new RetryTimer();
    while (true) {
      BackupResponse response = tryLeader(partitionId, request);
      if (!(response instanceof BackupResponse.Failure failure)) {
        return responseType.cast(response);
      }
      timer.waitForRetry(failure.message());
      refreshRoutes();
    }
  }

  /** Makes one attempt. A returned failure is retriable. */
  public BackupResponse tryLeader(int partitionId, BackupRequest request)
      throws BackupException, InterruptedException {
    return tryAddress(getLeaderAddress(partitionId), request);
  }

  private BackupResponse tryAddress(String address, BackupRequest request)
      throws BackupException, InterruptedException {
    return address.isEmpty()
        ? new BackupResponse.Failure(/* retriable= */ true, "no leader is known")
        : tryRequest(address, request);
  }

  /** Returns an empty string if no leader is known. */
  public String getLeaderAddress(int partitionId) {
    return leaderAddresses.getOrDefault(partitionId, "");
  }

  /** Asks another node each time, because one can have outdated routes. */
  public synchronized void refreshRoutes() throws BackupException, InterruptedException {
    if (System.nanoTime() - nextRefreshNanos >= 0) {
      loadRoutes();
    }
  }

  /** Divides {@code partitions} among workers, so that those of one worker have the same leader. */
  <T> List<List<T>> assignWorkers(
      List<T> partitions, ToIntFunction<T> getPartitionId, ToLongFunction<T> getSize)
      throws BackupException, InterruptedException {
    loadRoutes();
    Map<String, List<T>> partitionsByLeader =
        partitions.stream()
            .collect(
                Collectors.groupingBy(
                    partition -> getLeaderAddress(getPartitionId.applyAsInt(partition))));
    List<List<T>> assignments = new ArrayList<>();
    for (List<T> ledPartitions : partitionsByLeader.values()) {
      int workerCount =
          Math.clamp(TARGET_WORKER_COUNT / partitionsByLeader.size(), 1, MAX_WORKERS_PER_LEADER);
      assignments.addAll(Workers.divideWork(ledPartitions, getSize, workerCount));
    }
    return assignments;
  }

  private synchronized void loadRoutes() throws BackupException, InterruptedException {
    var routes =
        callAnyNode(
            addresses.selectNextAddress(),
            new BackupRequest.ListRoutes(),
            BackupResponse.Routes.class);
    Map<Integer, String> addressesByNode = new HashMap<>();
    routes
        .brokers()
        .forEach(
            broker -> addressesByNode.put(broker.nodeId(), broker.host() + ":" + broker.port()));
    addresses.setListedAddresses(addressesByNode.values());
    routes
        .leaderIdsByPartition()
        .forEach(
            (partitionId, nodeId) ->
                leaderAddresses.put(partitionId, addressesByNode.getOrDefault(nodeId, "")));
    nextRefreshNanos = System.nanoTime() + MIN_REFRESH_INTERVAL_NANOS;
  }

  private BackupResponse tryRequest(String address, BackupRequest request)
      throws BackupException, InterruptedException {
    BackupResponse response;
    try {
      response = transport.sendRequest(address, request);
    } catch (IOException e) {
      addresses.recordFailure(address);
      return new BackupResponse.Failure(/* retriable= */ true, String.valueOf(e.getMessage()));
    }
    addresses.recordAnswer(address);
    if (response instanceof BackupResponse.Failure failure && !failure.retriable()) {
      throw new BackupException(failure.message());
    }
    return response;
  }
}
