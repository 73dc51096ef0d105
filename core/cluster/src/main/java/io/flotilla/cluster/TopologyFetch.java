package io.flotilla.cluster;

import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.Topic;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.Lane;
import io.flotilla.schema.Since;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The call that brings a node's topology up to date. It transfers only what the node lacks. */
final class TopologyFetch {
  /** Without {@code digests}, a changed list of topics and the access policy are sent whole. */
  record FetchRequest(
      TopologyDelta.BaseId baseId,
      long topicsVersion,
      @Since(4) TopologySnapshot.@Nullable Digests digests) {}

  /**
   * @param encoded its layout is empty with {@code delta}, and its topics with {@code topicsDelta}
   * @param policyOmitted {@code delta} lacks the access policy, which equals that of the base
   * @param topicsDelta an encoded {@link TopicListDelta}
   */
  record FetchResponse(
      EncodedTopology encoded,
      @Nullable TopologyDelta delta,
      @Since(4) boolean policyOmitted,
      @Since(4) byte @Nullable [] topicsDelta) {}

  static final Endpoint<FetchRequest, FetchResponse> FETCH =
      Endpoint.create("fetch-topology", Lane.BULK, FetchRequest.class, FetchResponse.class);

  /** A list of 10,000 topics shares them with its neighbors, and takes 40 kB. */
  private static final int MAX_TOPIC_LIST_COUNT = 32;

  private final IoExecutor codecExecutor;
  private final TopologyHistory history = new TopologyHistory();
  private final SequencedMap<Long, List<Topic>> topicListsByDigest = new LinkedHashMap<>();

  /** The deltas to the latest list, by the digest of their base. Confined to the executor. */
  private Map<Long, byte[]> topicsDeltas = new HashMap<>();

  TopologyFetch(IoExecutor codecExecutor) {
    this.codecExecutor = codecExecutor;
  }

  static FetchRequest createRequest(TopologySnapshot base, int formatVersion) {
    return new FetchRequest(
        base.baseId(), base.encoded().topicsVersion(), formatVersion >= 4 ? base.digests() : null);
  }

  /** Called with each snapshot that the node serves, in order. */
  void addSnapshot(TopologySnapshot snapshot) {
    history.addTopology(snapshot.baseId(), snapshot.topology());
    long digest = snapshot.digests().topics();
    if (topicListsByDigest.isEmpty() || topicListsByDigest.lastEntry().getKey() != digest) {
      topicListsByDigest.putLast(digest, snapshot.topology().topics());
      topicsDeltas = new HashMap<>();
      if (topicListsByDigest.size() > MAX_TOPIC_LIST_COUNT) {
        topicListsByDigest.pollFirstEntry();
      }
    }
  }

  /** {@code target} is the latest added snapshot. */
  void handleRequest(
      TopologySnapshot target, FetchRequest request, Consumer<FetchResponse> responder) {
    TopologySnapshot.Digests digests = request.digests;
    boolean samePolicy =
        digests != null && digests.accessPolicy() == target.digests().accessPolicy();
    TopologyDelta delta = history.findDelta(request.baseId, target.topology(), samePolicy);
    List<Topic> baseTopics = digests == null ? null : topicListsByDigest.get(digests.topics());
    if (hasSameTopics(target, request) || digests == null || baseTopics == null) {
      responder.accept(createResponse(target, request, delta, samePolicy, null));
      return;
    }
    Map<Long, byte[]> cache = topicsDeltas;
    codecExecutor.submit(
        () ->
            cache.computeIfAbsent(
                digests.topics(),
                _ -> TopicListDelta.compute(baseTopics, target.topology().topics()).encode()),
        topicsDelta ->
            responder.accept(createResponse(target, request, delta, samePolicy, topicsDelta)));
  }

  private static boolean hasSameTopics(TopologySnapshot target, FetchRequest request) {
    return request.topicsVersion == target.encoded().topicsVersion();
  }

  private static FetchResponse createResponse(
      TopologySnapshot target,
      FetchRequest request,
      @Nullable TopologyDelta delta,
      boolean samePolicy,
      byte @Nullable [] topicsDelta) {
    EncodedTopology encoded = target.encoded();
    return new FetchResponse(
        new EncodedTopology(
            encoded.version(),
            encoded.topicsVersion(),
            delta == null ? encoded.layout() : new byte[0],
            hasSameTopics(target, request) || topicsDelta != null ? new byte[0] : encoded.topics()),
        delta,
        delta != null && samePolicy,
        topicsDelta);
  }

  /** Takes time in proportion to the size of the topology. */
  static TopologySnapshot decodeResponse(TopologySnapshot base, FetchResponse response) {
    Topology baseTopology = base.topology();
    List<Topic> topics;
    byte[] encodedTopics;
    if (response.encoded.topicsVersion() == base.encoded().topicsVersion()) {
      topics = baseTopology.topics();
      encodedTopics = base.encoded().topics();
    } else if (response.topicsDelta != null) {
      topics = TopicListDelta.decode(response.topicsDelta).applyTo(baseTopology.topics());
      encodedTopics = EncodedTopology.encodeTopics(topics);
    } else {
      topics = response.encoded.decodeTopics();
      encodedTopics = response.encoded.topics();
    }
    if (response.delta == null) {
      return base.createSuccessor(
          TopologyDelta.reuseElements(baseTopology, response.encoded.decodeLayout(topics)),
          response.encoded.withTopics(encodedTopics));
    }
    Topology merged = response.delta.applyTo(baseTopology, topics);
    Topology fetched =
        response.policyOmitted
            ? Topologies.replaceContents(merged, baseTopology.accessPolicy(), topics)
            : TopologyDelta.reuseElements(baseTopology, merged);
    return base.createSuccessor(fetched, EncodedTopology.encodeLayout(fetched, encodedTopics));
  }
}
