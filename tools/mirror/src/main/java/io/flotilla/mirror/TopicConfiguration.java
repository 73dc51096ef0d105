package io.flotilla.mirror;

import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.log.TopicSetting;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;

/** The part of a source topic's configuration that Flotilla has too. */
record TopicConfiguration(Retention retention, Map<String, String> settings) {
  private static final String RETENTION_MS = "retention.ms";
  private static final String RETENTION_BYTES = "retention.bytes";

  /** Every append is acknowledged on a majority, so the last one needs no warning. */
  private static final Set<String> OTHER_KEYS =
      Set.of(RETENTION_MS, RETENTION_BYTES, "min.insync.replicas");

  /**
   * Takes the limits and the cleanup policy also where they are the source's defaults, because they
   * decide which records exist.
   */
  static TopicConfiguration convertConfig(Config config, Consumer<String> refusalListener) {
    Map<String, String> settings = new TreeMap<>();
    boolean deletesRecords = true;
    for (ConfigEntry entry : config.entries()) {
      String key = entry.name();
      String value = entry.value();
      if (value == null || OTHER_KEYS.contains(key) || TopicSetting.isDefault(key, value)) {
        continue;
      }
      boolean isPolicy = key.equals(TopicSetting.CLEANUP_POLICY.getKey());
      if (isPolicy && value.isBlank()) {
        deletesRecords = false;
      } else if (isPolicy || !entry.isDefault()) {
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
            ? new Retention(parseLimit(config, RETENTION_MS), parseLimit(config, RETENTION_BYTES))
            : Retention.FOREVER,
        settings);
  }

  private static long parseLimit(Config config, String key) {
    ConfigEntry entry = config.get(key);
    return entry == null
        ? Retention.UNLIMITED
        : Math.max(Retention.UNLIMITED, Long.parseLong(entry.value()));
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
