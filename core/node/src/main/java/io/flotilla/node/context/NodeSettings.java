package io.flotilla.node.context;

import io.flotilla.common.runtime.ClusterSetting;
import java.util.Map;

/** The cluster settings that the controller has last sent to this node. */
public final class NodeSettings {
  private Map<ClusterSetting, Long> values = Map.of();

  public long getValue(ClusterSetting setting) {
    return values.getOrDefault(setting, setting.getDefaultValue());
  }

  /** {@code newValues} has the settings that differ from their defaults. */
  public void setValues(Map<ClusterSetting, Long> newValues) {
    values = newValues;
  }
}
