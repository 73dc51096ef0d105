package io.flotilla.kafka.admin;

import static java.util.Objects.requireNonNullElse;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.log.TopicSetting;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts the topic settings of one Kafka request into a change. */
final class TopicConfigs {
  static final String MIN_IN_SYNC_REPLICAS = "min.insync.replicas";
  static final String RETENTION_MS = "retention.ms";
  static final String RETENTION_BYTES = "retention.bytes";

  private static final Pattern LIMIT = Pattern.compile("-1|\\d{1,18}|" + Long.MAX_VALUE);

  private final ClusterView view;
  private final Set<String> givenNames = new HashSet<>();
  private final Map<String, Long> limits = new HashMap<>();
  private final Map<String, String> settings = new TreeMap<>();
  private final Set<String> removedKeys = new TreeSet<>();
  private @Nullable String refusalReason;

  TopicConfigs(ClusterView view) {
    this.view = view;
  }

  /** Returns how many replicas have stored an append when it is acknowledged. */
  static int getMinInSyncReplicas(int replicationFactor) {
    return replicationFactor / 2 + 1;
  }

  /**
   * Makes the change restore the default of every setting that is not given, except the protection
   * against deletion, which tools for Kafka never give.
   */
  void resetOtherValues() {
    removeValue(RETENTION_MS);
    removeValue(RETENTION_BYTES);
    Stream.of(TopicSetting.values())
        .filter(setting -> setting != TopicSetting.DELETION_PROTECTION)
        .map(TopicSetting::getKey)
        .forEach(this::removeValue);
  }

  void resetValue(String name) {
    recordName(name);
    removeValue(name);
  }

  void setValue(String name, @Nullable String text) {
    recordName(name);
    if (text == null) {
      refuseChange("The topic setting %s has no value".formatted(name));
      return;
    }
    String value = capBatchLimit(name, text.strip());
    if (isLimit(name)) {
      setLimit(name, value);
    } else if (name.equals(MIN_IN_SYNC_REPLICAS)) {
      checkMinInSyncReplicas(value);
    } else if (canStoreSettings() || !TopicSetting.isDefault(name, value)) {
      settings.put(name, value);
    }
  }

  /** The first reason stays. */
  void refuseChange(String reason) {
    refusalReason = requireNonNullElse(refusalReason, reason);
  }

  /** Returns why a topic cannot have the settings, or null if it can. */
  @Nullable String findRefusalReason() {
    return refusalReason != null
        ? refusalReason
        : TopicSetting.findError(settings, view.getFormatVersion());
  }

  TopicChange.SetRetention createChange() {
    return new TopicChange.SetRetention(
        limits.get(RETENTION_MS), limits.get(RETENTION_BYTES), settings, List.copyOf(removedKeys));
  }

  TopicService.NewTopic createNewTopic(String name, int partitionCount) {
    var retention =
        new Retention(
            limits.getOrDefault(RETENTION_MS, Retention.UNLIMITED),
            limits.getOrDefault(RETENTION_BYTES, Retention.UNLIMITED));
    return new TopicService.NewTopic(
        name, partitionCount, retention, /* importId= */ null, settings);
  }

  /** A refusal would stop MirrorMaker 2's copy of all topics, even if no batch is that large. */
  private static String capBatchLimit(String name, String value) {
    return name.equals(TopicSetting.MAX_MESSAGE_BYTES.getKey()) && LIMIT.matcher(value).matches()
        ? String.valueOf(Math.min(Long.parseLong(value), RecordBatches.MAX_BATCH_BYTES))
        : value;
  }

  private void recordName(String name) {
    if (!givenNames.add(name)) {
      refuseChange("The topic setting %s is given twice".formatted(name));
    }
  }

  private void removeValue(String name) {
    if (isLimit(name)) {
      limits.putIfAbsent(name, Retention.UNLIMITED);
    } else if (canStoreSettings() && TopicSetting.isKnownKey(name)) {
      removedKeys.add(name);
    }
  }

  private void setLimit(String name, String value) {
    if (LIMIT.matcher(value).matches()) {
      limits.put(name, Long.parseLong(value));
    } else {
      refuseChange(
          "The topic setting %s=%s is invalid; expected -1 or an integer of at least 0"
              .formatted(name, value));
    }
  }

  private void checkMinInSyncReplicas(String value) {
    int maxCount = getMinInSyncReplicas(view.getReplicationFactor());
    long count = LIMIT.matcher(value).matches() ? Long.parseLong(value) : 0;
    if (count < 1 || count > maxCount) {
      refuseChange(
          "The topic setting %s=%s is not supported; expected 1 to %d, because this cluster has replicationFactor=%d and acknowledges an append on a majority"
              .formatted(MIN_IN_SYNC_REPLICAS, value, maxCount, view.getReplicationFactor()));
    }
  }

  private boolean canStoreSettings() {
    return view.getFormatVersion() >= TopicSetting.MIN_FORMAT_VERSION;
  }

  private static boolean isLimit(String name) {
    return name.equals(RETENTION_MS) || name.equals(RETENTION_BYTES);
  }
}
