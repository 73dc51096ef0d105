package io.flotilla.catalog.admin;

import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import java.util.List;

/** The goal of an operation. */
public sealed interface OperationSpec {
  /** Returns the heap that the names of partitions take. */
  default long estimateNameBytes() {
    return 0;
  }

  /** Changes the number of data groups. {@code retireNodes} end up retired. */
  @Tag(0x91b288d4)
  record Resize(int groups, List<Integer> retireNodes) implements OperationSpec {}

  /** Changes the number of voters of all data groups, and with it that of the catalog. */
  @Tag(6401)
  @Since(4)
  record SetReplicationFactor(int replicationFactor) implements OperationSpec {}

  /** Evens out partitions and replicas. */
  @Tag(0x658ab129)
  record Rebalance() implements OperationSpec {}

  /** Moves partitions, each written {@code TOPIC:INDEX}, or {@code TOPIC} if it has only one. */
  @Tag(0x0024aff1)
  record Move(List<String> partitions, int toGroup) implements OperationSpec {
    /** The heap of a name apart from its characters. */
    private static final int NAME_OVERHEAD_BYTES = 48;

    @Override
    public long estimateNameBytes() {
      return partitions.stream().mapToLong(name -> NAME_OVERHEAD_BYTES + name.length()).sum();
    }
  }

  /** Moves the replicas of {@code node}, alive or dead, to {@code withNode}, and retires it. */
  @Tag(0x7d0b02b6)
  record ReplaceNode(int node, int withNode) implements OperationSpec {}

  /** Moves every replica off {@code nodes}, and retires them. */
  @Tag(0x1bf79336)
  record RetireNodes(List<Integer> nodes) implements OperationSpec {}
}
