package io.flotilla.cluster;

import io.flotilla.cluster.protocol.BootstrapRecord;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.cluster.protocol.VersionVectors;
import io.flotilla.common.codec.Codec;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.storage.file.AtomicFile;
import io.flotilla.storage.file.FileFormat;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest topology: applies it, persists it, serves it, and fetches a newer one from whichever
 * node reports it. Encoding has its own executor, so a stalled disk does not delay distribution.
 */
final class TopologyStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(TopologyStore.class);
  private static final Codec<EncodedTopology> FILE_CODEC = Codec.create(EncodedTopology.class);

  private final ClusterContext context;
  private final IdentityStore identity;
  private final AtomicFile file;
  private final IoExecutor fileExecutor;
  private final IoExecutor codecExecutor;
  private final List<Consumer<Topology>> listeners = new ArrayList<>();
  private final List<Runnable> encodingListeners = new ArrayList<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private final TopologyFetch fetch;
  private final IntSet fetchSourceNodeIds = new IntOpenHashSet();
  private Topology topology = Topologies.EMPTY;

  /** What other nodes get. It lags behind {@code topology} while a published one is encoded. */
  private TopologySnapshot snapshot =
      TopologySnapshot.create(Topologies.EMPTY, EncodedTopology.encode(Topologies.EMPTY));

  private long savedVersion;
  private long lastFetchNanos;
  private int offeringNodeId;
  private long offeredVersion;
  private long refusedVersion = Topologies.EMPTY.version();
  private boolean encoding;
  private boolean saving;

  private TopologyStore(
      ClusterContext context,
      IdentityStore identity,
      NodeRuntime runtime,
      IoExecutor fileExecutor) {
    this.context = context;
    this.identity = identity;
    this.file = new AtomicFile(runtime.getDataDisk(), "topology", FileFormat.create("FTOP", 1));
    this.fileExecutor = fileExecutor;
    this.codecExecutor = runtime.createIoExecutor("topology-codec");
    this.fetch = new TopologyFetch(codecExecutor);
  }

  static TopologyStore recover(
      ClusterContext context, IdentityStore identity, NodeRuntime runtime, IoExecutor fileExecutor)
      throws IOException {
    TopologyStore store = new TopologyStore(context, identity, runtime, fileExecutor);
    BootstrapRecord bootstrapRecord = identity.findBootstrapRecord();
    if (bootstrapRecord != null) {
      EncodedTopology encoded = store.load(bootstrapRecord);
      store.savedVersion = encoded.version();
      store.install(encoded.decode(), encoded);
    }
    context
        .messenger()
        .serve(
            TopologyFetch.FETCH,
            (_, request, responder) ->
                store.fetch.handleRequest(store.snapshot, request, responder));
    return store;
  }

  Topology getTopology() {
    return topology;
  }

  EncodedTopology getEncoded() {
    return snapshot.encoded();
  }

  void addListener(Consumer<Topology> listener) {
    listeners.add(listener);
  }

  /** Registers a listener for changes of {@link #getEncoded}. */
  void addEncodingListener(Runnable listener) {
    encodingListeners.add(listener);
  }

  void publish(Topology newTopology) {
    if (!refuseIfIdsAreLost(newTopology)) {
      applyTopology(newTopology);
      encodeLatest();
    }
  }

  void install(Topology newTopology, EncodedTopology encoded) {
    install(TopologySnapshot.create(newTopology, encoded));
  }

  private void install(TopologySnapshot newSnapshot) {
    if (refuseIfIdsAreLost(newSnapshot.topology())) {
      return;
    }
    applyTopology(newSnapshot.topology());
    if (newSnapshot.encoded().version() > snapshot.encoded().version()) {
      snapshot = newSnapshot;
      fetch.addSnapshot(snapshot);
      encodingListeners.forEach(Runnable::run);
      saveLatest();
    }
  }

  void waitForVersion(long version, long timeoutNanos, Consumer<Boolean> callback) {
    waitUntil(() -> topology.version() >= version, timeoutNanos, callback);
  }

  void waitUntilSaved(long timeoutNanos, Consumer<Boolean> callback) {
    long version = topology.version();
    waitUntil(() -> savedVersion >= version, timeoutNanos, callback);
  }

  private void waitUntil(BooleanSupplier condition, long timeoutNanos, Consumer<Boolean> callback) {
    if (condition.getAsBoolean()) {
      callback.accept(true);
      return;
    }
    Waiter waiter = new Waiter(condition, callback);
    waiters.add(waiter);
    context.scheduler().schedule(timeoutNanos, () -> waiter.complete(false));
  }

  /**
   * Notes that {@code nodeId} has {@code version}. Offers recur, so a failed fetch needs no timer.
   */
  void offerVersion(int nodeId, long version) {
    long nowNanos = context.scheduler().getNanoTime();
    // A refusal expires, because the catalog reuses the versions of a topology whose loss it has
    // not detected.
    boolean refused =
        version <= refusedVersion
            && nowNanos - lastFetchNanos < context.tuning().bulkTimeoutNanos();
    if (version <= topology.version() || refused) {
      return;
    }
    offeringNodeId = nodeId;
    offeredVersion = version;
    boolean due =
        fetchSourceNodeIds.isEmpty()
            || nowNanos - lastFetchNanos >= context.tuning().callTimeoutNanos();
    if (due && fetchSourceNodeIds.add(nodeId)) {
      lastFetchNanos = nowNanos;
      TopologySnapshot base = snapshot;
      context
          .messenger()
          .call(
              nodeId,
              TopologyFetch.FETCH,
              TopologyFetch.createRequest(base, context.messenger().getFormatVersion()),
              context.tuning().bulkTimeoutNanos(),
              response -> handleFetchResponse(nodeId, base, response));
    }
  }

  private void handleFetchResponse(
      int nodeId, TopologySnapshot base, TopologyFetch.@Nullable FetchResponse response) {
    if (response == null || response.encoded().version() <= topology.version()) {
      fetchSourceNodeIds.remove(nodeId);
      if (offeringNodeId != nodeId) {
        offerVersion(offeringNodeId, offeredVersion);
      }
      return;
    }
    codecExecutor.submit(
        () -> TopologyFetch.decodeResponse(base, response),
        fetched -> {
          fetchSourceNodeIds.remove(nodeId);
          install(fetched);
          offerVersion(offeringNodeId, offeredVersion);
        });
  }

  /**
   * A later version with fewer issued IDs, or without a change of topics or users, comes from a
   * catalog that has lost entries. The present topology stays until that catalog is recovered.
   */
  private boolean refuseIfIdsAreLost(Topology newTopology) {
    boolean refused =
        newTopology.version() > topology.version()
            && Recovery.getGeneration(newTopology.version())
                == Recovery.getGeneration(topology.version())
            && (newTopology.topicsVersion() < topology.topicsVersion()
                || !VersionVectors.includesChanges(
                    newTopology.versionVector(), topology.versionVector())
                || newTopology.nextGroupId() < topology.nextGroupId()
                || newTopology.nextPartitionId() < topology.nextPartitionId());
    if (refused) {
      refusedVersion = newTopology.version();
    }
    return refused;
  }

  private void applyTopology(Topology newTopology) {
    if (newTopology.version() <= topology.version()) {
      return;
    }
    // An unchanged entry must not replace a newer address that the node itself has announced.
    Set<NodeInfo> previousNodes = new HashSet<>(topology.nodes());
    for (NodeInfo node : newTopology.nodes()) {
      if (!previousNodes.contains(node)) {
        context.messenger().setAddress(node.nodeId(), node.peerAddress());
      }
    }
    topology = newTopology;
    List.copyOf(listeners).forEach(listener -> listener.accept(topology));
    completeWaiters();
  }

  private void completeWaiters() {
    for (Waiter waiter : List.copyOf(waiters)) {
      if (waiter.condition.getAsBoolean()) {
        waiter.complete(true);
      }
    }
  }

  private void encodeLatest() {
    Topology latest = topology;
    TopologySnapshot previous = snapshot;
    EncodedTopology base = previous.encoded();
    if (encoding || latest.version() <= base.version()) {
      return;
    }
    encoding = true;
    codecExecutor.submit(
        () ->
            previous.createSuccessor(
                latest,
                latest.topicsVersion() == base.topicsVersion()
                    ? EncodedTopology.encodeLayout(latest, base.topics())
                    : EncodedTopology.encode(latest)),
        encoded -> {
          encoding = false;
          install(encoded);
          encodeLatest();
        });
  }

  /** Version 0 is never written, because it follows from the founding record. */
  private void saveLatest() {
    EncodedTopology encoded = snapshot.encoded();
    long clusterId = identity.getClusterId();
    if (saving || encoded.version() <= savedVersion) {
      return;
    }
    saving = true;
    fileExecutor.submit(
        () -> {
          file.write(clusterId, FILE_CODEC.encode(encoded));
          return encoded.version();
        },
        version -> {
          saving = false;
          savedVersion = version;
          saveLatest();
          completeWaiters();
        });
  }

  private EncodedTopology load(BootstrapRecord bootstrapRecord) throws IOException {
    AtomicFile.ReadResult result = file.read();
    if (result instanceof AtomicFile.Present present
        && present.clusterId() == bootstrapRecord.clusterId()) {
      return FILE_CODEC.decode(present.contents());
    }
    if (result instanceof AtomicFile.Corrupt corrupt) {
      LOGGER.warn("Fetching the topology again: {}", corrupt.reason());
    }
    return EncodedTopology.encode(Topologies.createInitial(bootstrapRecord));
  }

  private final class Waiter {
    private final BooleanSupplier condition;
    private final Consumer<Boolean> callback;

    Waiter(BooleanSupplier condition, Consumer<Boolean> callback) {
      this.condition = condition;
      this.callback = callback;
    }

    void complete(boolean reached) {
      if (waiters.remove(this)) {
        callback.accept(reached);
      }
    }
  }
}
