package io.flotilla.catalog.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.raft.Member;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/** The nodes that are in maintenance or degraded, and the cluster settings. */
public final class MaintenanceTable {
  record Snapshot(
      List<Integer> maintenanceNodeIds,
      List<Integer> degradedNodeIds,
      Map<ClusterSetting, Long> settings) {
    static final Snapshot EMPTY = new Snapshot(List.of(), List.of(), Map.of());
  }

  private final NavigableSet<Integer> maintenanceNodeIds;
  private final NavigableSet<Integer> degradedNodeIds;
  private final Map<ClusterSetting, Long> settings = new EnumMap<>(ClusterSetting.class);

  MaintenanceTable(Snapshot snapshot) {
    maintenanceNodeIds = new TreeSet<>(snapshot.maintenanceNodeIds());
    degradedNodeIds = new TreeSet<>(snapshot.degradedNodeIds());
    settings.putAll(snapshot.settings());
  }

  Snapshot captureSnapshot() {
    return new Snapshot(
        List.copyOf(maintenanceNodeIds), List.copyOf(degradedNodeIds), getSettings());
  }

  public boolean isInMaintenance(int nodeId) {
    return maintenanceNodeIds.contains(nodeId);
  }

  public boolean isDegraded(int nodeId) {
    return degradedNodeIds.contains(nodeId);
  }

  /** Returns whether the node may be given a leadership. */
  public boolean mayLead(int nodeId) {
    return !isInMaintenance(nodeId) && !isDegraded(nodeId);
  }

  /** Returns the settings that an operator has set. */
  public Map<ClusterSetting, Long> getSettings() {
    return new EnumMap<>(settings);
  }

  /** Returns a duration that an operator has set, or else {@code defaultNanos}. */
  public long getDurationNanos(ClusterSetting setting, long defaultNanos) {
    Long millis = settings.get(setting);
    if (millis == null) {
      return defaultNanos;
    }
    return millis == ClusterSetting.UNLIMITED ? Long.MAX_VALUE : MILLISECONDS.toNanos(millis);
  }

  /**
   * Returns whether {@code group} has a quorum of {@code available} voters that are neither in
   * maintenance nor on {@code nodeIds}, now and after its replacements. It is true for a group
   * without a voter on those nodes.
   */
  public boolean keepsQuorum(
      CatalogGroup group, List<Integer> nodeIds, Predicate<Member> available) {
    Predicate<Member> remains =
        voter -> !isInMaintenance(voter.nodeId()) && !nodeIds.contains(voter.nodeId());
    List<Member> futureVoters = group.listFutureVoters();
    return group.listMembers().stream().noneMatch(member -> nodeIds.contains(member.nodeId()))
        || (group.configuration().hasQuorum(remains.and(available))
            && futureVoters.stream().filter(remains).count() > futureVoters.size() / 2);
  }

  void setMaintenance(CatalogCommand.SetMaintenance command, NodeGroupTable nodeGroupTable) {
    if (!command.enabled()) {
      command.nodeIds().forEach(maintenanceNodeIds::remove);
    } else if (nodeGroupTable.listGroups().stream()
        .allMatch(group -> keepsQuorum(group, command.nodeIds(), _ -> true))) {
      maintenanceNodeIds.addAll(command.nodeIds());
    }
  }

  void setDegraded(CatalogCommand.SetDegraded command) {
    if (command.degraded()) {
      degradedNodeIds.add(command.nodeId());
    } else {
      degradedNodeIds.remove(command.nodeId());
    }
  }

  void setSetting(CatalogCommand.SetSetting command) {
    settings.compute(command.setting(), (_, _) -> command.value());
  }
}
