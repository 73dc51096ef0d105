package io.flotilla.cluster;

import static io.flotilla.common.messaging.Messenger.NO_CLUSTER;
import static java.util.Objects.requireNonNull;

import io.flotilla.cluster.protocol.BootstrapRecord;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.InvariantViolationError;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.raft.Member;
import io.flotilla.raft.RaftStatus;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's membership in its cluster: identity, discovery, init, topology and routes. Confined to
 * the node thread, except for {@link #getView}.
 *
 * <p>The node calls {@link #recover}, passes the {@link FullStopBarrier}, recovers its own storage,
 * calls {@link #renewDirectoryId} if that storage has lost synced writes, and then calls {@link
 * #start}.
 */
public final class Cluster {
  /** Receives events on the node thread, never before {@link #start} has returned. */
  public interface Listener {
    /**
     * The node is a member, and its messenger has the cluster ID. Called once in each process.
     *
     * @param catalogMember non-null if this node, with its current directory ID, is a founding
     *     voter of the catalog. Unless that replica exists or was deleted, the node creates it with
     *     {@code bootstrapRecord.catalogVoters()}.
     */
    void handleJoined(BootstrapRecord bootstrapRecord, @Nullable Member catalogMember);

    /** The node must exit with {@code message}. It no longer takes part in the cluster. */
    void handleFatalError(String message);
  }

  private final ClusterContext context;
  private final IdentityStore identity;
  private final TopologyStore topologies;
  private final AddressStore addresses;
  private final RouteTable routes = new RouteTable();
  private final GroupClient groupClient;
  private final FormatUpgrade formatUpgrade;
  private final FullStopBarrier fullStopBarrier;
  private final RouteDistribution routeDistribution;
  private @Nullable InitProposer initProposer;
  private @Nullable InitAcceptor initAcceptor;

  private Cluster(
      ClusterContext context,
      IdentityStore identity,
      TopologyStore topologies,
      AddressStore addresses) {
    this.context = context;
    this.identity = identity;
    this.topologies = topologies;
    this.addresses = addresses;
    this.groupClient = new GroupClient(context.messenger(), context.scheduler(), context.tuning());
    this.formatUpgrade = new FormatUpgrade(context, identity);

    this.fullStopBarrier = new FullStopBarrier(context, identity, topologies, addresses);

    routes.setFormatVersion(context.messenger().getFormatVersion());
    context.messenger().addFormatVersionListener(routes::setFormatVersion);

    this.routeDistribution = new RouteDistribution(context, routes, topologies);
    applyTopology(topologies.getTopology());
    topologies.addListener(this::applyTopology);
    addresses.setChangeListener(() -> applyTopology(topologies.getTopology()));
    context.messenger().setAddressFilter(addresses::isUsable);
  }

  /**
   * Reads or creates the identity, and reads the topology. Blocks. The cluster ID and the addresses
   * of {@code messenger} are managed by the result.
   *
   * @throws IOException with a message for the operator, if the directories belong to another node
   *     or to different clusters
   */
  public static Cluster recover(ClusterOptions options, NodeRuntime runtime, Messenger messenger)
      throws IOException {
    var context =
        new ClusterContext(
            options,
            messenger,
            runtime.getScheduler(),
            runtime.getRandom(),
            runtime.getRandom().nextLong(1, Long.MAX_VALUE));
    IoExecutor fileExecutor = runtime.createIoExecutor("cluster-files");
    IdentityStore identity = IdentityStore.recover(options.nodeId(), runtime, fileExecutor);
    TopologyStore topologies = TopologyStore.recover(context, identity, runtime, fileExecutor);
    AddressStore addresses =
        AddressStore.recover(
            options, topologies.getTopology(), runtime.getDataDisk(), fileExecutor);
    if (addresses.findPreviousAddress() == null
        || runtime.getStateDisk().exists(AddressStore.MOVE_CONFIRMATION_PATH)) {
      identity.createMissingStateFile();
    }
    return new Cluster(context, identity, topologies, addresses);
  }

  /** Durably takes a new directory ID. Blocks, and must precede {@link #start}. */
  public void renewDirectoryId() throws IOException {
    if (initProposer != null) {
      throw new InvariantViolationError(
          "renewDirectoryId after start: nodeId=" + context.getNodeId());
    }
    identity.renewDirectoryId(context.random());
  }

  /** Starts to join the cluster, or to wait for init. */
  public void start(Listener listener) {
    var discovery =
        new Discovery(context, identity, topologies, addresses, routeDistribution, listener);
    initAcceptor = InitAcceptor.serve(context.messenger(), identity, discovery);
    initProposer = new InitProposer(context, discovery);
    discovery.start();
  }

  /**
   * Founds the cluster from all nodes that answer, once there are {@code expectedNodeCount}. {@code
   * callback} runs once, after this method has returned and within {@code timeoutNanos}. Success
   * follows {@link Listener#handleJoined}.
   */
  public void init(
      String requestId,
      int groupCount,
      int expectedNodeCount,
      int replicationFactor,
      long timeoutNanos,
      Consumer<InitResult> callback) {
    requireNonNull(initProposer, "init before start")
        .init(
            new InitParameters(requestId, groupCount, expectedNodeCount, replicationFactor),
            timeoutNanos,
            callback);
  }

  /**
   * Returns the persisted cluster ID, which can precede the join, or {@link Messenger#NO_CLUSTER}.
   */
  public long getClusterId() {
    return identity.getClusterId();
  }

  /** Returns whether the node has joined and has had no fatal error. */
  public boolean isJoined() {
    return context.messenger().getClusterId() != NO_CLUSTER;
  }

  /** Returns whether this process has voted for the init of its cluster, and so precedes it. */
  public boolean hasTakenPartInInit() {
    return getClusterId() != NO_CLUSTER
        && initAcceptor != null
        && initAcceptor.getAcceptedClusterId() == getClusterId();
  }

  /** Returns the outcome of init, which every member keeps, or null before the first join. */
  public @Nullable BootstrapRecord findBootstrapRecord() {
    return identity.findBootstrapRecord();
  }

  public NodeInfo getLocalNode() {
    return context.options().createNodeInfo(identity.getDirectoryId());
  }

  /** Returns the former address of the data directory, until it has joined at the present one. */
  public @Nullable String findPreviousAddress() {
    return addresses.findPreviousAddress();
  }

  /**
   * {@code listener} runs before the node rejoins its own cluster at a new address, not as a copy.
   */
  public void setMoveListener(Runnable listener) {
    addresses.setMoveListener(listener);
  }

  /** Returns the ID of the isolated cluster that the node has joined, or null in any other. */
  public @Nullable Long findCopyId() {
    return addresses.isIsolated() ? addresses.getCopyId() : null;
  }

  /** Returns a random number that identifies this start of the node. */
  public long getProcessId() {
    return context.processId();
  }

  /** Returns the latest known topology; {@link Topologies#EMPTY} before the first join. */
  public Topology getTopology() {
    return topologies.getTopology();
  }

  /** Applies and distributes a committed topology, unless a version at least as high is known. */
  public void publish(Topology topology) {
    topologies.publish(topology);
  }

  /** Registers a listener for later topologies. It runs after the view has changed. */
  public void addTopologyListener(Consumer<Topology> listener) {
    topologies.addListener(listener);
  }

  /**
   * Passes true, possibly at once, when the version is at least {@code version}, or false after the
   * timeout.
   */
  public void waitForTopology(long version, long timeoutNanos, Consumer<Boolean> callback) {
    topologies.waitForVersion(version, timeoutNanos, callback);
  }

  /** Returns the version that other nodes are told, which can lag behind {@link #getTopology}. */
  public long getServedTopologyVersion() {
    return topologies.getEncoded().version();
  }

  /**
   * Like {@link #waitForTopology}, until a restart would find the present topology or a later one.
   */
  public void waitForSavedTopology(long timeoutNanos, Consumer<Boolean> callback) {
    topologies.waitUntilSaved(timeoutNanos, callback);
  }

  /**
   * Starts to maintain the view's group health. Called once, after the join.
   *
   * @param voterStatuses the status of each local voter, by group ID
   */
  public void monitorHealth(Supplier<Map<Integer, RaftStatus>> voterStatuses) {
    new HealthMonitor(context, routes, topologies, voterStatuses).start();
  }

  public RouteTable getRouteTable() {
    return routes;
  }

  public FormatUpgrade getFormatUpgrade() {
    return formatUpgrade;
  }

  public FullStopBarrier getFullStopBarrier() {
    return fullStopBarrier;
  }

  public GroupClient getGroupClient() {
    return groupClient;
  }

  /** Returns the current view. Callable from any thread. */
  public ClusterView getView() {
    return routes.getView();
  }

  /** Directory IDs are random. Every member keeps the founding ones, at any format version. */
  private byte[] deriveSecret() {
    BootstrapRecord bootstrapRecord = identity.findBootstrapRecord();
    List<Long> directoryIds =
        bootstrapRecord == null
            ? List.of(identity.getDirectoryId())
            : bootstrapRecord.catalogVoters().stream().map(Member::directoryId).toList();
    ByteBuffer secret = ByteBuffer.allocate(Long.BYTES * directoryIds.size());
    directoryIds.forEach(secret::putLong);
    return secret.array();
  }

  /** Returns null unless the cluster was founded by a release without a secure random generator. */
  public @Nullable UUID drawKeyIfSecretIsPredictable() {
    BootstrapRecord bootstrapRecord = findBootstrapRecord();
    return bootstrapRecord != null && bootstrapRecord.formatVersion() < 3
        ? new UUID(context.random().nextLong(), context.random().nextLong())
        : null;
  }

  /** Returns false for an address of the cluster of which this one is, or can be, a copy. */
  public boolean isUsableAddress(String peerAddress) {
    return addresses.isUsable(peerAddress);
  }

  private void applyTopology(Topology topology) {
    UUID key = topology.accessPolicy().decoyKey();
    routes.setClusterSecret(
        key == null ? deriveSecret() : key.toString().getBytes(StandardCharsets.UTF_8));
    groupClient.setTopology(topology);
    routes.setExcludedNodes(
        IntOpenHashSet.toSet(
            topology.nodes().stream()
                .filter(node -> !addresses.isUsable(node.peerAddress()))
                .mapToInt(NodeInfo::nodeId)));
    boolean member = topology.version() >= 0 && addresses.findPreviousAddress() == null;
    routes.setTopology(
        member ? identity.getClusterId() ^ addresses.getCopyId() : NO_CLUSTER, topology);
  }
}
