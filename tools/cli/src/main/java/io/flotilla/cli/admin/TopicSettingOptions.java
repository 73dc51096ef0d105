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

  @Option(names = "--protect", description = "Refuse every deletion of the topic.")
  boolean protect;

  @Option(names = "--unprotect", description = "Allow the deletion of the topic again.")
  boolean unprotect;

  Map<String, String> collectSettings() {
    if (protect && unprotect) {
      throw CommandException.createUsageError("give either --protect or --unprotect");
    }
    Map<String, String> settings = new TreeMap<>(values);
    if (cleanupPolicy != null) {
      addSetting(settings, "--cleanup-policy", TopicSetting.CLEANUP_POLICY, cleanupPolicy);
    }
    if (protect || unprotect) {
      addSetting(
          settings,
          protect ? "--protect" : "--unprotect",
          TopicSetting.DELETION_PROTECTION,
          String.valueOf(protect));
    }
    String error = TopicSetting.findError(settings);
    if (error != null) {
      throw CommandException.createUsageError(error);
    }
    return settings;
  }

  private static void addSetting(
      Map<String, String> settings, String flag, TopicSetting setting, String value) {
    if (settings.put(setting.getKey(), value) != null) {
      throw CommandException.createUsageError(
          "give either %s or --setting %s".formatted(flag, setting.getKey()));
    }
  }
}
