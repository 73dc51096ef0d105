package io.flotilla.catalog.state;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.cluster.protocol.ChangeId;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.codec.Codec;
import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.log.ResumeOffsets;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.raft.Member;
import io.flotilla.schema.Since;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The catalog's replicated state. Only {@link #applyCommand} changes it. */
public final class CatalogState {
  private record Snapshot(
      NodeGroupTable.Snapshot nodeGroupTable,
      PartitionTable.Snapshot partitions,
      OperationTable.Snapshot operations,
      TopicTable.Snapshot topics,
      MaintenanceTable.Snapshot maintenance,
      RecoveryTable.Snapshot recovery,
      AccessPolicy accessPolicy,
      long appliedIndex,
      long topologyVersion,
      long topicsVersion,
      @Since(2) int firstLeaderEpoch,
      @Since(3) List<Long> deletedCreationIds,
      @Since(3) MergeReplay.@Nullable Snapshot history,
      @Since(4) List<String> deletedNames,
      @Since(5) Map<String, Long> deletedEndOffsets,
      @Since(5) Map<UUID, ExtensionOffsets.Entry> extensionOffsets) {}

  private static final Codec<Snapshot> SNAPSHOT_CODEC = Codec.create(Snapshot.class);

  /** Exceeds the difference between the versions of the lost topologies of any two nodes. */
  private static final long VERSION_MARGIN = 1 << 20;

  private static final int MAX_DELETED_CREATION_COUNT = 10_000;

  private final NodeGroupTable nodeGroupTable;
  private final PartitionTable partitions;
  private final OperationTable operations;
  private final TopicTable topics;
  private final MaintenanceTable maintenance;
  private final RecoveryTable recovery;
  private final NodeGroupCommands nodeGroupCommands;
  private final OperationCommands operationCommands;

  /** The upper halves of the IDs of the latest deleted topics, the oldest first. */
  private final SequencedSet<Long> deletedCreationIds;

  private final DeletedNames deletedNames;
  private final ExtensionOffsets extensionOffsets;

  private MergeReplay history;
  private AccessPolicy accessPolicy;
  private long appliedIndex;
  private long topologyVersion;
  private long topicsVersion;
  private int firstLeaderEpoch;

  private CatalogState(Snapshot snapshot) {
    nodeGroupTable = new NodeGroupTable(snapshot.nodeGroupTable());
    partitions = new PartitionTable(snapshot.partitions());
    operations = new OperationTable(snapshot.operations());
    maintenance = new MaintenanceTable(snapshot.maintenance());
    recovery = new RecoveryTable(snapshot.recovery(), nodeGroupTable, partitions);
    nodeGroupCommands = new NodeGroupCommands(nodeGroupTable, partitions, operations);
    operationCommands =
        new OperationCommands(nodeGroupTable, partitions, operations, nodeGroupCommands);
    topics = new TopicTable(snapshot.topics(), partitions);
    deletedCreationIds = new LinkedHashSet<>(snapshot.deletedCreationIds());
    deletedNames = new DeletedNames(snapshot.deletedNames(), snapshot.deletedEndOffsets());
    extensionOffsets = new ExtensionOffsets(snapshot.extensionOffsets());
    history = new MergeReplay(snapshot.history());
    accessPolicy = snapshot.accessPolicy();
    appliedIndex = snapshot.appliedIndex();
    topologyVersion = snapshot.topologyVersion();
    topicsVersion = snapshot.topicsVersion();
    firstLeaderEpoch = snapshot.firstLeaderEpoch();
  }

  public static CatalogState createEmpty() {
    return new CatalogState(
        new Snapshot(
            NodeGroupTable.Snapshot.EMPTY,
            PartitionTable.Snapshot.EMPTY,
            OperationTable.Snapshot.EMPTY,
            TopicTable.Snapshot.EMPTY,
            MaintenanceTable.Snapshot.EMPTY,
            RecoveryTable.Snapshot.EMPTY,
            AccessPolicy.EMPTY,
            0,
            0,
            0,
            0,
            List.of(),
            /* history= */ null,
            List.of(),
            Map.of(),
            Map.of()));
  }

  public static CatalogState decodeSnapshot(byte[] bytes) {
    return new CatalogState(SNAPSHOT_CODEC.decode(bytes));
  }

  /** Fixes the current state. Any thread can call the supplier. */
  public Supplier<byte[]> captureSnapshot() {
    Snapshot snapshot = createSnapshot();
    return () -> SNAPSHOT_CODEC.encode(snapshot);
  }

  /** Fixes the current state. Any thread can call the supplier, and then owns the copy. */
  public Supplier<CatalogState> captureCopy() {
    Snapshot snapshot = createSnapshot();
    return () -> new CatalogState(snapshot);
  }

  private Snapshot createSnapshot() {
    return new Snapshot(
        nodeGroupTable.captureSnapshot(),
        partitions.captureSnapshot(),
        operations.captureSnapshot(),
        topics.captureSnapshot(),
        maintenance.captureSnapshot(),
        recovery.captureSnapshot(),
        accessPolicy,
        appliedIndex,
        topologyVersion,
        topicsVersion,
        firstLeaderEpoch,
        List.copyOf(deletedCreationIds),
        history.captureSnapshot(),
        deletedNames.listNames(),
        deletedNames.copyEndOffsets(),
        extensionOffsets.copyEntries());
  }

  public boolean isFounded() {
    return nodeGroupTable.findGroup(CATALOG_GROUP_ID) != null;
  }

  public NodeGroupTable getNodeGroupTable() {
    return nodeGroupTable;
  }

  public PartitionTable getPartitions() {
    return partitions;
  }

  public OperationTable getOperations() {
    return operations;
  }

  public TopicTable getTopics() {
    return topics;
  }

  public RecoveryTable getRecovery() {
    return recovery;
  }

  public MaintenanceTable getMaintenance() {
    return maintenance;
  }

  /** Returns the topics ordered by name. */
  public List<Topic> listTopics() {
    return topics.listTopics();
  }

  public @Nullable Topic findTopic(String name) {
    return topics.findTopic(name);
  }

  /** Returns whether the request of {@code definition} has created a topic that is deleted. */
  public boolean isCreationDeleted(CatalogCommand.TopicDefinition definition) {
    return deletedCreationIds.contains(definition.topicId().getMostSignificantBits());
  }

  /** Returns whether one of the latest deleted topics had {@code name}. */
  public boolean wasNameDeleted(String name) {
    return deletedNames.containsName(name);
  }

  /**
   * Returns the first offsets, by ID, of the partitions that begin with a gap. Imported partitions
   * keep their source's.
   */
  public Map<Integer, Long> computeFirstOffsets() {
    Map<Integer, Long> offsetsById = extensionOffsets.computeFirstOffsets(listTopics());
    offsetsById.putAll(
        computePredecessorEndOffsets(
            topic -> topic.importState() == null && !extensionOffsets.containsTopic(topic)));
    return offsetsById;
  }

  /** Returns by partition ID the end offset of the deleted predecessors of matching topics. */
  public Map<Integer, Long> computePredecessorEndOffsets(Predicate<Topic> filter) {
    return deletedNames.computeEndOffsets(topics::findTopic, filter);
  }

  public AccessPolicy getAccessPolicy() {
    return accessPolicy;
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  public long getTopologyVersion() {
    return topologyVersion;
  }

  public long getTopicsVersion() {
    return topicsVersion;
  }

  /** Returns the lowest leader epoch of a new partition, above those of all deleted ones. */
  public int getFirstLeaderEpoch() {
    return firstLeaderEpoch;
  }

  /** Returns whether the node may get a new replica. */
  public boolean acceptsReplicas(int nodeId) {
    return nodeGroupCommands.acceptsReplicas(nodeId);
  }

  /** Returns the data groups that may get new partitions. */
  public List<Integer> listOpenGroupIds() {
    return nodeGroupTable.listDataGroups().stream()
        .map(CatalogGroup::groupId)
        .filter(this::isOpenGroup)
        .toList();
  }

  /** Returns whether the data group exists and may get partitions. */
  public boolean isOpenGroup(int groupId) {
    return nodeGroupTable.isCreated(groupId) && !operations.isDraining(groupId);
  }

  /** Returns the groups for new partitions. Stopped ones get them only if there are no others. */
  public List<Integer> selectPartitionOwners(List<Integer> stoppedGroupIds) {
    List<Integer> openIds = listOpenGroupIds();
    List<Integer> servingIds =
        openIds.stream().filter(id -> !stoppedGroupIds.contains(id)).toList();
    return servingIds.isEmpty() ? openIds : servingIds;
  }

  public Topology createTopology() {
    List<CatalogNode> nodes = nodeGroupTable.listNodes();
    return new Topology(
        topologyVersion,
        nodes.stream().map(CatalogNode::info).toList(),
        nodes.stream().filter(CatalogNode::retired).map(CatalogNode::getNodeId).toList(),
        nodeGroupTable.listGroups().stream()
            .map(
                group ->
                    new Topology.Group(
                        group.groupId(),
                        listNodeIds(group.configuration().voters()),
                        listNodeIds(group.configuration().learners()),
                        group.changedVoterCount()))
            .toList(),
        nodeGroupTable.getNextGroupId(),
        partitions.getIdLimit(),
        accessPolicy,
        topicsVersion,
        listTopics(),
        history.getVersionVector());
  }

  public static List<Integer> listNodeIds(List<Member> members) {
    return members.stream().map(Member::nodeId).sorted().toList();
  }

  public void applyCommand(long index, CatalogCommand command) {
    appliedIndex = index;
    if (isFounded() == command instanceof CatalogCommand.Found) {
      return;
    }
    switch (command) {
      case CatalogCommand.Found c -> nodeGroupCommands.foundCluster(c);
      case CatalogCommand.RegisterNode c -> nodeGroupCommands.registerNode(c);
      case CatalogCommand.ReinstateNodes c -> nodeGroupCommands.reinstateNodes(c);
      case CatalogCommand.RecordConfiguration c -> nodeGroupCommands.recordConfiguration(c);
      case CatalogCommand.BeginReplacement c -> nodeGroupCommands.beginReplacement(c);
      case CatalogCommand.AbandonReplacement c -> nodeGroupCommands.abandonReplacement(c);
      case CatalogCommand.RecreateGroup c -> nodeGroupCommands.recreateGroup(c);
      case CatalogCommand.DeleteGroup c -> nodeGroupCommands.deleteGroup(c.groupId());
      case CatalogCommand.CreateTopics c -> createTopics(c);
      case CatalogCommand.AdoptOrphanPartitions _ -> {
        topics.adoptOrphanPartitions();
        topicsVersion = getNextVersion();
      }
      case CatalogCommand.ChangeTopics c -> changeTopics(c);
      case CatalogCommand.ConfirmDeletion c -> {
        topics
            .listDeletingTopics()
            .forEach(topic -> deletedNames.recordEndOffsets(topic, c.endOffsetsById()));
        topics.confirmDeletion(c.partitionIds());
        firstLeaderEpoch = Math.max(firstLeaderEpoch, c.firstLeaderEpoch());
      }
      case CatalogCommand.ChangeAccess c -> changeAccess(c);
      case CatalogCommand.SetDecoyKey c -> accessPolicy = accessPolicy.withDecoyKey(c.key());
      case CatalogCommand.ConfirmPartitions c -> recovery.confirmPartitions(c);
      case CatalogCommand.BeginMoves c -> operationCommands.beginMoves(c);
      case CatalogCommand.EndMoves c -> partitions.endMoves(c);
      case CatalogCommand.ForgetMoves c -> partitions.forgetMoves(c.moves());
      case CatalogCommand.SubmitOperation c -> operations.submitOperation(c);
      case CatalogCommand.StartOperation c -> operationCommands.startOperation(c);
      case CatalogCommand.SetPaused c -> operationCommands.setPaused(c);
      case CatalogCommand.SetMaintenance c -> maintenance.setMaintenance(c, nodeGroupTable);
      case CatalogCommand.SetDegraded c -> maintenance.setDegraded(c);
      case CatalogCommand.SetSetting c -> maintenance.setSetting(c);
      case CatalogCommand.RaiseMinFenceEpoch c -> recovery.raiseMinFenceEpoch(c.epoch());
      case CatalogCommand.RevokeLoss c -> recovery.revokeLoss(c.nodeId());
      case CatalogCommand.BeginRecovery c -> recovery.beginRecovery(c);
      case CatalogCommand.RecordSurvivors c -> recovery.recordSurvivors(c);
      case CatalogCommand.SetEpochsUnverified c -> recovery.setEpochsUnverified(c.unverified());
      case CatalogCommand.RecoverCatalog c -> {
        CatalogRecovery.recoverCatalog(this, c);
        // Version vectors are compared only within a generation.
        history = new MergeReplay(/* snapshot= */ null);
        if (c.topology().version() > topologyVersion) {
          accessPolicy = c.topology().accessPolicy();
        }
        topicsVersion = getNextVersion();
      }
      case CatalogCommand.MergeTopology c -> mergeTopology(c);
      case CatalogCommand.FinishRecovery c -> {
        recovery.finishRecovery(c);
        firstLeaderEpoch = Math.max(firstLeaderEpoch, c.firstLeaderEpoch());
      }
      case CatalogCommand.ResumePartitions c -> recovery.resumePartitions(c);
      case CatalogCommand.SetCatalogVoterCount c -> nodeGroupCommands.setCatalogVoterCount(c);
      case CatalogCommand.BeginAddition c -> nodeGroupCommands.beginAddition(c);
      case CatalogCommand.RecordHandoff c -> operationCommands.recordHandoff(index, c);
      case CatalogCommand.FinishOperation c -> operationCommands.finishOperation(c);
    }
    if (affectsTopology(command)) {
      topologyVersion = getNextVersion();
    }
  }

  /** Returns the version of the change that is being applied: its index, except after a merge. */
  private long getNextVersion() {
    return Math.max(appliedIndex, topologyVersion + 1);
  }

  private void mergeTopology(CatalogCommand.MergeTopology command) {
    Topology topology = command.topology();
    if (Recovery.getGeneration(topology.version()) != Recovery.getGeneration(appliedIndex)) {
      return;
    }
    MergeReplay.mergeTopology(this, command);
    if (topology.version() > topologyVersion
        || (command.comparesTopicsVersions() && topology.topicsVersion() > topicsVersion)
        || history.canRebaseOn(topology)) {
      accessPolicy = history.rebasePolicy(accessPolicy, topology);
    }
    history.recordMerge(topology);
    topologyVersion = Math.max(topologyVersion, topology.version()) + VERSION_MARGIN;
    topicsVersion = getNextVersion();
  }

  private static boolean affectsTopology(CatalogCommand command) {
    return command instanceof CatalogCommand.Found
        || command instanceof CatalogCommand.RegisterNode
        || command instanceof CatalogCommand.ReinstateNodes
        || command instanceof CatalogCommand.ChangeAccess
        || command instanceof CatalogCommand.SetDecoyKey
        || command instanceof CatalogCommand.SetCatalogVoterCount
        || command instanceof CatalogCommand.RecordConfiguration
        || command instanceof CatalogCommand.RecreateGroup
        || command instanceof CatalogCommand.DeleteGroup
        || command instanceof CatalogCommand.BeginRecovery
        || command instanceof CatalogCommand.RecoverCatalog
        || command instanceof CatalogCommand.MergeTopology
        || command instanceof CatalogCommand.CreateTopics
        || command instanceof CatalogCommand.AdoptOrphanPartitions
        || command instanceof CatalogCommand.ChangeTopics
        || command instanceof CatalogCommand.StartOperation
        || command instanceof CatalogCommand.FinishOperation;
  }

  private void changeAccess(CatalogCommand.ChangeAccess command) {
    AccessChange change = command.change();
    history.recordChange(
        new ChangeId(command.leadershipId(), getNextVersion(), command.digest()),
        AccessRules.isApplicable(accessPolicy, change) ? change : null);
    accessPolicy = AccessRules.applyChange(accessPolicy, change, command.atMillis());
    if (command.raisesTopicsVersion()) {
      topicsVersion = getNextVersion();
    }
  }

  private void createTopics(CatalogCommand.CreateTopics command) {
    if (topics.createTopics(command, selectPartitionOwners(command.stoppedGroupIds()))) {
      topicsVersion = getNextVersion();
    }
  }

  /**
   * {@code topic} is the state before the change. Without any gap, its source was drained and has
   * had no further partition.
   */
  private void recordEndOfImports(Topic topic, long maxEndOffset) {
    if (topic.isMirrored() || TopicImports.isRestored(topic)) {
      boolean canHaveGap = ResumeOffsets.endsAtResumeOffset(new OffsetRange(0, maxEndOffset));
      extensionOffsets.raiseFirstOffset(
          topic, Math.max(canHaveGap ? maxEndOffset : 0, deletedNames.getEndOffset(topic.name())));
    }
  }

  private void changeTopics(CatalogCommand.ChangeTopics command) {
    List<Integer> groupIds = selectPartitionOwners(command.stoppedGroupIds());
    for (TopicChange change : command.changes()) {
      Topic topic = topics.findTopic(change);
      topics.changeTopic(change, groupIds);
      if (topic != null && change.action() instanceof TopicChange.Publish(long maxEndOffset)) {
        recovery.raiseMinFenceEpoch(ResumeOffsets.getMinFenceEpoch(maxEndOffset));
      }
      if (topic != null && change.action() instanceof TopicChange.EndImports end) {
        recordEndOfImports(topic, end.maxEndOffset());
      }
      if (command.recordsDeletions() && topic != null && topics.findTopic(change) == null) {
        extensionOffsets.removeTopic(topic);
        deletedCreationIds.add(topic.topicId().getMostSignificantBits());
        if (command.recordsNames()) {
          deletedNames.addName(topic.name());
        }
      }
    }
    deletedNames.removeOldestNames(MAX_DELETED_CREATION_COUNT);
    while (deletedCreationIds.size() > MAX_DELETED_CREATION_COUNT) {
      deletedCreationIds.removeFirst();
    }
    history.recordChange(
        new ChangeId(command.leadershipId(), getNextVersion(), command.digest()),
        /* accessChange= */ null);
    topicsVersion = getNextVersion();
  }
}
