package io.flotilla.catalog.planner;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.common.log.Topic;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The checks of an operation that do not depend on the outcome of earlier operations. */
public final class SpecChecks {
  public static final int MAX_GROUP_COUNT = 10_000;

  private static final Pattern PARTITION = Pattern.compile("([^:]+)(?::([0-9]{1,9}))?");

  private SpecChecks() {}

  public static void checkNodes(CatalogState state, List<Integer> nodeIds) throws RefusalException {
    for (int nodeId : nodeIds) {
      if (state.getNodeGroupTable().findNode(nodeId) == null) {
        throw createUnknownNodeRefusal(nodeId);
      }
    }
  }

  public static RefusalException createUnknownNodeRefusal(int nodeId) {
    return new RefusalException(
        AdminResponse.FailureKind.NOT_FOUND,
        "Node %d has not joined the cluster; 'flotilla status' lists the nodes".formatted(nodeId));
  }

  public static void checkSpec(CatalogState state, OperationSpec spec) throws RefusalException {
    checkNodes(state, listNamedNodes(spec));
    switch (spec) {
      case OperationSpec.Resize resize -> checkGroupCount(resize.groups());
      case OperationSpec.SetReplicationFactor(int factor) ->
          checkArgument(
              factor >= 1, "replication_factor must be at least 1: replication_factor=" + factor);
      case OperationSpec.Rebalance _ -> {}
      case OperationSpec.Move move -> {
        checkArgument(
            !move.partitions().isEmpty(), "partitions is empty: name at least one partition");
        resolvePartitions(state, move);
        // A queued move can name a group that an earlier resize has yet to create, but IDs are not
        // reused.
        if (move.toGroup() < state.getNodeGroupTable().getNextGroupId()) {
          checkDataGroup(state, move.toGroup());
        }
      }
      case OperationSpec.ReplaceNode replace ->
          checkArgument(
              replace.node() != replace.withNode(),
              "A node cannot replace itself: node=%d with=%d"
                  .formatted(replace.node(), replace.withNode()));
      case OperationSpec.RetireNodes retire ->
          checkArgument(!retire.nodes().isEmpty(), "nodes is empty: name at least one node");
    }
  }

  public static void checkDataGroup(CatalogState state, int groupId) throws RefusalException {
    if (groupId == CATALOG_GROUP_ID || state.getNodeGroupTable().findGroup(groupId) == null) {
      throw new RefusalException(
          AdminResponse.FailureKind.NOT_FOUND,
          "Group %d is not a data group; 'flotilla status' lists the groups".formatted(groupId));
    }
  }

  public static void checkGroupCount(int groupCount) throws RefusalException {
    checkArgument(
        groupCount >= 1 && groupCount <= MAX_GROUP_COUNT,
        "groups must be between 1 and %d: groups=%d".formatted(MAX_GROUP_COUNT, groupCount));
  }

  public static List<Integer> listNamedNodes(OperationSpec spec) {
    return switch (spec) {
      case OperationSpec.Resize resize -> resize.retireNodes();
      case OperationSpec.Rebalance _, OperationSpec.Move _, OperationSpec.SetReplicationFactor _ ->
          List.of();
      case OperationSpec.ReplaceNode replace -> List.of(replace.node(), replace.withNode());
      case OperationSpec.RetireNodes retire -> retire.nodes();
    };
  }

  /** Returns {@code spec} with only the first name of each partition and node. */
  public static OperationSpec removeDuplicates(CatalogState state, OperationSpec spec)
      throws RefusalException {
    return switch (spec) {
      case OperationSpec.Resize resize ->
          new OperationSpec.Resize(
              resize.groups(), resize.retireNodes().stream().distinct().toList());
      case OperationSpec.RetireNodes retire ->
          new OperationSpec.RetireNodes(retire.nodes().stream().distinct().toList());
      case OperationSpec.Move move -> {
        Map<Integer, String> namesById = new LinkedHashMap<>();
        for (String name : move.partitions()) {
          namesById.putIfAbsent(resolvePartition(state, name), name);
        }
        yield new OperationSpec.Move(List.copyOf(namesById.values()), move.toGroup());
      }
      case OperationSpec.Rebalance _,
          OperationSpec.ReplaceNode _,
          OperationSpec.SetReplicationFactor _ ->
          spec;
    };
  }

  /** Returns the names in an accepted {@code move}, without those of deleted partitions. */
  public static List<String> listExistingPartitions(CatalogState state, OperationSpec.Move move) {
    return List.copyOf(mapExistingPartitions(state, move).keySet());
  }

  /** Returns the IDs of the named partitions that still exist. */
  public static SortedSet<Integer> resolveExistingPartitions(
      CatalogState state, OperationSpec.Move move) {
    return new TreeSet<>(mapExistingPartitions(state, move).values());
  }

  private static Map<String, Integer> mapExistingPartitions(
      CatalogState state, OperationSpec.Move move) {
    Map<String, Integer> idsByName = new LinkedHashMap<>();
    for (String name : move.partitions()) {
      try {
        idsByName.put(name, resolvePartition(state, name));
      } catch (RefusalException _) {
        // The name was valid when the move was submitted.
      }
    }
    return idsByName;
  }

  /** Returns the IDs of the named partitions, each once. */
  static SortedSet<Integer> resolvePartitions(CatalogState state, OperationSpec.Move move)
      throws RefusalException {
    SortedSet<Integer> partitionIds = new TreeSet<>();
    for (String name : move.partitions()) {
      partitionIds.add(resolvePartition(state, name));
    }
    return partitionIds;
  }

  public static int resolvePartition(CatalogState state, String name) throws RefusalException {
    Matcher matcher = PARTITION.matcher(name);
    checkArgument(matcher.matches(), "Invalid partition '" + name + "': write TOPIC:INDEX");
    int[] partitionIds = getTopic(state, matcher.group(1)).partitionIds();
    String indexText = matcher.group(2);
    int index = indexText == null ? 0 : Integer.parseInt(indexText);
    if (indexText == null ? partitionIds.length > 1 : index >= partitionIds.length) {
      throw new RefusalException(
          AdminResponse.FailureKind.INVALID_REQUEST,
          "Invalid partition '%s': write %s:INDEX with an index from 0 to %d"
              .formatted(name, matcher.group(1), partitionIds.length - 1));
    }
    return partitionIds[index];
  }

  public static Topic getTopic(CatalogState state, String name) throws RefusalException {
    Topic topic = state.findTopic(name);
    if (topic == null) {
      throw new RefusalException(
          AdminResponse.FailureKind.NOT_FOUND,
          state.getTopics().findDeletingTopic(name) != null
              ? "Topic '%s' is still being deleted; 'flotilla status' shows the groups without a leader"
                  .formatted(name)
              : "Topic '%s' does not exist; 'flotilla topic list' lists the topics"
                  .formatted(name));
    }
    return topic;
  }

  private static void checkArgument(boolean valid, String message) throws RefusalException {
    if (!valid) {
      throw new RefusalException(AdminResponse.FailureKind.INVALID_REQUEST, message);
    }
  }
}
