package io.flotilla.catalog.planner;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.Plan;
import java.util.ArrayList;
import java.util.List;

/** Plans a change of the replication factor. */
final class VoterCountPlanner {
  private VoterCountPlanner() {}

  static Plan createPlan(
      CatalogState state, Measurements measurements, ReplicaPlacer placer, int replicationFactor)
      throws RefusalException {
    List<Plan.VoterChange> changes = new ArrayList<>();
    // The catalog is last, so that its voters go to the nodes with the fewest data replicas.
    List<CatalogGroup> groups = new ArrayList<>(state.getNodeGroupTable().listDataGroups());
    groups.add(state.getNodeGroupTable().getGroup(CATALOG_GROUP_ID));
    for (CatalogGroup group : groups) {
      int groupId = group.groupId();
      if (!group.isCreated()) {
        throw new RefusalException(
            "The operation needs %s, which has not had a leader yet; see 'flotilla status --problems'"
                .formatted(NameFormatter.formatGroup(groupId)));
      }
      int voterCount =
          groupId == CATALOG_GROUP_ID
              ? state.getNodeGroupTable().computeCatalogVoterCount(replicationFactor)
              : replicationFactor;
      if (voterCount != group.getTargetVoterCount()
          || voterCount != group.configuration().voters().size()) {
        changes.add(
            new Plan.VoterChange(
                groupId,
                group.getTargetVoterCount(),
                voterCount,
                placer.placeAdditions(group, voterCount),
                placer.planRemovals(group, voterCount),
                measurements.getStoredBytes(groupId)));
      }
    }
    return new Plan(List.of(), List.of(), List.of(), List.of(), List.of(), changes);
  }
}
