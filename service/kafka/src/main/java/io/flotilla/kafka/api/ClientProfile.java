package io.flotilla.kafka.api;

import io.flotilla.common.log.ProducerTraits;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.kafka.protocol.Api;
import java.util.regex.Pattern;

/**
 * What the requests of a connection reveal about its client library, and the behavior that follows
 * from it. No other class identifies clients. Confined to the event loop.
 *
 * <p>Applications change the client ID, so only a default one, or the suffix that Kafka Streams
 * adds, identifies a client. kafkajs and kafka-python send no software name, and are known by their
 * request versions.
 */
public final class ClientProfile {
  private static final String JAVA_CLIENT_NAME = "apache-kafka-java";
  private static final Pattern LIBRDKAFKA_NAME = Pattern.compile("rdkafka|confluent-kafka");
  private static final Pattern KAFKA_PYTHON_CONSUMER_ID = Pattern.compile("kafka-python-[0-9].*");
  private static final String KAFKA_PYTHON_PRODUCER_PREFIX = "kafka-python-producer-";
  private static final Pattern STREAMS_PRODUCER_ID =
      Pattern.compile("-StreamThread-\\d+-producer$");
  private static final String STREAMS_GLOBAL_CONSUMER_SUFFIX = "-global-consumer";
  private static final int FIRST_VERSION_WITH_SOFTWARE_NAME = 3;
  private static final int FIRST_PRODUCE_VERSION_WITH_HINT = 10;
  private static final int KAFKAJS_API_VERSIONS_VERSION = 2;
  private static final int KAFKAJS_METADATA_VERSION = 6;
  private static final int SARAMA_METADATA_VERSION = 5;
  private static final int KAFKA_PYTHON_MAX_VERSION = 8;

  private enum Software {
    /** No ApiVersions request, or that of kafkajs, which sends it on its first connection only. */
    POSSIBLY_KAFKAJS,
    OTHER_UNNAMED,
    JAVA,
    LIBRDKAFKA,
    /** Includes the bindings of librdkafka that replace its name. */
    OTHER_NAMED
  }

  private Software software = Software.POSSIBLY_KAFKAJS;

  private boolean hasSentKafkajsMetadata;
  private boolean hasSentKafkajsListOffsets;
  private boolean hasLookedUpGroup;

  public void recordGroupLookup() {
    hasLookedUpGroup = true;
  }

  /**
   * For a request that {@link #dropsTopicsWithErrors}. kafka-python sends ApiVersions only on its
   * first connection, so such a client has no metadata yet.
   */
  public boolean isNewKafkaPythonConsumer(String clientId) {
    return software != Software.POSSIBLY_KAFKAJS
        && software != Software.JAVA
        && (hasLookedUpGroup || KAFKA_PYTHON_CONSUMER_ID.matcher(clientId).matches());
  }

  /** As {@link #isNewKafkaPythonConsumer}. A producer repeats its request after an error. */
  public boolean isNewKafkaPythonProducer(String clientId) {
    return software != Software.POSSIBLY_KAFKAJS
        && clientId.startsWith(KAFKA_PYTHON_PRODUCER_PREFIX);
  }

  public void recordListOffsetsRequest(Request request) {
    hasSentKafkajsListOffsets = needsSingleLeader(request);
  }

  /**
   * kafkajs sends version 1 after Metadata and ListOffsets, and repeats it after REQUEST_TIMED_OUT.
   * librdkafka, kafka-python and Sarama repeat no DeleteRecords.
   */
  public boolean repeatsTimedOutRecordDeletion(short version) {
    return version == 1 && (hasSentKafkajsMetadata || hasSentKafkajsListOffsets);
  }

  public void recordMetadataRequest(Request request) {
    hasSentKafkajsMetadata = needsSingleLeader(request);
  }

  /**
   * Returns whether an admin request can count as sent at the connection's previous response. The
   * Java client repeats a request after a disconnection, and kafkajs after NOT_CONTROLLER. Other
   * clients would fail after an idle time in which another one has changed the subject.
   */
  public boolean toleratesBackdating() {
    return repeatsAdminRequests() || hasSentKafkajsMetadata;
  }

  /** kafkajs fails DeleteRecords at a disconnection, and can send it on an idle connection. */
  public boolean repeatsAdminRequests() {
    return software == Software.JAVA;
  }

  /** {@code softwareName} is empty if {@code version} has none or is not served. */
  public void recordApiVersionsRequest(short version, String softwareName) {
    if (softwareName.equals(JAVA_CLIENT_NAME)) {
      software = Software.JAVA;
    } else if (LIBRDKAFKA_NAME.matcher(softwareName).find()) {
      software = Software.LIBRDKAFKA;
    } else if (version >= FIRST_VERSION_WITH_SOFTWARE_NAME) {
      software = Software.OTHER_NAMED;
    } else if (version != KAFKAJS_API_VERSIONS_VERSION && !isSoftwareNamed()) {
      software = Software.OTHER_UNNAMED;
    }
  }

  private boolean isSoftwareNamed() {
    return software != Software.POSSIBLY_KAFKAJS && software != Software.OTHER_UNNAMED;
  }

  /**
   * Returns whether {@code request} can be from a client that is shown one node as the leader of
   * all partitions. kafkajs splits a call by leader, and its retry skips each node that has
   * answered, so only a call with one request is safe.
   *
   * <p>The versions range from those of Kafka 2.0, whose Java client also sends Metadata 6, to
   * those of kafkajs.
   */
  boolean needsSingleLeader(Request request) {
    short version = request.version();
    return software == Software.POSSIBLY_KAFKAJS
        && switch (request.api()) {
          case METADATA -> version == KAFKAJS_METADATA_VERSION;
          case PRODUCE -> version >= 5 && version <= 7;
          case FETCH -> version >= 7 && version <= 11;
          case LIST_OFFSETS -> version >= 2 && version <= 3;
          default -> false;
        };
  }

  /** Some releases of Sarama send Metadata 6, and these requests in much older versions. */
  boolean canHaveSingleLeader(Request request) {
    return software == Software.POSSIBLY_KAFKAJS && !request.api().isFlexible(request.version());
  }

  /**
   * Returns whether a Produce request with the first batch {@code batch} can be from kafka-python
   * 2.0, which by default fails the records of a redirected request. Its api_version setting can
   * select every version that is forwarded for kafkajs.
   */
  boolean failsAtRedirect(Request request, byte[] batch) {
    return !isSoftwareNamed()
        && request.version() >= 5
        && request.version() <= 7
        && hasEpochWithoutProducerId(batch, -1);
  }

  /** Returns whether the possibly malformed {@code batch} is from kafkajs without idempotence. */
  public static boolean isPlainKafkajsBatch(byte[] batch) {
    return hasEpochWithoutProducerId(batch, 0);
  }

  /** Without a producer ID, kafkajs sends the producer epoch 0, and other clients send -1. */
  private static boolean hasEpochWithoutProducerId(byte[] batch, int producerEpoch) {
    return batch.length >= RecordBatches.HEADER_BYTES
        && RecordBatches.getProducerId(batch, 0) == RecordBatches.NO_PRODUCER_ID
        && RecordBatches.getProducerEpoch(batch, 0) == producerEpoch;
  }

  /**
   * Returns the traits of all batches on the connection of a Produce {@code request}. kafkajs
   * reuses sequences after an error. Our own client, which sends no ApiVersions, does not.
   */
  public ProducerTraits getProducerTraits(Request request) {
    boolean isJava = software == Software.JAVA;
    return new ProducerTraits(
        /* uniqueSequences= */ isJava
            || software == Software.LIBRDKAFKA
            || (software == Software.POSSIBLY_KAFKAJS && !canHaveSingleLeader(request)),
        /* fixedBatches= */ isJava,
        /* atLeastOnce= */ isJava && STREAMS_PRODUCER_ID.matcher(request.getClientId()).find(),
        /* oldestUnacknowledged= */ false);
  }

  /**
   * Returns whether the client fails records at a permanent sequence gap. The others send them
   * again in a new epoch.
   */
  public boolean failsAtSequenceGap(short produceVersion) {
    return software == Software.LIBRDKAFKA
        || (software == Software.POSSIBLY_KAFKAJS && !Api.PRODUCE.isFlexible(produceVersion));
  }

  /** librdkafka infers from an acknowledgment that the producer's earlier batches are stored. */
  public boolean canInferAcknowledgments() {
    return canBeLibrdkafka();
  }

  /**
   * Returns whether the request can be from a producer of kafka-python 2.3, whose sender sets no
   * timer for the end of a throttle time. It waits until the next record, or until a batch expires.
   * The node enforces the quota without the client's help.
   */
  public boolean stallsAtThrottleTime(Api api, short version) {
    return software != Software.JAVA
        && software != Software.LIBRDKAFKA
        && switch (api) {
          case PRODUCE, METADATA -> version == KAFKA_PYTHON_MAX_VERSION;
          case INIT_PRODUCER_ID -> !api.isFlexible(version);
          default -> false;
        };
  }

  /**
   * Returns whether {@code request} is from the consumer of the global stores of Kafka Streams. Its
   * checkpoints have no leader epoch, and only OFFSET_OUT_OF_RANGE makes it discard a store.
   */
  public boolean isGlobalConsumer(Request request) {
    return software == Software.JAVA
        && request.getClientId().endsWith(STREAMS_GLOBAL_CONSUMER_SUFFIX);
  }

  /** See {@link FetchedRanges}. The Java client discards a Fetch that crosses a validation. */
  public boolean canFetchDuringValidation() {
    return canBeLibrdkafka();
  }

  private boolean canBeLibrdkafka() {
    return software == Software.LIBRDKAFKA || software == Software.OTHER_NAMED;
  }

  /**
   * librdkafka waits for its retry backoff after every error, but also takes the leader hint of an
   * acknowledgment. The Java client ignores such a hint, and has no backoff after a redirect. Our
   * own client, which sends no ApiVersions, connects in the background at such a hint.
   */
  boolean followsHintsOfAcknowledgments(Request request) {
    return (software == Software.LIBRDKAFKA || software == Software.POSSIBLY_KAFKAJS)
        && request.version() >= FIRST_PRODUCE_VERSION_WITH_HINT;
  }

  /** The hint of an error cancels the refresh that librdkafka starts at that error. */
  boolean refreshesOnlyWithoutHint(Request request) {
    return software == Software.LIBRDKAFKA && request.version() >= FIRST_PRODUCE_VERSION_WITH_HINT;
  }

  /**
   * Returns whether a producer can be shown a node that forwards its appends as a leader. In other
   * libraries, a consumer can share its routes.
   */
  boolean canUseProxy() {
    return software == Software.JAVA || software == Software.LIBRDKAFKA;
  }

  /** Other clients notice the closure of an idle connection only at their next request. */
  public boolean refreshesRoutesAtClosure() {
    return software == Software.JAVA || software == Software.LIBRDKAFKA;
  }

  /** OUT_OF_ORDER_SEQUENCE_NUMBER stops a librdkafka producer for all its topics. */
  public boolean stopsAtSequenceGap() {
    return software == Software.LIBRDKAFKA;
  }

  /**
   * The Java client prints the message of FindCoordinator only with a code that it does not expect.
   */
  public boolean hidesAuthorizationMessage() {
    return software == Software.JAVA;
  }

  /** Sarama 1.22 ignores the error of InitProducerId, and then produces without idempotence. */
  public boolean ignoresProducerIdError(short version) {
    return version == 0 && !isSoftwareNamed();
  }

  /** The Java client splits an oversized batch of several records, and keeps its sequences. */
  public boolean splitsBatches() {
    return software == Software.JAVA;
  }

  /** The Java client removes the duplicates from the group lists of several nodes. */
  public boolean mergesGroupListings() {
    return software == Software.JAVA;
  }

  /** kafka-python sends version 1 to the nodes of its cache, and removes the duplicates. */
  public boolean listsGroupsOfCachedNodes(short listGroupsVersion) {
    return listGroupsVersion == 1 && software != Software.LIBRDKAFKA;
  }

  /** Returns whether a producer can send this Metadata request, and would route by the response. */
  public boolean canRouteByMetadata(short version, boolean listing, boolean topicCreationAllowed) {
    if (listing) {
      // Sarama routes by a listing. Java and librdkafka producers name their topics.
      return !isSoftwareNamed() && !dropsTopicsWithErrors(version, topicCreationAllowed);
    }
    if (software == Software.LIBRDKAFKA) {
      // Consumers disallow topic creation. After an error, their group leader assigns no partition
      // of the topic, and keeps that assignment.
      return topicCreationAllowed;
    }
    // Admin tools disallow topic creation. So do kafkajs, which has no flexible version, and our
    // own client, which sends no ApiVersions.
    return !Api.METADATA.isFlexible(version) || topicCreationAllowed || !isSoftwareNamed();
  }

  /**
   * The Java client and Sarama keep asking a node for as long as the connection is open. Sarama
   * fails its records after four refusals, whatever its producer's retry settings are.
   */
  public static boolean repeatsRefusedMetadata(short metadataVersion) {
    return Api.METADATA.isFlexible(metadataVersion) || metadataVersion == SARAMA_METADATA_VERSION;
  }

  /**
   * kafka-python omits a topic that has an error in Metadata, and raises none. Sarama shares
   * version 7 with it, but disallows topic creation in a listing.
   */
  public static boolean dropsTopicsWithErrors(short metadataVersion, boolean topicCreationAllowed) {
    return switch (metadataVersion) {
      case 0, 1, 8 -> true;
      case 7 -> topicCreationAllowed;
      default -> false;
    };
  }
}
