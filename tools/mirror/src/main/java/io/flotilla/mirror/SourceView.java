package io.flotilla.mirror;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.consumer.OffsetsTopic;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/**
 * The merged metadata of the source's nodes. A node that is cut off from its cluster keeps
 * answering with what it knew, so the view has each topic and partition that any node knows, with
 * the highest leader epoch. Immutable.
 */
final class SourceView {
  private final long startNanos;
  private final @Nullable String incompletenessCause;
  private final Set<SourceNode> answeringNodes;

  /** Nodes disagree on the import ID of a name after the topic was created again. */
  private final Map<String, Map<UUID, SourceTopic>> topicsByName = new HashMap<>();

  private final Map<String, Errors> errorsByName = new HashMap<>();
  private final Map<SourceNode, Set<SourceNode>> listingNodesByBroker = new HashMap<>();
  private @Nullable SourceTopic offsetsTopic;

  /** {@code startNanos} precedes the requests for all {@code answers}. */
  SourceView(
      long startNanos,
      Map<SourceNode, MetadataResponse> answers,
      @Nullable String incompletenessCause) {
    this.startNanos = startNanos;
    this.incompletenessCause = incompletenessCause;
    answeringNodes = Set.copyOf(answers.keySet());
    answers.forEach(this::addAnswer);
  }

  static List<SourceNode> listBrokers(MetadataResponse response) {
    return response.brokers().stream()
        .map(node -> new SourceNode(node.host(), node.port()))
        .toList();
  }

  private void addAnswer(SourceNode node, MetadataResponse response) {
    for (SourceNode broker : listBrokers(response)) {
      listingNodesByBroker.computeIfAbsent(broker, _ -> new HashSet<>()).add(node);
    }
    for (MetadataResponse.TopicMetadata metadata : response.topicMetadata()) {
      if (metadata.error() == Errors.NONE) {
        SourceTopic topic = SourceTopic.parseTopic(response, metadata);
        if (topic.name().equals(OffsetsTopic.NAME)) {
          offsetsTopic = offsetsTopic == null ? topic : offsetsTopic.mergeTopic(topic);
        } else if (!metadata.isInternal()) {
          topicsByName
              .computeIfAbsent(topic.name(), _ -> new HashMap<>())
              .merge(topic.importId(), topic, SourceTopic::mergeTopic);
        }
      } else if (metadata.error() != Errors.UNKNOWN_TOPIC_OR_PARTITION
          && !metadata.isInternal()
          && !metadata.topic().equals(OffsetsTopic.NAME)) {
        // A refusal is more definite than the failure of a node that is cut off.
        errorsByName.merge(
            metadata.topic(),
            metadata.error(),
            (first, second) -> first == Errors.TOPIC_AUTHORIZATION_FAILED ? first : second);
      }
    }
  }

  long getStartNanos() {
    return startNanos;
  }

  /** Returns whether the view has all that the source had at {@link #getStartNanos}. */
  boolean isComplete() {
    return incompletenessCause == null;
  }

  String getIncompletenessCause() {
    return requireNonNull(incompletenessCause);
  }

  /** Returns the names for which a node has a topic or an error, without internal ones. */
  Set<String> getTopicNames() {
    Set<String> names = new TreeSet<>(topicsByName.keySet());
    names.addAll(errorsByName.keySet());
    return names;
  }

  /** Returns the topics that the nodes have under {@code name}. */
  List<SourceTopic> listTopics(String name) {
    return List.copyOf(topicsByName.getOrDefault(name, Map.of()).values());
  }

  @Nullable SourceTopic findTopic(String name, UUID importId) {
    return topicsByName.getOrDefault(name, Map.of()).get(importId);
  }

  /** Returns whether the nodes have that topic under {@code name}, and no other one. */
  boolean hasOnlyTopic(String name, UUID importId) {
    return topicsByName.getOrDefault(name, Map.of()).keySet().equals(Set.of(importId));
  }

  @Nullable Errors findError(String name) {
    return errorsByName.get(name);
  }

  /** Returns null if it does not exist, was not requested, or is hidden from the user. */
  @Nullable SourceTopic findOffsetsTopic() {
    return offsetsTopic;
  }

  Set<SourceNode> getListedBrokers() {
    return Set.copyOf(listingNodesByBroker.keySet());
  }

  /** Returns the brokers that have answered, beginning with those that the most nodes list. */
  List<SourceNode> listAnsweringBrokers() {
    return listingNodesByBroker.entrySet().stream()
        .filter(entry -> answeringNodes.contains(entry.getKey()))
        .sorted(Comparator.comparingInt(entry -> -entry.getValue().size()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns whether {@code broker} still lists other brokers, none of which lists it. */
  boolean isExcluded(SourceNode broker) {
    List<SourceNode> others =
        listAnsweringBrokers().stream().filter(other -> !other.equals(broker)).toList();
    return others.stream().anyMatch(other -> isListedBy(other, broker))
        && others.stream().noneMatch(other -> isListedBy(broker, other));
  }

  private boolean isListedBy(SourceNode broker, SourceNode listingNode) {
    return listingNodesByBroker.getOrDefault(broker, Set.of()).contains(listingNode);
  }
}
