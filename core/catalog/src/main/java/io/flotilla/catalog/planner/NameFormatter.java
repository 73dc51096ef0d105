package io.flotilla.catalog.planner;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.catalog.admin.OperationSpec;
import java.util.List;
import java.util.stream.Collectors;

/** The wording of messages for operators. */
public final class NameFormatter {
  private static final int MAX_LISTED_COUNT = 8;

  private NameFormatter() {}

  public static String formatGroup(int groupId) {
    return groupId == CATALOG_GROUP_ID ? "the catalog" : "group " + groupId;
  }

  public static String formatRecoveryCommand(int groupId) {
    return formatRecoveryPrefix(groupId) + " --accept-data-loss";
  }

  public static String formatRecoveryDryRun(int groupId) {
    return formatRecoveryPrefix(groupId) + " --dry-run";
  }

  private static String formatRecoveryPrefix(int groupId) {
    return "flotilla group recover " + (groupId == CATALOG_GROUP_ID ? "catalog" : groupId);
  }

  /** Joins the first few values and counts the rest. */
  public static String formatList(List<?> values) {
    String listed =
        values.stream()
            .limit(MAX_LISTED_COUNT)
            .map(String::valueOf)
            .collect(Collectors.joining(" "));
    int omittedCount = values.size() - MAX_LISTED_COUNT;
    return omittedCount > 0 ? "%s and %d more".formatted(listed, omittedCount) : listed;
  }

  public static String formatSpec(OperationSpec spec) {
    return switch (spec) {
      case OperationSpec.Resize resize ->
          "resize to %d groups".formatted(resize.groups())
              + (resize.retireNodes().isEmpty()
                  ? ""
                  : ", retire nodes " + formatList(resize.retireNodes()));
      case OperationSpec.SetReplicationFactor(int factor) ->
          "resize to replication factor " + factor;
      case OperationSpec.Rebalance _ -> "rebalance";
      case OperationSpec.Move move ->
          "move %s to group %d".formatted(formatList(move.partitions()), move.toGroup());
      case OperationSpec.ReplaceNode replace ->
          "replace node %d with node %d".formatted(replace.node(), replace.withNode());
      case OperationSpec.RetireNodes retire -> "retire nodes " + formatList(retire.nodes());
    };
  }
}
