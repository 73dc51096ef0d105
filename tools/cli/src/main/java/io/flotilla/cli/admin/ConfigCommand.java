package io.flotilla.cli.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.Table;
import io.flotilla.common.runtime.ClusterSetting;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** {@code flotilla config}. */
@Command(name = "config", description = "Show and change cluster settings, without a restart.")
public final class ConfigCommand {
  @Command(name = "get", description = "Show one setting, or all.")
  void getSettings(
      @Parameters(paramLabel = "KEY", arity = "0..1") @Nullable String key,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws InterruptedException {
    printSettings(
        key == null ? null : parseKey(key), new AdminRequest.ListSettings(), admin, output);
  }

  @Command(name = "set", description = "Change a setting on all nodes.")
  void setSetting(
      @Parameters(paramLabel = "KEY") String key,
      @Parameters(
              paramLabel = "VALUE",
              description =
                  "A duration such as 30m, bytes per second such as 50M, unlimited, true, false, or default.")
          String value,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws InterruptedException {
    ClusterSetting setting = parseKey(key);
    printSettings(
        setting, new AdminRequest.SetSetting(setting, parseValue(setting, value)), admin, output);
  }

  private static ClusterSetting parseKey(String key) {
    List<ClusterSetting> settings = List.of(ClusterSetting.values());
    return settings.stream()
        .filter(setting -> setting.getKey().equalsIgnoreCase(key.replace('-', '_')))
        .findFirst()
        .orElseThrow(
            () ->
                CommandException.createUsageError(
                    "KEY must be one of %s, but is '%s'"
                        .formatted(settings.stream().map(ClusterSetting::getKey).toList(), key)));
  }

  private static @Nullable Long parseValue(ClusterSetting setting, String value) {
    try {
      return value.equalsIgnoreCase("default") ? null : parseInUnit(setting.getUnit(), value);
    } catch (TypeConversionException e) {
      throw CommandException.createUsageError(
          "invalid value of %s: %s".formatted(setting.getKey(), e.getMessage()));
    }
  }

  private static long parseInUnit(ClusterSetting.Unit unit, String value) {
    return switch (unit) {
      case MILLISECONDS -> RetentionOptions.AGE.parseLimit(value);
      case BYTES_PER_SECOND -> RetentionOptions.SIZE.parseLimit(value);
      case BOOLEAN ->
          switch (value.toLowerCase(Locale.ROOT)) {
            case "true" -> 1;
            case "false" -> 0;
            default ->
                throw new TypeConversionException(
                    "'%s' is neither true nor false".formatted(value));
          };
    };
  }

  private static String formatInUnit(ClusterSetting.Unit unit, long value) {
    return switch (unit) {
      case MILLISECONDS -> RetentionOptions.AGE.formatLimit(value);
      case BYTES_PER_SECOND -> RetentionOptions.SIZE.formatLimit(value);
      case BOOLEAN -> String.valueOf(value == 1);
    };
  }

  private static void printSettings(
      @Nullable ClusterSetting key, AdminRequest request, AdminOptions admin, OutputOptions output)
      throws InterruptedException {
    List<AdminResponse.Setting> settings =
        admin
            .createConnection()
            .execute(request, AdminResponse.SettingList.class)
            .settings()
            .stream()
            .filter(setting -> key == null || setting.key() == key)
            .toList();
    var table = new Table().addRow("KEY", "VALUE", "DEFAULT", "DESCRIPTION");
    for (AdminResponse.Setting setting : settings) {
      table.addRow(
          setting.key(),
          formatInUnit(setting.unit(), setting.value()),
          formatInUnit(setting.unit(), setting.defaultValue()),
          setting.description());
    }
    output.printResult(
        key == null ? new AdminResponse.SettingList(settings) : settings.getFirst(), table);
  }
}
