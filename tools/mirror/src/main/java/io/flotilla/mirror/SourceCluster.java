package io.flotilla.mirror;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** The mirrored cluster, which is reached only through Kafka's protocol. Thread-safe. */
public final class SourceCluster {
  private static final Map<String, Object> DEFAULT_PROPERTIES =
      Map.of(
          AdminClientConfig.CLIENT_ID_CONFIG, "flotilla-mirror",
          AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, 10_000,
          AdminClientConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG, 3_000,
          // A call waits for this delay before its attempt at a connection.
          AdminClientConfig.RECONNECT_BACKOFF_MAX_MS_CONFIG, 100,
          // Lets Linux size the window, which a fixed 64 KiB would limit between sites.
          AdminClientConfig.RECEIVE_BUFFER_CONFIG, -1,
          AdminClientConfig.METRIC_REPORTER_CLASSES_CONFIG, "");

  /** How long a view waits for a node that no other one lists. */
  private static final long UNLISTED_NODE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final AdminClientConfig config;
  private final boolean strict;
  private final Set<SourceNode> bootstrapNodes = new LinkedHashSet<>();
  private final AtomicInteger nextNodeIndex = new AtomicInteger();
  private final AtomicReference<@Nullable String> clusterId = new AtomicReference<>();
  private volatile Set<SourceNode> knownBrokers = Set.of();

  /**
   * @param clientProperties those of Kafka's Java clients
   * @param strict whether a view needs an answer from each of {@code bootstrapServers}, besides
   *     those from the brokers that any node lists, and whether only such a view identifies a topic
   */
  public SourceCluster(
      String bootstrapServers, Map<String, String> clientProperties, boolean strict) {
    this.strict = strict;
    Map<String, Object> properties = new HashMap<>(DEFAULT_PROPERTIES);
    properties.putAll(clientProperties);
    properties.put(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
    try {
      config = new AdminClientConfig(properties);
      new SourceConnection(config).close();
    } catch (KafkaException e) {
      throw new MirrorException(
          "cannot use --source=%s with its --source-config: %s"
              .formatted(bootstrapServers, describeCauses(e)),
          e);
    }
    for (String address : config.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG)) {
      bootstrapNodes.add(new SourceNode(Utils.getHost(address), Utils.getPort(address)));
    }
  }

  SourceConnection openConnection() {
    return new SourceConnection(config);
  }

  /**
   * Asks all nodes for the topics with {@code names}, or without names for all. Throws if none
   * answers.
   */
  SourceView readView(SourceConnection connection, Set<String> names)
      throws IOException, InterruptedException {
    return askAllNodes(connection, createRequest(names));
  }

  /** Like {@link #readView}, without any topic. */
  SourceView readBrokers(SourceConnection connection) throws IOException, InterruptedException {
    return askAllNodes(
        connection,
        MetadataRequest.Builder.forTopicNames(List.of(), /* allowAutoTopicCreation= */ false));
  }

  private SourceView askAllNodes(SourceConnection connection, MetadataRequest.Builder request)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Map<SourceNode, MetadataResponse> answers = new HashMap<>();
    Map<SourceNode, Exception> failures = new HashMap<>();
    Set<SourceNode> requiredNodes = new HashSet<>(strict ? bootstrapNodes : Set.of());
    Set<SourceNode> pendingNodes = Set.copyOf(listKnownNodes());
    while (!pendingNodes.isEmpty()) {
      Set<SourceNode> askedNodes = pendingNodes;
      Consumer<SourceConnection.Replies> addReplies =
          replies -> {
            failures.putAll(replies.failures());
            replies
                .responses()
                .forEach(
                    (node, response) -> {
                      if (!answers.containsKey(node) && !failures.containsKey(node)) {
                        try {
                          answers.put(node, checkMetadata(response));
                          requiredNodes.addAll(SourceView.listBrokers((MetadataResponse) response));
                        } catch (IOException e) {
                          failures.put(node, e);
                        }
                      }
                    });
          };
      addReplies.accept(
          connection.callNodes(
              askedNodes.stream().collect(Collectors.toMap(Function.identity(), _ -> request)),
              replies -> {
                addReplies.accept(replies);
                return !answers.isEmpty()
                    && System.nanoTime() - startNanos > UNLISTED_NODE_TIMEOUT_NANOS
                    && askedNodes.stream()
                        .filter(requiredNodes::contains)
                        .allMatch(replies::hasReply);
              }));
      pendingNodes = new HashSet<>(requiredNodes);
      pendingNodes.removeIf(node -> answers.containsKey(node) || failures.containsKey(node));
    }
    if (answers.isEmpty()) {
      throw failures.entrySet().stream()
          .map(entry -> convertFailure("call " + entry.getKey(), entry.getValue()))
          .toList()
          .getFirst();
    }
    failures.keySet().retainAll(requiredNodes);
    var view = new SourceView(startNanos, answers, describeSilence(failures));
    knownBrokers = view.getListedBrokers();
    return view;
  }

  /** Asks another node each time, which is cheap and can be outdated. The view is incomplete. */
  SourceView readViewOfOneNode(SourceConnection connection, Set<String> names)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    List<SourceNode> nodes = listKnownNodes();
    SourceNode node = nodes.get(Math.floorMod(nextNodeIndex.getAndIncrement(), nodes.size()));
    return new SourceView(
        startNanos,
        Map.of(node, checkMetadata(connection.callNode(node, createRequest(names)))),
        "only %s was asked".formatted(node));
  }

  /** Returns those of {@code partitions} whose names still mean their topics. There must be any. */
  Set<MirroredPartition> selectIdentifiedPartitions(
      SourceConnection connection, Collection<MirroredPartition> partitions)
      throws IOException, InterruptedException {
    SourceView view =
        readView(
            connection,
            partitions.stream()
                .map(partition -> partition.getSourcePartition().topic())
                .collect(Collectors.toSet()));
    if (strict && !view.isComplete()) {
      throw new IOException(view.getIncompletenessCause());
    }
    return partitions.stream()
        .filter(partition -> partition.isIdentifiedBy(view))
        .collect(Collectors.toSet());
  }

  private List<SourceNode> listKnownNodes() {
    return Stream.concat(knownBrokers.stream(), bootstrapNodes.stream()).distinct().toList();
  }

  private static MetadataRequest.Builder createRequest(Set<String> names) {
    return names.isEmpty()
        ? MetadataRequest.Builder.allTopics()
        : MetadataRequest.Builder.forTopicNames(
            List.copyOf(names), /* allowAutoTopicCreation= */ false);
  }

  private MetadataResponse checkMetadata(AbstractResponse response) throws IOException {
    var metadata = (MetadataResponse) response;
    if (metadata.brokers().isEmpty()) {
      throw new IOException("a node of the source knows no broker yet");
    }
    clusterId.compareAndSet(null, metadata.clusterId());
    if (!Objects.equals(clusterId.get(), metadata.clusterId())) {
      throw new IOException(
          "a node belongs to cluster %s instead of %s"
              .formatted(metadata.clusterId(), clusterId.get()));
    }
    return metadata;
  }

  private @Nullable String describeSilence(Map<SourceNode, Exception> failures) {
    return failures.entrySet().stream()
        .map(
            entry ->
                "%s of the source does not answer (%s), and the other nodes can be outdated%s"
                    .formatted(
                        entry.getKey(),
                        describeCauses(entry.getValue()),
                        strict && bootstrapNodes.contains(entry.getKey())
                            ? "; leave it out of --source if it is down"
                            : ""))
        .findFirst()
        .orElse(null);
  }

  /** Returns the exception for a retry, or throws if the source would only refuse one too. */
  static IOException convertFailure(String action, Throwable failure) {
    String message = describeFailure(action, failure);
    if (failure instanceof AuthenticationException || failure instanceof AuthorizationException) {
      throw createDenial(action, failure);
    }
    if (failure instanceof UnsupportedVersionException
        || failure instanceof InvalidTopicException) {
      throw new MirrorException(message, failure);
    }
    return new IOException(message, failure);
  }

  static MirrorException createDenial(String action, Throwable failure) {
    return new MirrorException(
        describeFailure(action, failure)
            + ". Check --source-config and the permissions of its user",
        failure);
  }

  private static String describeFailure(String action, Throwable failure) {
    return "cannot %s at the source: %s".formatted(action, describeCauses(failure));
  }

  private static String describeCauses(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .map(cause -> requireNonNullElse(cause.getMessage(), cause.toString()))
        .map(message -> message.replaceFirst("\\.$", ""))
        .distinct()
        .collect(Collectors.joining(": "));
  }
}
