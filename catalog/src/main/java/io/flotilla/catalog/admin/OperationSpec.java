package io.flotilla.catalog.admin;

import java.util.List;

/** The goal of an operation. */
public sealed interface OperationSpec {
  /** Changes the number of data groups. {@code retireNodes} end up retired. */
  record Resize(int groups, List<Integer> retireNodes) implements OperationSpec {}

  /** Evens out partitions and replicas. */
  record Rebalance() implements OperationSpec {}

  /** Moves partitions, each written {@code TOPIC:INDEX}, or {@code TOPIC} if it has only one. */
  record Move(List<String> partitions, int toGroup) implements OperationSpec {}

  /** Moves the replicas of {@code node}, alive or dead, to {@code withNode}, and retires it. */
  record ReplaceNode(int node, int withNode) implements OperationSpec {}

  /** Moves every replica off {@code nodes}, and retires them. */
  record RetireNodes(List<Integer> nodes) implements OperationSpec {}
}
