package io.flotilla.catalog.controller;

import io.flotilla.catalog.planner.Measurements;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogNode;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.raft.Member;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A copy of the measurements of one moment, which any thread can read. */
final class MeasurementSnapshot implements Measurements {
  private record NodeMeasurement(
      boolean up,
      boolean serving,
      boolean stalled,
      boolean outdatedRelease,
      long usableDiskBytes,
      long maxHeapBytes) {}

  private record GroupMeasurement(
      long storedBytes,
      long remoteBytes,
      PartitionMonitor.@Nullable Description description,
      boolean descriptionRecent) {}

  private static final GroupMeasurement NEW_GROUP = new GroupMeasurement(0, 0, null, false);

  private final Int2ObjectMap<NodeMeasurement> nodes = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<GroupMeasurement> groups = new Int2ObjectOpenHashMap<>();
  private final Map<Member, Long> missingBytes = new HashMap<>();
  private final List<Integer> stoppedGroupIds;
  private final int[] owners;
  private final Int2DoubleMap loadsBeforeMove;

  /** {@code loadsBeforeMove} is never modified, and replaces the loads that the owners report. */
  MeasurementSnapshot(ControllerContext context, Int2DoubleMap loadsBeforeMove) {
    this.loadsBeforeMove = loadsBeforeMove;
    stoppedGroupIds = List.copyOf(context.listStoppedGroupIds());
    owners = context.getPartitions().copyOwners();
    for (CatalogNode node : context.getNodeGroupTable().listNodes()) {
      int id = node.getNodeId();
      nodes.put(
          id,
          new NodeMeasurement(
              context.isUp(id),
              context.isServing(id),
              context.isStalled(id),
              context.hasOutdatedRelease(id),
              context.getUsableDiskBytes(id),
              context.getMaxHeapBytes(id)));
    }
    for (CatalogGroup group : context.getNodeGroupTable().listGroups()) {
      int id = group.groupId();
      PartitionMonitor descriptions = context.descriptions();
      groups.put(
          id,
          new GroupMeasurement(
              context.getStoredBytes(id),
              context.getRemoteBytes(id),
              descriptions.findDescription(id, 0),
              descriptions.findRecentDescription(id, context.tuning().downTimeoutNanos()) != null));
      for (Member member : group.listMembers()) {
        missingBytes.put(member, context.getMissingBytes(group, member));
      }
    }
  }

  @Override
  public boolean isUp(int nodeId) {
    return nodes.get(nodeId).up();
  }

  @Override
  public boolean isServing(int nodeId) {
    return nodes.get(nodeId).serving();
  }

  @Override
  public boolean isStalled(int nodeId) {
    return nodes.get(nodeId).stalled();
  }

  @Override
  public boolean hasOutdatedRelease(int nodeId) {
    return nodes.get(nodeId).outdatedRelease();
  }

  @Override
  public long getUsableDiskBytes(int nodeId) {
    return nodes.get(nodeId).usableDiskBytes();
  }

  @Override
  public long getMaxHeapBytes(int nodeId) {
    return nodes.get(nodeId).maxHeapBytes();
  }

  @Override
  public List<Integer> listStoppedGroupIds() {
    return stoppedGroupIds;
  }

  @Override
  public long getStoredBytes(int groupId) {
    return groups.getOrDefault(groupId, NEW_GROUP).storedBytes();
  }

  @Override
  public long getRemoteBytes(int groupId) {
    return groups.getOrDefault(groupId, NEW_GROUP).remoteBytes();
  }

  @Override
  public long getUncopiedBytes(int groupId) {
    GroupMeasurement group = groups.getOrDefault(groupId, NEW_GROUP);
    PartitionMonitor.Description description = group.description();
    return description != null && group.descriptionRecent()
        ? description.sumUncopiedBytes()
        : group.remoteBytes();
  }

  @Override
  public long getMissingBytes(CatalogGroup group, Member member) {
    return missingBytes.getOrDefault(member, 0L);
  }

  @Override
  public double getLoad(GroupResponse.PartitionStatus status) {
    return loadsBeforeMove.getOrDefault(status.partitionId(), Measurements.super.getLoad(status));
  }

  @Override
  public GroupResponse.@Nullable PartitionStatus findPartition(int partitionId) {
    PartitionMonitor.Description description =
        groups.getOrDefault(owners[partitionId], NEW_GROUP).description();
    return description == null ? null : description.statusesById().get(partitionId);
  }
}
