package io.flotilla.node.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.node.context.NodeContext;
import io.flotilla.raft.Member;
import io.flotilla.storage.wal.Wal;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongRBTreeMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Tells each {@link PeerProgressTable} of this node its WAL position and its <em>contacts</em>: the
 * nodes that can rely on its next writes. The witnesses are the other members of its groups and the
 * catalog's voters. A new contact, and the first write after an idle period, are reported before
 * any acknowledgment that they lead to.
 */
final class RunReporter {
  static final long REPORT_INTERVAL_NANOS = SECONDS.toNanos(1);

  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long CONTACT_TIMEOUT_NANOS = MILLISECONDS.toNanos(2_500);
  private static final long MIN_IDLE_NANOS = MILLISECONDS.toNanos(200);

  private final NodeContext context;
  private final ReplicaHost host;
  private final Wal wal;
  private final long startId;

  /** When each contact was last heard. */
  private final Int2LongMap contactNanosByNode = new Int2LongRBTreeMap();

  private Consumer<List<Integer>> contactListener = _ -> {};
  private long reportNumber;
  private long lastWriteNanos;
  private boolean idle;
  private boolean reportScheduled;

  RunReporter(NodeContext context, ReplicaHost host, long startId) {
    this.context = context;
    this.host = host;
    this.startId = startId;
    wal = host.getLog().getWal();
    lastWriteNanos = context.getNanoTime();
  }

  /** {@code contactListener} gets the contacts after each change. */
  void start(Consumer<List<Integer>> contactListener) {
    this.contactListener = contactListener;
    host.getNetwork().setFrameListener(this::addContact);
    context.getMessenger().addDeadPeerListener(this::removeContact);
    context.getScheduler().scheduleRepeatedly(CHECK_INTERVAL_NANOS, this::checkTimeouts);
    context.getScheduler().scheduleRepeatedly(REPORT_INTERVAL_NANOS, this::reportToAll);
    context.getScheduler().execute(this::reportToAll);
  }

  /** Precedes every message that relies on the write. */
  void handleDurableWrite() {
    lastWriteNanos = context.getNanoTime();
    if (idle) {
      idle = false;
      sendReports(listMemberNodes());
    }
  }

  List<Integer> listWitnesses() {
    Set<Integer> nodeIds = new TreeSet<>(listMemberNodes());
    nodeIds.addAll(context.listSourceNodes(Topology.CATALOG_GROUP_ID));
    nodeIds.remove(context.getNodeId());
    return List.copyOf(nodeIds);
  }

  private List<Integer> listMemberNodes() {
    return host.listReplicas().stream()
        .flatMap(replica -> replica.getRaft().getConfiguration().listMembers().stream())
        .map(Member::nodeId)
        .filter(nodeId -> nodeId != context.getNodeId())
        .distinct()
        .toList();
  }

  private void addContact(int nodeId) {
    boolean known = contactNanosByNode.containsKey(nodeId);
    contactNanosByNode.put(nodeId, context.getNanoTime());
    if (!known) {
      scheduleReport();
    }
  }

  /** A pending write can still complete a quorum with an earlier acknowledgment of the node. */
  private void removeContact(int nodeId) {
    if (!contactNanosByNode.containsKey(nodeId)) {
      return;
    }
    long contactNanos = contactNanosByNode.get(nodeId);
    host.getLog()
        .awaitDurable(
            () -> {
              if (contactNanosByNode.remove(nodeId, contactNanos)) {
                scheduleReport();
              }
            });
  }

  private void checkTimeouts() {
    long nowNanos = context.getNanoTime();
    for (int nodeId : contactNanosByNode.keySet().toIntArray()) {
      if (nowNanos - contactNanosByNode.get(nodeId) > CONTACT_TIMEOUT_NANOS) {
        removeContact(nodeId);
      }
    }
    if (!idle && nowNanos - lastWriteNanos >= MIN_IDLE_NANOS) {
      idle = true;
      sendReports(listMemberNodes());
    }
  }

  /** The changes of one burst share a report, which is sent before the burst's WAL write ends. */
  private void scheduleReport() {
    if (!reportScheduled) {
      reportScheduled = true;
      context
          .getScheduler()
          .execute(
              () -> {
                reportScheduled = false;
                reportToAll();
                contactListener.accept(List.copyOf(contactNanosByNode.keySet()));
              });
    }
  }

  private void reportToAll() {
    sendReports(listWitnesses());
  }

  /** Only the members of its groups learn of idle periods, which spares the catalog's voters. */
  private void sendReports(List<Integer> nodeIds) {
    Messenger messenger = context.getMessenger();
    if (messenger.getClusterId() == Messenger.NO_CLUSTER) {
      return;
    }
    reportNumber++;
    List<Integer> memberNodeIds = listMemberNodes();
    List<Integer> contactNodeIds = List.copyOf(contactNanosByNode.keySet());
    for (int nodeId : nodeIds) {
      var report =
          new PeerProgressTable.RunReport(
              context.getNodeInfo().directoryId(),
              startId,
              reportNumber,
              wal.getDurableSequence(),
              contactNodeIds,
              idle && memberNodeIds.contains(nodeId));
      messenger.call(
          nodeId,
          PeerProgressTable.REPORT_RUN,
          report,
          CONTACT_TIMEOUT_NANOS,
          response -> {
            if (response != null) {
              addContact(nodeId);
            }
          });
    }
  }
}
