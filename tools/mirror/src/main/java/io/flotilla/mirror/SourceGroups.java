package io.flotilla.mirror;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListGroupsRequest;
import org.apache.kafka.common.requests.ListGroupsResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;

/**
 * Reads the committed offsets of the source's groups. Kafka's admin client would wait for a node
 * that has failed, ask a deposed coordinator, and hide negative offsets. Confined to one thread.
 */
final class SourceGroups {
  private static final int MAX_GROUPS_PER_REQUEST = 1000;

  /** {@code offset} is negative if a client has reset the group that way, as kafkajs does. */
  record Commit(long offset, String metadata) {}

  /**
   * @param commitsByGroup omits those of {@code listedIds} whose commits are unknown
   * @param deniedIds the groups that the user may not describe
   * @param complete whether the source has no further group that the user may describe
   */
  record Listing(
      Map<String, Map<TopicPartition, Commit>> commitsByGroup,
      Set<String> listedIds,
      Set<String> deniedIds,
      boolean complete) {}

  private final ProblemLog problems;
  private final boolean requiresStableOffsets;
  private int groupsPerRequest = MAX_GROUPS_PER_REQUEST;

  /** With {@code requiresStableOffsets}, a group is unknown while a transaction commits for it. */
  SourceGroups(ProblemLog problems, boolean requiresStableOffsets) {
    this.problems = problems;
    this.requiresStableOffsets = requiresStableOffsets;
  }

  /** A listing omits the groups that the user may not describe, so it names {@code knownIds}. */
  Listing readGroups(SourceConnection connection, SourceView view, Set<String> knownIds)
      throws InterruptedException {
    Map<SourceNode, Queue<String>> idsByNode = listGroups(connection, view);
    boolean complete = isComplete(view, idsByNode.keySet());
    Set<String> listedIds = new HashSet<>();
    idsByNode.values().forEach(listedIds::addAll);
    // Any node refuses a hidden group, whichever is its coordinator.
    idsByNode.values().stream()
        .findFirst()
        .ifPresent(
            ids -> knownIds.stream().filter(id -> !listedIds.contains(id)).forEach(ids::add));
    Map<String, Map<TopicPartition, Commit>> commitsByGroup = new HashMap<>();
    Set<String> deniedIds = new HashSet<>();
    for (OffsetFetchResponseGroup group : fetchOffsets(connection, idsByNode)) {
      if (group.errorCode() == Errors.GROUP_AUTHORIZATION_FAILED.code()) {
        deniedIds.add(group.groupId());
      } else if (listedIds.contains(group.groupId())
          && !commitsByGroup.containsKey(group.groupId())) {
        addCommits(group, commitsByGroup);
      }
    }
    deniedIds.removeAll(commitsByGroup.keySet());
    return new Listing(commitsByGroup, listedIds, deniedIds, complete);
  }

  /** Has the nodes that have answered, in the order of their credibility. */
  private Map<SourceNode, Queue<String>> listGroups(SourceConnection connection, SourceView view)
      throws InterruptedException {
    List<SourceNode> nodes =
        view.listAnsweringBrokers().stream().filter(node -> !view.isExcluded(node)).toList();
    SourceConnection.Replies replies =
        connection.callNodes(
            nodes.stream()
                .collect(
                    Collectors.toMap(
                        Function.identity(),
                        _ -> new ListGroupsRequest.Builder(new ListGroupsRequestData()))));
    Map<SourceNode, Queue<String>> idsByNode = new LinkedHashMap<>();
    for (SourceNode node : nodes) {
      if (!(replies.responses().get(node) instanceof ListGroupsResponse response)) {
        problems.recordProblem(replies.convertFailure(node));
      } else if (response.data().errorCode() != Errors.NONE.code()) {
        problems.recordProblem(
            SourceCluster.convertFailure(
                "list the consumer groups of " + node,
                Errors.forCode(response.data().errorCode()).exception()));
      } else {
        idsByNode.put(
            node,
            response.data().groups().stream()
                .filter(group -> GroupType.parse(group.groupType()) != GroupType.SHARE)
                .map(group -> group.groupId())
                .collect(Collectors.toCollection(ArrayDeque::new)));
      }
    }
    return idsByNode;
  }

  private boolean isComplete(SourceView view, Set<SourceNode> listingNodes) {
    if (!view.isComplete()) {
      problems.recordProblem(view.getIncompletenessCause());
      return false;
    }
    SourceTopic offsetsTopic = view.findOffsetsTopic();
    if (offsetsTopic != null
        && !offsetsTopic.leaders().stream()
            .allMatch(leader -> listingNodes.contains(leader.node()))) {
      problems.recordProblem("some consumer groups of the source have no coordinator that answers");
      return false;
    }
    return view.listAnsweringBrokers().stream()
        .allMatch(node -> listingNodes.contains(node) || view.isExcluded(node));
  }

  /** Empties the queues. Returns the results in the order of the nodes. */
  private List<OffsetFetchResponseGroup> fetchOffsets(
      SourceConnection connection, Map<SourceNode, Queue<String>> idsByNode)
      throws InterruptedException {
    Map<SourceNode, List<OffsetFetchResponseGroup>> resultsByNode = new LinkedHashMap<>();
    idsByNode.keySet().forEach(node -> resultsByNode.put(node, new ArrayList<>()));
    idsByNode.values().removeIf(Queue::isEmpty);
    while (!idsByNode.isEmpty()) {
      Map<SourceNode, List<String>> requestedIds = new HashMap<>();
      idsByNode.forEach(
          (node, ids) -> requestedIds.put(node, ids.stream().limit(groupsPerRequest).toList()));
      SourceConnection.Replies replies =
          connection.callNodes(
              requestedIds.entrySet().stream()
                  .collect(
                      Collectors.toMap(Map.Entry::getKey, entry -> createFetch(entry.getValue()))));
      requestedIds.forEach(
          (node, ids) -> {
            if (replies.responses().get(node) instanceof OffsetFetchResponse response) {
              for (String id : ids) {
                requireNonNull(resultsByNode.get(node)).add(response.group(id));
                requireNonNull(idsByNode.get(node)).remove();
              }
            } else if (replies.failures().get(node)
                instanceof OffsetFetchRequest.NoBatchedOffsetFetchRequestException) {
              groupsPerRequest = 1; // Before Kafka 3.0.
            } else {
              problems.recordProblem(replies.convertFailure(node));
              idsByNode.remove(node);
            }
          });
      idsByNode.values().removeIf(Queue::isEmpty);
    }
    return resultsByNode.values().stream().flatMap(List::stream).toList();
  }

  private OffsetFetchRequest.Builder createFetch(List<String> groupIds) {
    return OffsetFetchRequest.Builder.forTopicNames(
        new OffsetFetchRequestData()
            .setRequireStable(requiresStableOffsets)
            .setGroups(
                groupIds.stream()
                    .map(id -> new OffsetFetchRequestGroup().setGroupId(id).setTopics(null))
                    .toList()),
        /* throwOnFetchStableOffsetsUnsupported= */ false);
  }

  private static void addCommits(
      OffsetFetchResponseGroup group, Map<String, Map<TopicPartition, Commit>> commitsByGroup) {
    if (group.errorCode() != Errors.NONE.code()
        && group.errorCode() != Errors.GROUP_ID_NOT_FOUND.code()) {
      return;
    }
    Map<TopicPartition, Commit> commits = new HashMap<>();
    for (var topic : group.topics()) {
      for (var partition : topic.partitions()) {
        if (partition.errorCode() != Errors.NONE.code()) {
          return;
        }
        commits.put(
            new TopicPartition(topic.name(), partition.partitionIndex()),
            new Commit(partition.committedOffset(), requireNonNullElse(partition.metadata(), "")));
      }
    }
    commitsByGroup.put(group.groupId(), commits);
  }
}
