package io.flotilla.mirror;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Utils;

/** The mirrored cluster, which is reached only through Kafka's protocol. Thread-safe. */
public final class SourceCluster implements AutoCloseable {
  private static final Map<String, Object> DEFAULT_PROPERTIES =
      Map.of(
          AdminClientConfig.CLIENT_ID_CONFIG, "flotilla-mirror",
          AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, 10_000,
          AdminClientConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG, 3_000,
          // Lets Linux size the window, which a fixed 64 KiB would limit between sites.
          AdminClientConfig.RECEIVE_BUFFER_CONFIG, -1,
          AdminClientConfig.METRIC_REPORTER_CLASSES_CONFIG, "");

  private final AdminClientConfig config;
  private final Admin admin;
  private final List<Node> bootstrapNodes = new ArrayList<>();
  private final AtomicInteger nextNodeIndex = new AtomicInteger();
  private volatile List<Node> knownNodes;

  /** {@code clientProperties} are those of Kafka's Java clients. */
  public SourceCluster(String bootstrapServers, Map<String, String> clientProperties) {
    Map<String, Object> properties = new HashMap<>(DEFAULT_PROPERTIES);
    properties.putAll(clientProperties);
    properties.put(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
    try {
      config = new AdminClientConfig(properties);
      admin = Admin.create(properties);
    } catch (KafkaException e) {
      throw new MirrorException(
          "cannot use --source=%s with its --source-config: %s"
              .formatted(bootstrapServers, describeCauses(e)),
          e);
    }
    for (String address : config.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG)) {
      bootstrapNodes.add(
          new Node(-1 - bootstrapNodes.size(), Utils.getHost(address), Utils.getPort(address)));
    }
    knownNodes = bootstrapNodes;
  }

  SourceConnection openConnection() {
    return new SourceConnection(config);
  }

  /** Asks another node each time, for the topics with {@code names}, or without names for all. */
  Map<String, SourceTopic> readTopics(SourceConnection connection, Set<String> names)
      throws IOException {
    List<Node> nodes = knownNodes;
    var response =
        (MetadataResponse)
            connection.callNode(
                nodes.get(Math.floorMod(nextNodeIndex.getAndIncrement(), nodes.size())),
                names.isEmpty()
                    ? MetadataRequest.Builder.allTopics()
                    : MetadataRequest.Builder.forTopicNames(
                        List.copyOf(names), /* allowAutoTopicCreation= */ false));
    if (response.brokers().isEmpty()) {
      throw new IOException("a node of the source knows no broker yet");
    }
    knownNodes = Stream.concat(response.brokers().stream(), bootstrapNodes.stream()).toList();
    return SourceTopic.parseTopics(response);
  }

  Map<String, Config> readConfigs(Collection<String> topicNames)
      throws IOException, InterruptedException {
    Map<String, Config> configs = new HashMap<>();
    List<ConfigResource> resources =
        topicNames.stream()
            .map(name -> new ConfigResource(ConfigResource.Type.TOPIC, name))
            .toList();
    for (var entry : admin.describeConfigs(resources).values().entrySet()) {
      String name = entry.getKey().name();
      configs.put(
          name, awaitResult("read the settings of topic '%s'".formatted(name), entry.getValue()));
    }
    return configs;
  }

  Map<TopicPartition, Long> readOffsets(Collection<TopicPartition> partitions, OffsetSpec spec)
      throws IOException, InterruptedException {
    Map<TopicPartition, Long> offsets = new HashMap<>();
    awaitResult(
            "look up offsets",
            admin
                .listOffsets(
                    partitions.stream().collect(Collectors.toMap(Function.identity(), _ -> spec)))
                .all())
        .forEach((partition, result) -> offsets.put(partition, result.offset()));
    return offsets;
  }

  Map<String, Map<TopicPartition, OffsetAndMetadata>> readCommittedOffsets()
      throws IOException, InterruptedException {
    Map<String, ListConsumerGroupOffsetsSpec> specs = new HashMap<>();
    for (GroupListing group : awaitResult("list the consumer groups", admin.listGroups().all())) {
      if (!group.type().equals(Optional.of(GroupType.SHARE))) {
        specs.put(group.groupId(), new ListConsumerGroupOffsetsSpec());
      }
    }
    return specs.isEmpty()
        ? Map.of()
        : awaitResult("read committed offsets", admin.listConsumerGroupOffsets(specs).all());
  }

  /** Returns the exception for a retry, or throws if the source would only refuse one too. */
  static IOException convertFailure(String action, Throwable failure) {
    String message = "cannot %s at the source: %s".formatted(action, describeCauses(failure));
    if (failure instanceof AuthenticationException || failure instanceof AuthorizationException) {
      throw new MirrorException(
          message + ". Check --source-config and the permissions of its user", failure);
    }
    if (failure instanceof UnsupportedVersionException
        || failure instanceof InvalidTopicException) {
      throw new MirrorException(message, failure);
    }
    return new IOException(message, failure);
  }

  private static <T> T awaitResult(String action, KafkaFuture<T> result)
      throws IOException, InterruptedException {
    try {
      return result.get();
    } catch (ExecutionException e) {
      throw convertFailure(action, requireNonNull(e.getCause()));
    }
  }

  private static String describeCauses(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .map(cause -> requireNonNullElse(cause.getMessage(), cause.toString()))
        .map(message -> message.replaceFirst("\\.$", ""))
        .distinct()
        .collect(Collectors.joining(": "));
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
