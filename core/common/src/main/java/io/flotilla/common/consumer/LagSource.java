package io.flotilla.common.consumer;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Measures the groups that one node coordinates. Called, and calling back, on the node thread. */
public interface LagSource {
  /**
   * Asks for the partitions of {@code group}, or for the topics of all groups if it is null.
   *
   * @param partitionIndexes of {@link OffsetsTopic}
   */
  record Request(List<Integer> partitionIndexes, @Nullable String group, long timeoutNanos) {}

  /** Unless {@code complete}, some groups are missing. */
  record Report(List<ConsumerLag> rows, boolean complete) {}

  /** Completes within the request's timeout. */
  void measureLag(Request request, Consumer<Report> callback);
}
