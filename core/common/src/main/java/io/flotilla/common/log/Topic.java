package io.flotilla.common.log;

import io.flotilla.schema.Since;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A topic.
 *
 * @param partitionIds the cluster-wide partition ID of each partition index
 * @param importState null if all partitions take appends, unless the topic was mirrored
 * @param settings the given values, by the key of their {@link TopicSetting}
 */
public record Topic(
    String name,
    UUID topicId,
    int[] partitionIds,
    Retention retention,
    @Since(4) @Nullable TopicImport importState,
    @Since(4) Map<String, String> settings) {
  public Topic(
      String name,
      UUID topicId,
      int[] partitionIds,
      Retention retention,
      @Nullable TopicImport importState) {
    this(name, topicId, partitionIds, retention, importState, Map.of());
  }

  public Topic(String name, UUID topicId, int[] partitionIds, Retention retention) {
    this(name, topicId, partitionIds, retention, null);
  }

  /** Creates a topic with unlimited retention. */
  public Topic(String name, UUID topicId, int[] partitionIds) {
    this(name, topicId, partitionIds, Retention.FOREVER);
  }

  /** Returns whether clients see the topic. */
  public boolean isPublished() {
    return importState == null || importState.published();
  }

  /**
   * Returns this topic with limits and a cleanup policy that remove no record which {@code other}
   * keeps.
   */
  public Topic keepRecordsOf(Topic other) {
    Map<String, String> newSettings = new TreeMap<>(settings);
    if (isCompacted() && !other.isCompacted()) {
      newSettings.remove(TopicSetting.CLEANUP_POLICY.getKey());
    }
    return withConfiguration(
        getEffectiveRetention().selectLongerLimits(other.getEffectiveRetention()), newSettings);
  }

  /** Returns whether a mirror has created the topic, and its promotion is not complete. */
  public boolean isMirrored() {
    return importState != null && importState.mirrored() && !importState.isPromoted();
  }

  public boolean isPromoted() {
    return importState != null && importState.isPromoted();
  }

  public Topic withImportState(@Nullable TopicImport newImportState) {
    return new Topic(name, topicId, partitionIds, retention, newImportState, settings);
  }

  public Topic withPartitionIds(int[] newPartitionIds) {
    return new Topic(name, topicId, newPartitionIds, retention, importState, settings);
  }

  public Topic withConfiguration(Retention newRetention, Map<String, String> newSettings) {
    return new Topic(name, topicId, partitionIds, newRetention, importState, newSettings);
  }

  public String getSetting(TopicSetting setting) {
    return settings.getOrDefault(setting.getKey(), setting.getDefaultValue());
  }

  public long getLongSetting(TopicSetting setting) {
    return Long.parseLong(getSetting(setting));
  }

  /** Returns whether only the latest record of each key has to be kept. */
  public boolean isCompacted() {
    return hasCleanupPolicy("compact");
  }

  /** Returns whether the retention limits and deletions by offset apply. */
  public boolean allowsDeletion() {
    return hasCleanupPolicy("delete");
  }

  /** Returns the limits that apply under the cleanup policy. */
  public Retention getEffectiveRetention() {
    return allowsDeletion() ? retention : Retention.FOREVER;
  }

  /** Returns the age below which no record is cleaned. The default yields to a lower maximum. */
  public long getMinCompactionLagMillis() {
    long lagMillis = getLongSetting(TopicSetting.MIN_COMPACTION_LAG_MS);
    return settings.containsKey(TopicSetting.MIN_COMPACTION_LAG_MS.getKey())
        ? lagMillis
        : Math.min(lagMillis, getLongSetting(TopicSetting.MAX_COMPACTION_LAG_MS));
  }

  private boolean hasCleanupPolicy(String policy) {
    return getSetting(TopicSetting.CLEANUP_POLICY).toLowerCase(Locale.ROOT).contains(policy);
  }
}
