package io.flotilla.cli.admin;

import io.flotilla.cli.console.CommandException;
import io.flotilla.common.log.TopicSetting;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The settings of a topic besides its retention limits. */
public final class TopicSettingOptions {
  @Option(
      names = "--cleanup-policy",
      paramLabel = "POLICY",
      description = "delete (the default), compact, or compact,delete.")
  @Nullable String cleanupPolicy;

  @Option(
      names = "--setting",
      paramLabel = "KEY=VALUE",
      description = "A topic setting of Kafka, such as max.message.bytes=65536. Repeatable.")
  Map<String, String> values = new TreeMap<>();

  Map<String, String> collectSettings() {
    Map<String, String> settings = new TreeMap<>(values);
    if (cleanupPolicy != null
        && settings.put(TopicSetting.CLEANUP_POLICY.getKey(), cleanupPolicy) != null) {
      throw CommandException.createUsageError(
          "give either --cleanup-policy or --setting cleanup.policy");
    }
    String error = TopicSetting.findError(settings);
    if (error != null) {
      throw CommandException.createUsageError(error);
    }
    return settings;
  }
}
