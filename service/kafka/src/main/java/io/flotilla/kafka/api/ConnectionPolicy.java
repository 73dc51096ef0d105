package io.flotilla.kafka.api;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.Failover;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.MigratingClient;
import io.flotilla.common.log.PartitionService;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.RedirectPolicy;
import io.flotilla.common.log.Route;
import io.flotilla.common.log.Topic;
import io.flotilla.kafka.network.Connection;
import io.flotilla.kafka.protocol.Api;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the requests of one connection are forwarded or redirected.
 *
 * <p>A client with a single leader stays until this node stops, retires, is in maintenance or
 * cannot reach a leader. Its requests then fail, and the next Metadata response names another node
 * and ends the connection. So the client has one open connection, and its periodic refresh does not
 * change the leader.
 */
public final class ConnectionPolicy implements RedirectPolicy {
  /** How a request for a partition of another leader is served. */
  public enum Mode {
    REDIRECT,
    /** As {@link #REDIRECT}, but after a planned change of the leader only in the client's turn. */
    MIGRATE,
    /** The client knows no other leader. */
    FORWARD,
    /**
     * The client can turn to the real leader at any time. See {@link
     * RedirectPolicy#findSwitchingClientKey}.
     */
    FORWARD_UNTIL_SWITCH;

    /** Returns whether the client cannot be relied on to follow a redirect. */
    public boolean dependsOnForwarding() {
      return this == FORWARD || this == FORWARD_UNTIL_SWITCH;
    }
  }

  private final Connection connection;
  private final Backend backend;

  /** Confined to the node thread. */
  private @Nullable PartitionService forwardingService;

  /** Confined to the node thread. */
  private @Nullable PartitionService migratingService;

  /** See {@link ClientProfile#followsHintsOfAcknowledgments}. Set before the first append. */
  private boolean followsHints;

  /** See {@link ClientProfile#refreshesOnlyWithoutHint}. Set before the first append. */
  private boolean refreshesOnlyWithoutHint;

  /** Confined to the node thread. Set once per request, so that all its partitions agree. */
  private boolean redirecting;

  /** Confined to the node thread. */
  private Mode mode = Mode.REDIRECT;

  /**
   * Equal for all connections of a client, and for clients with one address and client ID. Set by
   * the first request.
   */
  private volatile long clientKey;

  /** See {@link #hasSplitCalls}. */
  private volatile boolean splitCalls;

  /** Of the latest batch or InitProducerId response. Confined to the event loop. */
  private long producerId = RecordBatches.NO_PRODUCER_ID;

  /** Appends are not forwarded for the failovers before this time. */
  private volatile long redirectNanos = System.nanoTime() - Failover.MAX_PERIOD_NANOS;

  /** Whether a Metadata response has named this node as a proxy. Confined to the event loop. */
  private boolean namedAsProxy;

  private final PartitionCountFence countFence = new PartitionCountFence();

  ConnectionPolicy(Connection connection, Backend backend) {
    this.connection = connection;
    this.backend = backend;
  }

  /** Returns whether {@code request} goes to its handler. Otherwise the connection closes. */
  public boolean admitRequest(Request request) {
    if (clientKey == 0) {
      clientKey =
          ((long) connection.getRemoteHost().hashCode() << Integer.SIZE)
              + request.getClientId().hashCode();
    }
    if (request.api() == Api.METADATA || !request.client().profile.needsSingleLeader(request)) {
      return true;
    }
    ClusterView view = backend.getView();
    if (isUpgradePending(view)) {
      splitCalls |= request.api() == Api.PRODUCE;
    } else if (view.getConnectivity().isolated() && !splitCalls) {
      // This node refuses Metadata. kafkajs forgets a node that closes during a request.
      connection.closeAfterResponses();
      return false;
    }
    return true;
  }

  /**
   * Returns whether the client can be a kafkajs producer that still knows the real leaders, which
   * it is shown until an upgrade is finished. A retriable error or a disconnection can then lose
   * records.
   */
  public boolean hasSplitCalls() {
    return splitCalls;
  }

  /**
   * Returns whether a Produce request in {@link Mode#FORWARD} must be refused, because it can lack
   * records. See {@link PartitionCountFence}.
   */
  public boolean canOmitRecords(
      Request request, byte[] batch, Supplier<Stream<TopicPartition>> partitions) {
    return !splitCalls
        && !request.client().profile.failsAtRedirect(request, batch)
        && countFence.refusesRequest(
            backend.getView(),
            batch,
            partitions,
            () -> ClientProfile.isPlainKafkajsBatch(batch) || wasShownSingleLeader(request),
            System.nanoTime());
  }

  /**
   * kafkajs can take one node for another after a disconnection. It then sends requests without
   * partitions, and reports their success as that of its calls.
   */
  public boolean canOmitAllRecords(Request request) {
    return request.client().profile.needsSingleLeader(request);
  }

  /** Selects the mode of a Fetch or ListOffsets request. */
  Mode selectMode(Request request) {
    ClientProfile profile = request.client().profile;
    // A librdkafka producer can query offsets, at the node that it takes for the leader.
    return profile.needsSingleLeader(request)
            || wasShownSingleLeader(request)
            || (namedAsProxy && request.api() == Api.LIST_OFFSETS)
        ? Mode.FORWARD
        : Mode.REDIRECT;
  }

  /** Selects the mode of a Produce request by its first, possibly malformed, {@code batch}. */
  public Mode selectMode(Request request, byte[] batch) {
    ClientProfile profile = request.client().profile;
    boolean failsAtRedirect = profile.failsAtRedirect(request, batch);
    if (wasShownSingleLeader(request) || (!failsAtRedirect && profile.needsSingleLeader(request))) {
      return Mode.FORWARD;
    }
    if (isUpgradePending(backend.getView())) {
      return Mode.REDIRECT;
    }
    followsHints = profile.followsHintsOfAcknowledgments(request);
    refreshesOnlyWithoutHint = profile.refreshesOnlyWithoutHint(request);
    if (batch.length >= RecordBatches.HEADER_BYTES) {
      producerId = RecordBatches.getProducerId(batch, 0);
    }
    return failsAtRedirect ? Mode.FORWARD_UNTIL_SWITCH : Mode.MIGRATE;
  }

  public void recordProducerId(long producerId) {
    this.producerId = producerId;
  }

  /**
   * Returns the test for the partition IDs for which the response to a Metadata {@code request}
   * names this node instead of the successor of a {@link Failover}, or null if there can be none.
   */
  public @Nullable IntPredicate selectProxiedPartitions(
      Request request, ClusterView view, IntFunction<@Nullable Failover> failovers) {
    if (producerId <= RecordBatches.NO_PRODUCER_ID
        || !request.client().profile.canUseProxy()
        || isUpgradePending(view)
        || isLeaving(view)
        || view.getConnectivity().isolated()) {
      return null;
    }
    int connectionCount = backend.forwardingStatus().getConnectionCount();
    long nowNanos = System.nanoTime();
    return partitionId -> {
      Failover failover = failovers.apply(partitionId);
      boolean proxied =
          failover != null
              && failover.timeNanos() - redirectNanos > 0
              && !failover.isDue(producerId, connectionCount, nowNanos);
      namedAsProxy |= proxied;
      return proxied;
    };
  }

  private boolean wasShownSingleLeader(Request request) {
    return request.client().profile.canHaveSingleLeader(request)
        && backend.forwardingStatus().isSingleLeaderClient(clientKey);
  }

  /** Called on the node thread, at the start of each request. */
  public PartitionService selectService(Mode requestMode) {
    mode = requestMode;
    if (mode == Mode.REDIRECT) {
      return backend.logService();
    }
    if (mode == Mode.MIGRATE) {
      if (migratingService == null) {
        migratingService =
            backend
                .logService()
                .createMigratingService(
                    new MigratingClient(
                        clientKey,
                        followsHints,
                        refreshesOnlyWithoutHint,
                        backend.forwardingStatus()::getConnectionCount,
                        () -> redirectNanos = System.nanoTime()));
      }
      return migratingService;
    }
    redirecting = !splitCalls && isLeaving(backend.getView());
    if (forwardingService == null) {
      forwardingService = backend.logService().createForwardingService(this);
    }
    return forwardingService;
  }

  @Override
  public boolean shouldRedirect(int partitionId) {
    return redirecting;
  }

  @Override
  public OptionalLong findSwitchingClientKey() {
    return mode == Mode.FORWARD_UNTIL_SWITCH ? OptionalLong.of(clientKey) : OptionalLong.empty();
  }

  @Override
  public void recordUnreachableLeader(int nodeId) {
    backend.forwardingStatus().recordUnreachableLeader(nodeId);
  }

  /**
   * Returns the node that the response to a Metadata {@code request} names as the leader of all
   * partitions, if any. An isolated node prefers the leaders of {@code confirmedPartitionIds},
   * which have just answered it and so are on its side of a network partition.
   */
  public OptionalInt selectSingleLeader(
      Request request, ClusterView view, Stream<Topic> topics, Set<Integer> confirmedPartitionIds) {
    if (!request.client().profile.needsSingleLeader(request) || isUpgradePending(view)) {
      return OptionalInt.empty();
    }
    splitCalls = false;
    countFence.recordMetadata(view, System.nanoTime());
    ForwardingStatus status = backend.forwardingStatus();
    status.recordSingleLeaderClient(clientKey);
    List<Integer> leaderIds =
        listLeaderIds(view, topics.flatMap(topic -> Arrays.stream(topic.partitionIds()).boxed()));
    if (!isLeaving(view)
        && !view.getConnectivity().isolated()
        && leaderIds.stream().noneMatch(status::isUnreachable)) {
      return OptionalInt.of(backend.localNodeId());
    }
    Predicate<Integer> usable =
        nodeId ->
            nodeId != backend.localNodeId()
                && !status.isUnreachable(nodeId)
                && !view.getConnectivity().offlineNodeIds().contains(nodeId);
    List<Integer> nodeIds =
        Stream.of(
                listLeaderIds(view, confirmedPartitionIds.stream()),
                leaderIds,
                view.getBrokers().stream().map(ClusterView.Broker::nodeId).toList())
            .map(candidateIds -> candidateIds.stream().filter(usable).toList())
            .filter(usableIds -> !usableIds.isEmpty())
            .findFirst()
            .orElse(List.of(backend.localNodeId()));
    return OptionalInt.of(nodeIds.get(ThreadLocalRandom.current().nextInt(nodeIds.size())));
  }

  private static List<Integer> listLeaderIds(ClusterView view, Stream<Integer> partitionIds) {
    return partitionIds
        .flatMap(partitionId -> Stream.ofNullable(view.findRoute(partitionId)))
        .map(Route::leaderNodeId)
        .distinct()
        .toList();
  }

  /** A retired node is no broker. */
  private boolean isLeaving(ClusterView view) {
    return backend.forwardingStatus().isLeaving()
        || Brokers.findBroker(view, backend.localNodeId()) == null;
  }

  private static boolean isUpgradePending(ClusterView view) {
    return view.getFormatVersion() < LogService.FORWARDING_FORMAT_VERSION;
  }

  /** A proxy has shown its client a lower epoch than the real one, which the leader would fence. */
  public int getExpectedLeaderEpoch(int requestedEpoch) {
    return namedAsProxy ? LogService.ANY_LEADER_EPOCH : requestedEpoch;
  }
}
