package io.flotilla.common.log;

import static java.util.Objects.requireNonNullElse;

import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A change to an existing topic.
 *
 * @param topicId if not null, the change applies only to the topic with this ID, so a repeated
 *     request cannot affect a later topic of the same name
 */
public record TopicChange(String name, @Nullable UUID topicId, Action action) {
  /** No topic has this name. A deletion with it only waits for an earlier one of its topic ID. */
  public static final String UNKNOWN_NAME = "";

  /** What to do. Each action has no effect when it is repeated. */
  public sealed interface Action {
    /** Returns the number of partitions that a topic has at least after the action. */
    default int getMinPartitionCount() {
      return switch (this) {
        case Extend extend -> extend.partitionCount();
        case Mirror mirror -> mirror.partitionCount();
        default -> 0;
      };
    }
  }

  /** Deletes the topic and its records. */
  @Tag(0x79cb71cb)
  public record Delete() implements Action {}

  /** Adds partitions until the topic has {@code partitionCount}. */
  @Tag(0x7c8fab3a)
  public record Extend(int partitionCount) implements Action {}

  /**
   * Changes the limits that are not null (see {@link Retention}), removes the settings with {@code
   * removedKeys}, and then adds {@code settings}.
   */
  @Tag(0x12cd64fc)
  public record SetRetention(
      @Nullable Long maxAgeMillis,
      @Nullable Long maxBytes,
      @Since(4) Map<String, String> settings,
      @Since(4) List<String> removedKeys)
      implements Action {
    public SetRetention(@Nullable Long maxAgeMillis, @Nullable Long maxBytes) {
      this(maxAgeMillis, maxBytes, Map.of(), List.of());
    }

    public Topic applyTo(Topic topic) {
      Map<String, String> newSettings = new TreeMap<>(topic.settings());
      removedKeys.forEach(newSettings::remove);
      newSettings.putAll(settings);
      return topic.withConfiguration(
          new Retention(
              requireNonNullElse(maxAgeMillis, topic.retention().maxAgeMillis()),
              requireNonNullElse(maxBytes, topic.retention().maxBytes())),
          newSettings);
    }
  }

  /** Shows an imported topic to clients. No partition of it ends above {@code maxEndOffset}. */
  @Tag(4400)
  @Since(4)
  public record Publish(long maxEndOffset) implements Action {}

  /**
   * Records that the owners of these imported partitions have made them writable.
   *
   * @param maxEndOffset the highest end offset of these partitions, after their gaps
   */
  @Tag(4401)
  @Since(4)
  public record EndImports(List<Integer> partitionIds, @Since(5) long maxEndOffset)
      implements Action {}

  /**
   * Makes an imported topic a visible mirror with this configuration, and with at least {@code
   * partitionCount} partitions. It has no effect after the promotion.
   */
  @Tag(6200)
  @Since(4)
  public record Mirror(int partitionCount, SetRetention configuration) implements Action {}

  /** The outcome of one change. */
  public enum Outcome {
    @Tag(0xfb83bc5d)
    APPLIED,
    /** The topic already had the requested partition count. */
    @Tag(0x382b75db)
    UNCHANGED,
    @Tag(0x6aae28ba)
    UNKNOWN_TOPIC,
    /** The partition count or the retention limit is out of range, or the topic is internal. */
    @Tag(0xbe9c7ce9)
    INVALID_VALUE,
    /** No answer in time. The change may still take effect. */
    @Tag(0x58a96c30)
    UNAVAILABLE
  }

  /** {@code message} explains an outcome other than APPLIED. */
  public record Result(Outcome outcome, String message) {
    public static final Result APPLIED = new Result(Outcome.APPLIED, "");

    public static Result createUnknownTopic(String name) {
      return new Result(
          Outcome.UNKNOWN_TOPIC,
          "Topic '%s' does not exist; 'flotilla topic list' lists the topics".formatted(name));
    }
  }
}
