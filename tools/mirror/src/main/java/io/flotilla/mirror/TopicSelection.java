package io.flotilla.mirror;

import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicImport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Sorts the topics of one round by what the two clusters have under their names. */
final class TopicSelection {
  private final ProblemLog problems;
  private final List<SourceTopic> followedTopics = new ArrayList<>();
  private final Set<String> unknownNames = new HashSet<>();
  private final Map<String, String> failuresByName = new TreeMap<>();
  private int promotedCount;
  private boolean anyMirrored;

  TopicSelection(ProblemLog problems) {
    this.problems = problems;
  }

  /** Returns the topics that can be copied. */
  List<SourceTopic> listFollowedTopics() {
    return followedTopics.stream()
        .filter(topic -> !failuresByName.containsKey(topic.name()))
        .toList();
  }

  /** Returns the topics of which the target can lack something that the mirror does not know. */
  Set<String> getUnknownNames() {
    return unknownNames;
  }

  Map<String, String> getFailuresByName() {
    return failuresByName;
  }

  /** After a promotion of all topics, the former source's new ones stay out too. */
  boolean isFenced(int selectedCount) {
    return promotedCount > 0
        && (selectedCount == 0 ? !anyMirrored : promotedCount == selectedCount);
  }

  /** Returns false if {@code view} is complete, and the source does not have {@code name}. */
  boolean addTopic(String name, SourceView view, @Nullable Topic targetTopic) {
    List<SourceTopic> candidates = view.listTopics(name);
    Errors error = view.findError(name);
    if (targetTopic != null && targetTopic.isPromoted()) {
      promotedCount++;
      problems.reportWarning(
          "topic '%s' is promoted, so its later records at the source are not mirrored"
              .formatted(name));
      return true;
    }
    if (candidates.isEmpty() && error == null && view.isComplete()) {
      return false;
    }
    anyMirrored |= targetTopic != null && targetTopic.isMirrored();
    if (!candidates.isEmpty()) {
      addCandidates(name, candidates, view, targetTopic);
    } else if (error == null) {
      unknownNames.add(name);
    } else {
      try {
        addUnknownTopic(
            name,
            String.valueOf(
                SourceCluster.convertFailure(
                        "describe topic '%s'".formatted(name), error.exception())
                    .getMessage()));
      } catch (MirrorException e) {
        addFailure(name, e);
      }
    }
    return true;
  }

  private void addCandidates(
      String name, List<SourceTopic> candidates, SourceView view, @Nullable Topic targetTopic) {
    TopicImport state = targetTopic == null ? null : targetTopic.importState();
    SourceTopic origin = state == null ? null : view.findTopic(name, state.importId());
    if (targetTopic != null && origin == null && !targetTopic.isMirrored()) {
      addFailure(
          name,
          new MirrorException(
              "topic '%s' already exists in the target, and a mirror never overwrites one; delete it, or select other topics with --topic"
                  .formatted(name)));
    } else if (candidates.size() > 1) {
      addUnknownTopic(
          name,
          "the nodes of the source disagree on the ID of topic '%s', so one is outdated"
              .formatted(name));
    } else if (targetTopic == null || origin != null) {
      anyMirrored |= targetTopic != null;
      followedTopics.add(candidates.getFirst());
    } else if (view.isComplete()) {
      addFailure(
          name,
          MirrorException.createForDivergence(
              name,
              "topic '%s' was deleted and created again at the source, or was mirrored from another cluster"
                  .formatted(name)));
    } else {
      unknownNames.add(name);
    }
  }

  void addUnknownTopic(String name, String cause) {
    unknownNames.add(name);
    problems.recordProblem(cause);
  }

  void addFailure(String name, MirrorException cause) {
    failuresByName.put(name, String.valueOf(cause.getMessage()));
  }
}
