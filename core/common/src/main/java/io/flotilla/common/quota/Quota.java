package io.flotilla.common.quota;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A limit that each node applies separately. In a change, the value {@link #NONE} deletes it. */
public record Quota(QuotaEntity entity, QuotaKey key, double value) {
  public static final double NONE = 0;

  /** Every node gets all quotas with each topology. */
  public static final int MAX_COUNT = 10_000;

  private static final double MIN_VALUE = 0.001;
  private static final double MAX_VALUE = 1e19;

  /**
   * Returns {@code quotas} with {@code changes}, of which the last one for an entity and key wins.
   */
  public static List<Quota> applyChanges(List<Quota> quotas, List<Quota> changes) {
    Map<Map.Entry<QuotaEntity, QuotaKey>, Quota> merged = new LinkedHashMap<>();
    for (List<Quota> list : List.of(quotas, changes)) {
      list.forEach(quota -> merged.put(Map.entry(quota.entity, quota.key), quota));
    }
    return merged.values().stream().filter(quota -> quota.value != NONE).toList();
  }

  /** Returns why {@code value} is no limit, or null. */
  public static @Nullable String findValueError(QuotaKey key, double value) {
    return value >= MIN_VALUE && value <= MAX_VALUE
        ? null
        : "%s must be from %s to %s, but is %s"
            .formatted(key.getKey(), MIN_VALUE, MAX_VALUE, value);
  }

  /** Returns why this is no valid change, or null. */
  public @Nullable String findError() {
    String error = entity.findError();
    return error != null || value == NONE ? error : findValueError(key, value);
  }
}
