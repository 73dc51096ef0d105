package io.flotilla.cluster;

import static io.flotilla.common.messaging.Messenger.NO_CLUSTER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.isEqual;

import io.flotilla.cluster.protocol.BootstrapRecord;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Endpoint.Empty;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.raft.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins the cluster, and keeps the node reachable afterwards.
 *
 * <p>A node that has not joined sends its status to its seeds, and joins the cluster of the first
 * member among them. A member announces itself to its successors in the ring of nodes. That reaches
 * a node whose seeds are gone, or that is its own only seed, with a constant number of connections.
 * A member whose address has changed joins again; see {@link AddressStore}.
 */
final class Discovery {
  /** A node's status and the addresses of the nodes without a cluster that it knows. */
  record Survey(PeerStatus status, List<String> addresses) {}

  static final Endpoint<Empty, Survey> SURVEY =
      Endpoint.create("survey", Lane.CONTROL, Empty.class, Survey.class).withoutVersion();

  private static final Endpoint<PeerStatus, PeerStatus> HELLO =
      Endpoint.create("hello", Lane.CONTROL, PeerStatus.class, PeerStatus.class);
  private static final Endpoint<PeerStatus, Empty> ANNOUNCE =
      Endpoint.createOneWay("announce", Lane.CONTROL, PeerStatus.class);

  private static final Logger LOGGER = LoggerFactory.getLogger(Discovery.class);
  private static final int SUCCESSOR_COUNT = 2;
  private static final int DUPLICATE_PROBE_COUNT = 3;
  private static final int STARTUP_ANNOUNCE_INTERVAL_COUNT = 3;
  private static final int CONTACT_EXPIRY_INTERVAL_COUNT = 15;
  private static final int MAX_CONTACT_COUNT = 10_000;
  private static final int ANNOUNCEMENT_EXPIRY_INTERVAL_COUNT = 3;

  private enum Phase {
    SEARCHING,
    JOINING,
    JOINED,
    FAILED
  }

  private final ClusterContext context;
  private final Messenger messenger;
  private final ClusterTuning tuning;
  private final IdentityStore identity;
  private final TopologyStore topologies;
  private final AddressStore addresses;
  private final AddressGossip gossip;
  private final RouteDistribution routeDistribution;
  private final Cluster.Listener listener;
  private final long startNanos;

  /** When each node without a cluster last sent its status, by peer address. */
  private final Map<String, Long> contactNanos = new LinkedHashMap<>();

  private final Set<Long> foreignClusterIds = new HashSet<>();

  /** When each node last announced an address other than the topology's. */
  private final Map<Integer, Long> unlistedAddressNanos = new LinkedHashMap<>();

  private Phase phase = Phase.SEARCHING;
  private boolean clusterConfirmedBySeed;

  Discovery(
      ClusterContext context,
      IdentityStore identity,
      TopologyStore topologies,
      AddressStore addresses,
      RouteDistribution routeDistribution,
      Cluster.Listener listener) {
    this.context = context;
    this.messenger = context.messenger();
    this.tuning = context.tuning();
    this.identity = identity;
    this.topologies = topologies;
    this.addresses = addresses;
    this.gossip = new AddressGossip(context, addresses, this::createStatus, this::handleStatus);
    this.routeDistribution = routeDistribution;
    this.listener = listener;
    this.startNanos = context.scheduler().getNanoTime();
  }

  void start() {
    messenger.serveDiscovery(HELLO, (_, peer, responder) -> handleHello(peer, responder));
    messenger.serveDiscovery(ANNOUNCE, (_, peer, _) -> handleAnnouncement(peer));
    messenger.serveDiscovery(SURVEY, (_, _, responder) -> handleSurvey(responder));
    JoinCall.serve(messenger, this::findClusterState);
    BootstrapRecord bootstrapRecord = identity.findBootstrapRecord();
    if (addresses.findPreviousAddress() != null) {
      context.scheduler().execute(this::handleAddressChange);
    } else if (bootstrapRecord != null) {
      phase = Phase.JOINING;
      context
          .scheduler()
          .execute(
              () ->
                  checkNodeIdFree(
                      topologies.getTopology(),
                      DUPLICATE_PROBE_COUNT,
                      () -> activate(bootstrapRecord)));
    }
    context.scheduler().execute(this::probeSeeds);
    context.scheduler().scheduleRepeatedly(tuning.discoveryIntervalNanos(), this::searchCluster);
    context.scheduler().scheduleRepeatedly(tuning.announceIntervalNanos(), this::maintainContact);
  }

  /** Returns whether the node has never joined a cluster and is not about to. */
  boolean canTakePartInInit() {
    return phase == Phase.SEARCHING && identity.getClusterId() == NO_CLUSTER;
  }

  /** Returns the founding record once the node has joined. */
  @Nullable BootstrapRecord findJoinedBootstrapRecord() {
    return phase == Phase.JOINED ? identity.findBootstrapRecord() : null;
  }

  /** Joins the cluster that the local init has chosen, and tells the other founding nodes. */
  void joinFoundedCluster(BootstrapRecord bootstrapRecord) {
    if (canTakePartInInit()) {
      phase = Phase.JOINING;
      join(
          bootstrapRecord,
          EncodedTopology.encode(Topologies.createInitial(bootstrapRecord)),
          List.of(),
          /* copyId= */ 0,
          () -> announceTo(bootstrapRecord.nodes()));
    }
  }

  /** Handles the status of a node whose cluster this node may join, such as a seed. */
  void handleTrustedStatus(PeerStatus peer) {
    handleStatus(peer);
    if (canJoinClusterOf(peer)) {
      requestJoin(peer, _ -> true);
    }
  }

  /** An announcement can be meant for a former node with this ID and this network address. */
  private void handleAnnouncement(PeerStatus peer) {
    handleStatus(peer);
    if (canJoinClusterOf(peer) && !foreignClusterIds.contains(peer.clusterId())) {
      requestJoin(
          peer, state -> identity.getClusterId() != NO_CLUSTER || checkListedAddress(state));
    }
  }

  private boolean canJoinClusterOf(PeerStatus peer) {
    long clusterId = identity.getClusterId();
    return phase == Phase.SEARCHING
        && peer.joined()
        && (clusterId == NO_CLUSTER || clusterId == peer.clusterId());
  }

  private boolean checkListedAddress(JoinCall.ClusterState state) {
    String listedAddress = findOtherListedAddress(state.topology().decode());
    if (listedAddress != null) {
      foreignClusterIds.add(state.bootstrapRecord().clusterId());
      LOGGER.warn(
          "Ignoring a cluster that --join does not name, and that has this node ID at another address: clusterId={} address={}",
          Long.toHexString(state.bootstrapRecord().clusterId()),
          listedAddress);
    }
    return listedAddress == null;
  }

  private void handleHello(PeerStatus peer, Consumer<PeerStatus> responder) {
    if (phase == Phase.FAILED || isExcludedMember(peer)) {
      return;
    }
    if (peer.clusterId() == NO_CLUSTER
        && canTakePartInInit()
        && contactNanos.size() < MAX_CONTACT_COUNT) {
      contactNanos.put(peer.node().peerAddress(), context.scheduler().getNanoTime());
    }
    responder.accept(createStatus());
    handleStatus(peer);
  }

  private void handleSurvey(Consumer<Survey> responder) {
    if (phase != Phase.FAILED) {
      List<String> knownAddresses = new ArrayList<>(context.options().seedAddresses());
      knownAddresses.addAll(contactNanos.keySet());
      responder.accept(new Survey(createStatus(), knownAddresses));
    }
  }

  private JoinCall.@Nullable ClusterState findClusterState() {
    BootstrapRecord bootstrapRecord = findJoinedBootstrapRecord();
    return bootstrapRecord == null
        ? null
        : new JoinCall.ClusterState(
            bootstrapRecord,
            topologies.getEncoded(),
            addresses.listAllowedAddresses(),
            addresses.getCopyId());
  }

  private boolean isExcludedMember(PeerStatus peer) {
    return peer.joined() && addresses.isExcluded(peer.node().peerAddress());
  }

  private void handleStatus(PeerStatus peer) {
    if (isExcludedMember(peer)) {
      return;
    }
    int peerNodeId = peer.node().nodeId();
    if (peerNodeId == context.getNodeId()) {
      if (createStatus().isDuplicateOf(peer)) {
        fail(
            "--node-id %d is in use by the node at %s, which is up. Choose another ID, or stop that node."
                .formatted(peerNodeId, peer.node().peerAddress()));
      }
    } else if (phase == Phase.JOINED
        && peer.joined()
        && peer.clusterId() == identity.getClusterId()) {
      // A node whose address has changed may be needed for the quorum that records the change.
      messenger.setAddress(peerNodeId, peer.node().peerAddress());
      if (isAtRecordedAddress(peer.node())) {
        unlistedAddressNanos.remove(peerNodeId);
      } else {
        unlistedAddressNanos.put(peerNodeId, context.scheduler().getNanoTime());
      }
      topologies.offerVersion(peerNodeId, peer.topologyVersion());
    }
  }

  private void searchCluster() {
    long expiryNanos = CONTACT_EXPIRY_INTERVAL_COUNT * tuning.discoveryIntervalNanos();
    long nowNanos = context.scheduler().getNanoTime();
    contactNanos.values().removeIf(lastNanos -> nowNanos - lastNanos > expiryNanos);
    if (phase == Phase.SEARCHING) {
      probeSeeds();
    }
  }

  private void handleAddressChange() {
    String message =
        "--data-directory was last used at %s, and the peer address is now %s. To move the node, --join must list a running member. To run a copy, --join must list only running nodes of the copy, including one that lists itself."
            .formatted(addresses.findPreviousAddress(), context.options().peerAddress());
    if (!context.options().seedAddresses().isEmpty()) {
      LOGGER.warn("Waiting for --join: {}", message);
    } else if (topologies.getTopology().nodes().stream()
        .allMatch(node -> node.nodeId() == context.getNodeId())) {
      startIsolatedCluster();
    } else {
      fail(message);
    }
  }

  /** Returns whether this node is a seed, and no seed is a member or at its recorded address. */
  private boolean areAllSeedsCopies(List<PeerStatus> seeds) {
    return seeds.size() == context.options().seedAddresses().size()
        && seeds.stream().anyMatch(seed -> seed.processId() == context.processId())
        && seeds.stream().noneMatch(seed -> seed.joined() || isAtRecordedAddress(seed.node()));
  }

  private boolean isAtRecordedAddress(NodeInfo node) {
    NodeInfo listed = Topologies.findNode(topologies.getTopology(), node.nodeId());
    return listed != null && listed.peerAddress().equals(node.peerAddress());
  }

  private void startIsolatedCluster() {
    LOGGER.warn(
        "Running as an isolated copy: no node at a former address is contacted. If this node was only moved, stop it, delete the file '{}' in --data-directory, and correct --join.",
        AddressStore.ISOLATION_PATH);
    phase = Phase.JOINING;
    join(
        requireNonNull(identity.findBootstrapRecord()),
        topologies.getEncoded(),
        List.of(context.options().peerAddress()),
        deriveCopyId(),
        () -> {});
  }

  /** Nodes with the same --join agree from the start, without waiting for their gossip. */
  private long deriveCopyId() {
    var addressSet = new TreeSet<>(context.options().seedAddresses());
    if (addressSet.isEmpty()) {
      addressSet.add(context.options().peerAddress());
    }
    return UUID.nameUUIDFromBytes(addressSet.toString().getBytes(UTF_8)).getMostSignificantBits()
        >>> 1;
  }

  private void probeSeeds() {
    if (phase != Phase.SEARCHING && addresses.isIsolated()) {
      if (phase == Phase.JOINED) {
        gossip.callSeeds();
      }
      return;
    }
    List<String> seedAddresses = context.options().seedAddresses();
    Broadcast.callAll(
        messenger,
        seedAddresses,
        HELLO,
        createStatus(),
        tuning.callTimeoutNanos(),
        this::handleSeedStatus,
        seeds -> {
          checkSeedClusters(seeds);
          if (phase == Phase.SEARCHING
              && addresses.findPreviousAddress() != null
              && areAllSeedsCopies(seeds)) {
            startIsolatedCluster();
          }
        });
  }

  private void handleSeedStatus(PeerStatus seed) {
    clusterConfirmedBySeed |=
        seed.processId() != context.processId()
            && seed.clusterId() != NO_CLUSTER
            && seed.clusterId() == identity.getClusterId();
    handleTrustedStatus(seed);
  }

  /**
   * Refuses a --join that was never right. The address of a present or former member can be reused,
   * and so can any address while this node runs.
   */
  private void checkSeedClusters(List<PeerStatus> seeds) {
    long clusterId = identity.getClusterId();
    if (clusterId == NO_CLUSTER
        || clusterConfirmedBySeed
        || (phase == Phase.JOINED && !isStartingUp())) {
      return;
    }
    for (PeerStatus seed : seeds) {
      if (seed.joined() && seed.clusterId() != clusterId && !isAddressOfMember(seed.node())) {
        fail(
            "This node belongs to cluster %x, but the node at %s from --join belongs to cluster %x. Correct --join, or use empty data and state directories."
                .formatted(clusterId, seed.node().peerAddress(), seed.clusterId()));
      }
    }
  }

  private boolean isAddressOfMember(NodeInfo seed) {
    return topologies.getTopology().nodes().stream()
        .filter(node -> node.nodeId() != context.getNodeId())
        .map(NodeInfo::peerAddress)
        .anyMatch(
            address ->
                address.equals(seed.peerAddress())
                    || context.options().seedAddresses().contains(address));
  }

  private void requestJoin(PeerStatus member, Predicate<JoinCall.ClusterState> acceptable) {
    phase = Phase.JOINING;
    JoinCall.send(
        context,
        member.node().peerAddress(),
        state -> {
          if (phase != Phase.JOINING) {
            return;
          }
          if (state == null
              || state.bootstrapRecord().clusterId() != member.clusterId()
              || !acceptable.test(state)) {
            phase = Phase.SEARCHING;
          } else {
            join(
                state.bootstrapRecord(),
                state.topology(),
                state.allowedAddresses(),
                state.copyId(),
                () -> {});
          }
        });
  }

  private void join(
      BootstrapRecord bootstrapRecord,
      EncodedTopology encoded,
      List<String> allowedAddresses,
      long copyId,
      Runnable onJoined) {
    Topology topology = encoded.decode();
    Runnable onDurable =
        () -> {
          topologies.install(topology, encoded);
          // The bootstrap record has the version of init, and the first report quotes the topology.
          messenger.raiseFormatVersion(encoded.readLayoutFormatVersion());
          activate(bootstrapRecord);
          onJoined.run();
        };
    boolean mayProbe =
        allowedAddresses.isEmpty()
            || allowedAddresses.stream().anyMatch(isEqual(findOtherListedAddress(topology)));
    checkNodeIdFree(
        topology,
        mayProbe ? DUPLICATE_PROBE_COUNT : 0,
        () -> {
          if (identity.isStateFileMissing()
              && (allowedAddresses.isEmpty()
                  || allowedAddresses.contains(addresses.findPreviousAddress()))) {
            fail(
                "--data-directory was last used at %s, and --state-directory is new, so it can be a copy, but --join leads to the original cluster. To run a copy, list only nodes of the copy. To move the node, move its state directory too, or create the file '%s' in the new one."
                    .formatted(
                        addresses.findPreviousAddress(), AddressStore.MOVE_CONFIRMATION_PATH));
            return;
          }
          addresses.recordJoin(allowedAddresses, copyId);
          identity.saveBootstrapRecord(bootstrapRecord, onDurable);
        });
  }

  /** Runs {@code onFree} unless a process at the address in {@code topology} keeps the node ID. */
  private void checkNodeIdFree(Topology topology, int probeCount, Runnable onFree) {
    if (phase == Phase.FAILED) {
      return;
    }
    String address = findOtherListedAddress(topology);
    if (address == null || probeCount == 0 || addresses.isExcluded(address)) {
      onFree.run();
      return;
    }
    exchangeStatus(
        address, answered -> checkNodeIdFree(topology, answered ? 0 : probeCount - 1, onFree));
  }

  /** {@code callback} gets whether the node at {@code address} has answered. */
  private void exchangeStatus(String address, Consumer<Boolean> callback) {
    messenger.callAddress(
        address,
        HELLO,
        createStatus(),
        tuning.callTimeoutNanos(),
        peer -> {
          if (peer != null) {
            handleStatus(peer);
          }
          callback.accept(peer != null);
        });
  }

  private @Nullable String findOtherListedAddress(Topology topology) {
    NodeInfo listed = Topologies.findNode(topology, context.getNodeId());
    return listed == null || listed.peerAddress().equals(context.options().peerAddress())
        ? null
        : listed.peerAddress();
  }

  private void activate(BootstrapRecord bootstrapRecord) {
    if (phase != Phase.JOINING) {
      return;
    }
    phase = Phase.JOINED;
    messenger.setClusterId(bootstrapRecord.clusterId());
    messenger.raiseFormatVersion(bootstrapRecord.formatVersion());
    if (addresses.isIsolated()) {
      gossip.start();
    }
    routeDistribution.start();
    LOGGER.info(
        "Joined: clusterId={} nodeId={}",
        Long.toHexString(bootstrapRecord.clusterId()),
        context.getNodeId());
    Member catalogMember =
        bootstrapRecord.catalogVoters().stream()
            .filter(
                voter ->
                    voter.nodeId() == context.getNodeId()
                        && voter.directoryId() == identity.getDirectoryId())
            .findFirst()
            .orElse(null);
    listener.handleJoined(bootstrapRecord, catalogMember);
    announce();
  }

  private void maintainContact() {
    if (phase != Phase.JOINED) {
      return;
    }
    announce();
    checkNodeIdFree(topologies.getTopology(), 1, () -> {});
    probeListedAddresses();
    if (routeDistribution.areRelaysUnreachable() || (isStartingUp() && !clusterConfirmedBySeed)) {
      probeSeeds();
    }
  }

  /** A node that returns to its listed address announces that only to its successors. */
  private void probeListedAddresses() {
    Topology topology = topologies.getTopology();
    long expiryNanos = ANNOUNCEMENT_EXPIRY_INTERVAL_COUNT * tuning.announceIntervalNanos();
    unlistedAddressNanos.keySet().removeIf(topology.retiredNodeIds()::contains);
    unlistedAddressNanos.forEach(
        (nodeId, announcedNanos) -> {
          NodeInfo listed = Topologies.findNode(topology, nodeId);
          if (listed != null
              && !addresses.isExcluded(listed.peerAddress())
              && context.scheduler().getNanoTime() - announcedNanos >= expiryNanos) {
            exchangeStatus(listed.peerAddress(), _ -> {});
          }
        });
  }

  /** Until the catalog has recorded a changed address, every node needs the announcement. */
  private void announce() {
    Topology topology = topologies.getTopology();
    List<NodeInfo> nodes = Topologies.listUnretiredNodes(topology);
    int localNodeId = context.getNodeId();
    announceTo(
        findOtherListedAddress(topology) != null
            ? nodes
            : nodes.stream()
                .filter(node -> node.nodeId() != localNodeId)
                .sorted(
                    Comparator.comparingLong(
                        node -> Integer.toUnsignedLong(node.nodeId() - localNodeId)))
                .limit(SUCCESSOR_COUNT)
                .toList());
  }

  private void announceTo(List<NodeInfo> nodes) {
    PeerStatus status = createStatus();
    nodes.forEach(node -> messenger.send(node.nodeId(), ANNOUNCE, status));
  }

  private void fail(String message) {
    if (phase != Phase.FAILED) {
      phase = Phase.FAILED;
      messenger.setClusterId(NO_CLUSTER);
      listener.handleFatalError(message);
    }
  }

  private boolean isStartingUp() {
    return getUptimeNanos() < STARTUP_ANNOUNCE_INTERVAL_COUNT * tuning.announceIntervalNanos();
  }

  private long getUptimeNanos() {
    return context.scheduler().getNanoTime() - startNanos;
  }

  private PeerStatus createStatus() {
    return new PeerStatus(
        context.options().createNodeInfo(identity.getDirectoryId()),
        identity.getClusterId(),
        phase == Phase.JOINED,
        context.processId(),
        getUptimeNanos(),
        topologies.getEncoded().version());
  }
}
