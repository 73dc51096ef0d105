package io.flotilla.kafka.metadata;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.ResolvedTopics;
import io.flotilla.common.log.Topic;
import io.flotilla.common.quota.ClientIdentity;
import io.flotilla.common.security.Permission;
import io.flotilla.kafka.api.ApiHandler;
import io.flotilla.kafka.api.AuthorizedOperations;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.Brokers;
import io.flotilla.kafka.api.ClientProfile;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.api.TopicLookup;
import io.flotilla.kafka.api.TopicResolver;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Metadata. Known topics are answered on the event loop.
 *
 * <p>A partition count also claims that no higher partition exists, and producers fail or drop the
 * records for one. So a node that has had no contact with the cluster first asks the catalog. An
 * isolated node that has such contact can be cut off together with its peers, and also needs an
 * answer from the catalog or from the owner of a topic.
 */
public final class MetadataHandler implements ApiHandler {

  private record Variant(short version, OptionalInt singleLeaderId) {}

  private final Backend backend;
  private final TopicResolver topicResolver;
  private final TopicAutoCreator autoCreator;
  private final RecentFailovers failovers;
  private final Map<Variant, MetadataEncoding> encodingsByVariant = new HashMap<>();
  private @Nullable ClusterView encodedView;

  public MetadataHandler(Backend backend, TopicResolver topicResolver) {
    this.backend = backend;
    this.topicResolver = topicResolver;
    autoCreator = new TopicAutoCreator(backend);
    failovers = RecentFailovers.create(backend);
  }

  @Override
  public void handleRequest(Request request) {
    MetadataRequestData body = request.parseBody(MetadataRequestData::new);
    request.client().profile.recordMetadataRequest(request);
    request.client().omittedBrokers.recordView(backend.getView(), System.nanoTime());
    if (backend.getView().getBrokers().isEmpty()) {
      // librdkafka drops each broker that a response omits, and never recovers from dropping all.
      request.getConnection().closeWithReason("The node has not joined a cluster");
      return;
    }
    Map<String, Integer> maxIndexesByName = new HashMap<>();
    findTopicsToConfirm(request, body).forEach(topic -> maxIndexesByName.put(topic.name(), 0));
    if (maxIndexesByName.isEmpty()) {
      answerRequest(request, body, /* cutOff= */ false, /* confirmedPartitionIds= */ Set.of());
    } else {
      request.<ResolvedTopics>callNode(
          callback -> backend.topicService().resolveNames(maxIndexesByName, callback),
          resolved ->
              answerRequest(
                  request,
                  body,
                  !resolved.complete() && resolved.topics().isEmpty(),
                  resolved.confirmedPartitionIds()));
    }
  }

  private Stream<Topic> findTopicsToConfirm(Request request, MetadataRequestData body) {
    ClusterView view = backend.getView();
    if (!view.getConnectivity().mayBeIsolated()
        || !view.isRecent()
        || !canRefuseTopics(request, body)) {
      return Stream.empty();
    }
    var lookup = new TopicLookup(view, /* confirmed= */ false);
    return isListing(request, body)
        ? view.getTopics().values().stream()
        : body.topics().stream().flatMap(topic -> Stream.ofNullable(findTopic(lookup, topic)));
  }

  private static boolean isListing(Request request, MetadataRequestData body) {
    return body.topics() == null || (request.version() == 0 && body.topics().isEmpty());
  }

  /** Returns whether the client gets an error instead of a partition count that can be outdated. */
  private static boolean canRefuseTopics(Request request, MetadataRequestData body) {
    // Admin tools still get the stored topics, which show an outage.
    return request
        .client()
        .profile
        .canRouteByMetadata(
            request.version(), isListing(request, body), body.allowAutoTopicCreation());
  }

  /** With {@code cutOff}, the view does not count as recent. */
  private void answerRequest(
      Request request,
      MetadataRequestData body,
      boolean cutOff,
      Set<Integer> confirmedPartitionIds) {
    List<MetadataRequestTopic> topics = body.topics();
    if (isListing(request, body)) {
      // Omitting a topic also claims that it does not exist, so a listing tries a refresh first.
      topicResolver.resolveTopics(
          request,
          _ -> false,
          lookup ->
              reserveResponse(
                  request,
                  lookup,
                  lookup.view().getTopics().values().stream()
                      .filter(topic -> request.isTopicAllowed(Permission.DESCRIBE, topic.name())),
                  confirmedPartitionIds,
                  (current, encoding) -> sendAllTopics(request, body, current, encoding, cutOff)));
    } else {
      boolean recent = topics.isEmpty() || (!cutOff && backend.getView().isRecent());
      topicResolver.resolveTopics(
          request,
          lookup ->
              recent
                  && topics.stream()
                      .allMatch(topic -> findTopic(lookup, topic) != null || hasInvalidName(topic)),
          lookup ->
              autoCreator.createTopics(
                  request,
                  listCreatableNames(body, lookup),
                  pendingNames ->
                      reserveResponse(
                          request,
                          lookup,
                          topics.stream()
                              .flatMap(topic -> Stream.ofNullable(findTopic(lookup, topic))),
                          confirmedPartitionIds,
                          (current, encoding) ->
                              sendRequestedTopics(
                                  request, body, current, encoding, recent, pendingNames))));
    }
  }

  private static List<String> listCreatableNames(MetadataRequestData body, TopicLookup lookup) {
    if (!body.allowAutoTopicCreation() || !lookup.confirmed()) {
      return List.of();
    }
    return body.topics().stream()
        .filter(
            topic ->
                !isRequestedById(topic)
                    && !hasInvalidName(topic)
                    && findTopic(lookup, topic) == null)
        .map(MetadataRequestTopic::name)
        .toList();
  }

  /** Waits before the topics are encoded, and holds no view meanwhile. */
  private void reserveResponse(
      Request request,
      TopicLookup lookup,
      Stream<Topic> topics,
      Set<Integer> confirmedPartitionIds,
      BiConsumer<TopicLookup, MetadataEncoding> step) {
    boolean confirmed = lookup.confirmed();
    List<Topic> includedTopics = topics.toList();
    OptionalInt singleLeaderId =
        request
            .client()
            .policy
            .selectSingleLeader(
                request, lookup.view(), includedTopics.stream().distinct(), confirmedPartitionIds);
    request
        .client()
        .memory
        .reserveResponse(
            includedTopics.stream().mapToLong(MetadataEncoding::estimateBytes).sum(),
            () -> {
              ClusterView view = backend.getView();
              step.accept(
                  new TopicLookup(view, confirmed),
                  getEncoding(view, request.version(), singleLeaderId));
              if (isOtherNode(singleLeaderId)) {
                request.getConnection().closeAfterResponses();
              }
            });
  }

  private boolean isOtherNode(OptionalInt nodeId) {
    return nodeId.isPresent() && nodeId.getAsInt() != backend.localNodeId();
  }

  private void sendAllTopics(
      Request request,
      MetadataRequestData body,
      TopicLookup lookup,
      MetadataEncoding encoding,
      boolean cutOff) {
    boolean recent = !cutOff && lookup.view().isRecent();
    boolean refusing = !recent && !lookup.confirmed() && canRefuseTopics(request, body);

    encoding.sendResponse(
        request,
        lookup.view().getTopics().values().stream()
            .filter(topic -> request.isTopicAllowed(Permission.DESCRIBE, topic.name()))
            .map(
                topic ->
                    refusing && !isServedWithoutPeers(lookup.view(), topic)
                        ? encoding.encodeMissingTopic(
                            Errors.LEADER_NOT_AVAILABLE, topic.name(), topic.topicId())
                        : encodeTopic(request, body, encoding, topic))
            .toList(),
        body.includeClusterAuthorizedOperations());
    if (refusing
        && ClientProfile.repeatsRefusedMetadata(request.version())
        && lookup.view().getTopics().values().stream()
            .anyMatch(topic -> !isServedWithoutPeers(lookup.view(), topic))) {
      request.getConnection().closeAfterResponses();
    } else {
      checkIsolation(request, lookup.view());
    }
  }

  private static void checkIsolation(Request request, ClusterView view) {

    if (view.getConnectivity().isolated()) {
      request.client().recordFailedDiscovery();
    }
  }

  private void sendRequestedTopics(
      Request request,
      MetadataRequestData body,
      TopicLookup lookup,
      MetadataEncoding encoding,
      boolean recent,
      Set<String> pendingNames) {
    List<MetadataRequestTopic> requestedTopics = body.topics();
    ClientIdentity client = request.getConnection().getAccount().getIdentity();
    boolean refusing = !recent && !lookup.confirmed() && canRefuseTopics(request, body);
    boolean refused = false;
    ClientProfile profile = request.client().profile;
    boolean dropsTopics =
        ClientProfile.dropsTopicsWithErrors(request.version(), body.allowAutoTopicCreation());
    // Without leaders, a consumer gets the present count from another node before it reads.
    MetadataEncoding leaderlessEncoding =
        refusing && dropsTopics && profile.isNewKafkaPythonConsumer(client.clientId())
            ? getEncoding(lookup.view(), request.version(), OptionalInt.of(Brokers.NO_NODE))
            : null;
    IntPredicate proxied =
        failovers.isExpired()
            ? null
            : request
                .client()
                .policy
                .selectProxiedPartitions(request, lookup.view(), failovers::findFailover);

    List<byte[]> encodedTopics = new ArrayList<>(requestedTopics.size());
    // Without deduplication, a short request could ask for gigabytes.
    Set<String> includedNames = HashSet.newHashSet(requestedTopics.size());
    for (MetadataRequestTopic requested : requestedTopics) {
      Topic topic = findTopic(lookup, requested);
      String name = topic == null ? requested.name() : topic.name();
      if (name != null && !request.isTopicAllowed(Permission.DESCRIBE, name)) {
        encodedTopics.add(
            encoding.encodeMissingTopic(
                Errors.TOPIC_AUTHORIZATION_FAILED,
                requested.name(),
                TopicLookup.convertTopicId(requested.topicId())));
      } else if (topic == null && name != null && pendingNames.contains(name)) {
        encodedTopics.add(
            encoding.encodeMissingTopic(
                Errors.LEADER_NOT_AVAILABLE,
                name,
                TopicLookup.convertTopicId(requested.topicId())));
      } else if (topic == null) {
        encodedTopics.add(encodeMissingTopic(encoding, requested, lookup));
      } else if (refusing && !isServedWithoutPeers(lookup.view(), topic)) {
        if (leaderlessEncoding == null) {
          refused = true;
          encodedTopics.add(encodeMissingTopic(encoding, requested, lookup));
        } else if (includedNames.add(topic.name())) {
          encodedTopics.add(encodeTopic(request, body, leaderlessEncoding, topic));
        }
      } else if (includedNames.add(topic.name())) {
        byte[] encoded = encodeTopic(request, body, encoding, topic);
        encodedTopics.add(
            proxied == null
                ? encoded
                : encoding.nameProxy(encoded, topic, backend.localNodeId(), proxied));
      }
    }
    if (refused && dropsTopics && !profile.isNewKafkaPythonProducer(client.clientId())) {
      // kafka-python would drop the topic until its next periodic refresh. Without brokers, it
      // keeps its cache and repeats the request.
      encoding.sendResponseWithoutBrokers(request, encodedTopics);
    } else {
      encoding.sendResponse(request, encodedTopics, body.includeClusterAuthorizedOperations());
    }
    if (refused && ClientProfile.repeatsRefusedMetadata(request.version())) {
      request.getConnection().closeAfterResponses();
    } else if (!requestedTopics.isEmpty()) {
      checkIsolation(request, lookup.view());
    }
  }

  /** Returns whether the local node is the only voter of an owner of {@code topic}. */
  private boolean isServedWithoutPeers(ClusterView view, Topic topic) {
    List<Integer> localNodeIds = List.of(backend.localNodeId());
    return Arrays.stream(topic.partitionIds())
        .mapToObj(view::findRoute)
        .anyMatch(
            route -> route != null && view.getVoterNodeIds(route.groupId()).equals(localNodeIds));
  }

  private static byte[] encodeTopic(
      Request request, MetadataRequestData body, MetadataEncoding encoding, Topic topic) {
    return body.includeTopicAuthorizedOperations()
        ? encoding.encodeTopicWithOperations(
            topic, AuthorizedOperations.getTopicOperations(request, topic.name()))
        : encoding.getTopic(topic);
  }

  private static byte[] encodeMissingTopic(
      MetadataEncoding encoding, MetadataRequestTopic requested, TopicLookup lookup) {
    if (hasInvalidName(requested)) {
      return encoding.encodeMissingTopic(
          Errors.INVALID_TOPIC_EXCEPTION,
          requested.name(),
          TopicLookup.convertTopicId(requested.topicId()));
    }
    boolean byId = isRequestedById(requested);
    Errors absentError = byId ? Errors.UNKNOWN_TOPIC_ID : Errors.UNKNOWN_TOPIC_OR_PARTITION;
    return encoding.encodeMissingTopic(
        lookup.confirmed() ? absentError : Errors.LEADER_NOT_AVAILABLE,
        requested.name(),
        TopicLookup.convertTopicId(requested.topicId()));
  }

  private static @Nullable Topic findTopic(TopicLookup lookup, MetadataRequestTopic requested) {
    return isRequestedById(requested)
        ? lookup.findTopic(requested.topicId())
        : lookup.findTopic(requested.name());
  }

  private static boolean hasInvalidName(MetadataRequestTopic requested) {
    return !isRequestedById(requested) && !TopicLookup.isValidName(requested.name());
  }

  private static boolean isRequestedById(MetadataRequestTopic requested) {
    return requested.name() == null || !requested.topicId().equals(Uuid.ZERO_UUID);
  }

  @SuppressWarnings("ReferenceEquality") // Views are immutable, and comparing them is expensive.
  private MetadataEncoding getEncoding(
      ClusterView view, short version, OptionalInt singleLeaderId) {
    if (isOtherNode(singleLeaderId)) {
      return new MetadataEncoding(view, version, backend.localNodeId(), singleLeaderId);
    }
    if (view != encodedView) {
      encodedView = view;
      encodingsByVariant.clear();
    }
    return encodingsByVariant.computeIfAbsent(
        new Variant(version, singleLeaderId),
        _ -> new MetadataEncoding(view, version, backend.localNodeId(), singleLeaderId));
  }
}
