package io.flotilla.mirror;

import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.log.TopicSetting;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.jspecify.annotations.Nullable;

/**
 * The part of a source topic's configuration that Flotilla has too.
 *
 * @param overrides the values that are set for the topic itself, not for the broker
 */
record TopicConfiguration(
    Retention retention, Map<String, String> settings, Map<String, String> overrides) {
  private static final String RETENTION_MS = "retention.ms";
  private static final String RETENTION_BYTES = "retention.bytes";

  /** Every append is acknowledged on a majority, so the last one needs no warning. */
  private static final Set<String> OTHER_KEYS =
      Set.of(RETENTION_MS, RETENTION_BYTES, "min.insync.replicas");

  /**
   * Takes the limits and the cleanup policy also where they are the source's defaults, because they
   * decide which records exist.
   */
  static TopicConfiguration convertConfig(
      List<DescribeConfigsResourceResult> entries, Consumer<String> refusalListener) {
    Map<String, String> values = new HashMap<>();
    Map<String, String> overrides = new HashMap<>();
    Map<String, String> settings = new TreeMap<>();
    boolean deletesRecords = true;
    for (DescribeConfigsResourceResult entry : entries) {
      String key = entry.name();
      String value = entry.value();
      if (value == null) {
        continue;
      }
      values.put(key, value);
      if (entry.configSource() == ConfigSource.TOPIC_CONFIG.id()) {
        overrides.put(key, value);
      }
      if (OTHER_KEYS.contains(key) || TopicSetting.isDefault(key, value)) {
        continue;
      }
      boolean isPolicy = key.equals(TopicSetting.CLEANUP_POLICY.getKey());
      if (isPolicy && value.isBlank()) {
        deletesRecords = false;
      } else if (isPolicy || entry.configSource() != ConfigSource.DEFAULT_CONFIG.id()) {
        String error = TopicSetting.findError(Map.of(key, value));
        if (error == null) {
          settings.put(key, value);
        } else {
          refusalListener.accept(error);
        }
      }
    }
    return new TopicConfiguration(
        deletesRecords
            ? new Retention(parseLimit(values, RETENTION_MS), parseLimit(values, RETENTION_BYTES))
            : Retention.FOREVER,
        settings,
        overrides);
  }

  /**
   * Returns null if the nodes disagree on the topic's own values, so that one is outdated. Brokers
   * can have different defaults, of which it takes those that delete the least.
   */
  static @Nullable TopicConfiguration findAgreement(List<TopicConfiguration> answers) {
    // Releases differ in which of equal values they report as the topic's own.
    if (answers.stream()
                .map(answer -> List.of(answer.retention, answer.settings))
                .distinct()
                .count()
            > 1
        && answers.stream().map(TopicConfiguration::overrides).distinct().count() > 1) {
      return null;
    }
    TopicConfiguration first =
        Collections.min(
            answers,
            Comparator.comparing(TopicConfiguration::hasCleanupPolicy)
                .thenComparing(answer -> answer.settings.toString()));
    return new TopicConfiguration(
        new Retention(
            selectHighestLimit(answers, Retention::maxAgeMillis),
            selectHighestLimit(answers, Retention::maxBytes)),
        first.settings,
        first.overrides);
  }

  private boolean hasCleanupPolicy() {
    return settings.containsKey(TopicSetting.CLEANUP_POLICY.getKey());
  }

  private static long selectHighestLimit(
      List<TopicConfiguration> answers, ToLongFunction<Retention> getLimit) {
    // As an unsigned number, Retention.UNLIMITED is the highest.
    return answers.stream()
        .map(answer -> getLimit.applyAsLong(answer.retention))
        .max(Long::compareUnsigned)
        .orElseThrow();
  }

  private static long parseLimit(Map<String, String> values, String key) {
    String value = values.get(key);
    return value == null
        ? Retention.UNLIMITED
        : Math.max(Retention.UNLIMITED, Long.parseLong(value));
  }

  /** Returns the change that gives {@code topic} this configuration. Its protection stays. */
  TopicChange.SetRetention createChange(Topic topic) {
    Set<String> removedKeys = new TreeSet<>(topic.settings().keySet());
    removedKeys.removeAll(settings.keySet());
    removedKeys.remove(TopicSetting.DELETION_PROTECTION.getKey());
    return new TopicChange.SetRetention(
        retention.maxAgeMillis(), retention.maxBytes(), settings, List.copyOf(removedKeys));
  }

  boolean isAppliedTo(Topic topic) {
    return topic.retention().equals(retention)
        && createChange(topic).applyTo(topic).settings().equals(topic.settings());
  }
}
