package io.flotilla.common.log;

import io.flotilla.common.quota.Quota;
import io.flotilla.common.security.PolicyResult;
import io.flotilla.common.security.UserEdit;
import io.flotilla.schema.Tag;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The administration of topics, quotas and users for the client protocol. Called, and calling back,
 * on the node thread.
 */
public interface TopicService {
  /** The outcome for one topic. */
  enum Outcome {
    @Tag(0x681a0ac8)
    CREATED,
    @Tag(0x6305fa43)
    ALREADY_EXISTS,
    @Tag(0xab4bbbf3)
    INVALID_NAME,
    @Tag(0x805864d2)
    INVALID_PARTITION_COUNT,
    /** The catalog did not answer in time; the topic may or may not exist. */
    @Tag(0x58a96c30)
    UNAVAILABLE
  }

  /** A topic to create. With an {@code importId}, it is an unpublished {@link TopicImport}. */
  record NewTopic(
      String name,
      int partitionCount,
      Retention retention,
      @Nullable UUID importId,
      Map<String, String> settings) {
    public NewTopic(String name, int partitionCount, Retention retention, @Nullable UUID importId) {
      this(name, partitionCount, retention, importId, Map.of());
    }

    public NewTopic(String name, int partitionCount, Retention retention) {
      this(name, partitionCount, retention, null);
    }

    public NewTopic(String name, int partitionCount) {
      this(name, partitionCount, Retention.FOREVER);
    }
  }

  /** The result for one {@link NewTopic}; {@code message} explains a failure. */
  record CreationResult(String name, Outcome outcome, String message, @Nullable Topic topic) {}

  /**
   * Returns a service for one request, whose changes stop when {@code sender} gives it up. A
   * service that completes every change at once returns itself.
   */
  default TopicService bindSender(RequestSender sender) {
    return this;
  }

  /** Returns whether the cluster's format version has {@link TopicImport}s. */
  default boolean supportsImports() {
    return false;
  }

  /** Completes, in request order, when the partitions of the created topics take appends. */
  void createTopics(
      List<NewTopic> topics, boolean validateOnly, Consumer<List<CreationResult>> callback);

  /**
   * Completes, in request order, when the local view shows the changes, added partitions take
   * appends, and deleted ones no longer do.
   */
  void changeTopics(
      List<TopicChange> changes, boolean validateOnly, Consumer<List<TopicChange.Result>> callback);

  /**
   * Brings the topics and groups of the local {@link ClusterView} up to date with the catalog. Only
   * after {@code callback} gets true does the absence of a topic prove that it does not exist.
   */
  void refreshTopics(Consumer<Boolean> callback);

  /**
   * Finds the topics that have the given names now, which the local view alone cannot tell. An
   * existing topic needs either the catalog or the owner of one of its partitions.
   *
   * @param maxIndexesByName the highest partition index that the caller needs of each topic
   */
  void resolveNames(Map<String, Integer> maxIndexesByName, Consumer<ResolvedTopics> callback);

  /** Completes when every reachable node has {@code changes}. */
  default void setQuotas(List<Quota> changes, Consumer<PolicyResult> callback) {
    callback.accept(new PolicyResult(PolicyResult.Outcome.REFUSED, "This server stores no quotas"));
  }

  /** Applies all of {@code edits} or none, and completes when every reachable node has them. */
  default void editUsers(List<UserEdit> edits, Consumer<PolicyResult> callback) {
    callback.accept(new PolicyResult(PolicyResult.Outcome.REFUSED, "This server stores no users"));
  }
}
