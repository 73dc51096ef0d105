package io.flotilla.cli.local;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Overrides the size of a local cluster's JVMs. */
public final class ResourceOptions {
  @Option(
      names = "--node-heap-mb",
      paramLabel = "MB",
      description = "Heap of each node (default: from the machine's memory and the node count).")
  private @Nullable Integer heapMegabytes;

  @Option(
      names = "--node-processors",
      paramLabel = "N",
      description = "Cores that each node sizes its threads for (default: its share, at least 2).")
  private @Nullable Integer processorCount;

  public LocalSettings applyOverrides(LocalSettings settings) {
    return settings.withResources(
        requireNonNullElse(heapMegabytes, settings.nodeHeapMegabytes()),
        requireNonNullElse(processorCount, settings.nodeProcessorCount()));
  }
}
