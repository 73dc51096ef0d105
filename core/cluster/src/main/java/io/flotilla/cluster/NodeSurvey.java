package io.flotilla.cluster;

import io.flotilla.common.messaging.Endpoint;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds all nodes that can be reached from the local one through seeds and contacts. */
final class NodeSurvey {
  private final ClusterContext context;
  private final Consumer<NodeSurvey> onComplete;
  private final Set<String> visitedAddresses = new HashSet<>();
  private final Set<String> answeredAddresses = new HashSet<>();

  /** By advertised address, because a seed address can be another name of the same node. */
  private final Map<String, PeerStatus> statuses = new TreeMap<>();

  private int pendingCount;

  private NodeSurvey(ClusterContext context, Consumer<NodeSurvey> onComplete) {
    this.context = context;
    this.onComplete = onComplete;
  }

  static void run(ClusterContext context, Consumer<NodeSurvey> onComplete) {
    new NodeSurvey(context, onComplete).visit(context.options().peerAddress());
  }

  /** Returns the nodes that answered, sorted by ID. */
  List<PeerStatus> listStatuses() {
    return statuses.values().stream()
        .sorted(Comparator.comparingInt(status -> status.node().nodeId()))
        .toList();
  }

  /**
   * Returns the local seeds that did not answer if they are half or more, or else an empty list.
   */
  List<String> listRequiredSeeds() {
    List<String> seeds = context.options().seedAddresses().stream().distinct().toList();
    List<String> missing =
        seeds.stream().filter(seed -> !answeredAddresses.contains(seed)).toList();
    return 2 * missing.size() >= seeds.size() ? missing : List.of();
  }

  private void visit(String address) {
    if (visitedAddresses.add(address)) {
      pendingCount++;
      context
          .messenger()
          .callAddress(
              address,
              Discovery.SURVEY,
              new Endpoint.Empty(),
              context.tuning().callTimeoutNanos(),
              survey -> handleResponse(address, survey));
    }
  }

  private void handleResponse(String address, Discovery.@Nullable Survey survey) {
    if (survey != null) {
      answeredAddresses.add(address);
      statuses.put(survey.status().node().peerAddress(), survey.status());
      survey.addresses().forEach(this::visit);
    }
    if (--pendingCount == 0) {
      onComplete.accept(this);
    }
  }
}
