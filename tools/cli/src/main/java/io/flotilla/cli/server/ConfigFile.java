package io.flotilla.cli.server;

import io.flotilla.cli.console.CommandException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

/** A properties file whose keys are flags without the leading dashes. */
final class ConfigFile {
  private static final long MAX_FILE_BYTES = 1 << 20;

  /** A properties file has neither quoting nor comments after a value, so both would be data. */
  private static final Pattern AMBIGUOUS_VALUE = Pattern.compile("^$|^[\"'“‘]|(^|\\s)[#;]|#.*\\s");

  private ConfigFile() {}

  /** Sets the options of {@code flags}, except those that {@code isOverridden} accepts. */
  static void applySettings(Path file, Object flags, Predicate<String> isOverridden)
      throws IOException {
    try {
      for (Map.Entry<String, String> setting : readSettings(file).entrySet()) {
        // A parser that is used again resets the options to their initial values.
        var parser = new CommandLine(flags);
        checkSetting(parser, setting.getKey(), setting.getValue());
        String flag = "--" + setting.getKey();
        if (!isOverridden.test(flag)) {
          parser.parseArgs(flag + "=" + setting.getValue());
        }
      }
    } catch (CharacterCodingException _) {
      throw CommandException.createUsageError(
          "--config %s is not UTF-8 text. Save it as UTF-8.".formatted(file));
    } catch (ParameterException | IllegalArgumentException e) {
      throw CommandException.createUsageError("--config %s: %s".formatted(file, e.getMessage()));
    }
  }

  private static Map<String, String> readSettings(Path file) throws IOException {
    if (Files.isDirectory(file) || !Files.isReadable(file) || Files.size(file) > MAX_FILE_BYTES) {
      throw CommandException.createUsageError(
          "--config %s: expected a readable file of at most %d bytes"
              .formatted(file, MAX_FILE_BYTES));
    }
    Map<String, String> settings = new LinkedHashMap<>();
    var parser =
        new Properties() {
          @Override
          public synchronized @Nullable Object put(Object key, Object value) {
            String name = key.toString().toLowerCase(Locale.ROOT);
            if (settings.put(name, value.toString().strip()) != null) {
              throw new IllegalArgumentException(
                  "the file sets the key '%s' twice. Remove one line.".formatted(name));
            }
            return null;
          }
        };
    // Text that is pasted from a web page can have no-break spaces.
    String text = Files.readString(file).replaceFirst("^\\uFEFF", "").replaceAll("\\p{Zs}", " ");
    parser.load(new StringReader(text));
    return settings;
  }

  private static void checkSetting(CommandLine parser, String key, String value) {
    List<String> keys =
        parser.getCommandSpec().options().stream()
            .map(option -> option.longestName().substring("--".length()))
            .toList();
    if (!keys.contains(key)) {
      String remedy =
          keys.stream()
              .filter(known -> known.replace("-", "").equals(key.replaceAll("[-_.]", "")))
              .findFirst()
              .map("Did you mean '%s'?"::formatted)
              .orElse("The keys are: " + String.join(", ", keys));
      throw new IllegalArgumentException("unknown key '%s'. %s".formatted(key, remedy));
    }
    if (AMBIGUOUS_VALUE.matcher(value).find()) {
      throw new IllegalArgumentException(
          "the key '%s' has the value '%s'. Write a value without quotes and with no comment after it, or remove the line."
              .formatted(key, value));
    }
  }
}
