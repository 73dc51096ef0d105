package io.flotilla.cli.console;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;

/** An expected failure. The message names the cause and the remedy, and is all that is printed. */
public class CommandException extends RuntimeException {
  private final int exitCode;

  public CommandException(String message) {
    this(message, null);
  }

  public CommandException(String message, @Nullable Throwable cause) {
    this(message, cause, ExitCode.SOFTWARE);
  }

  private CommandException(String message, @Nullable Throwable cause, int exitCode) {
    super(message, cause);
    this.exitCode = exitCode;
  }

  public static CommandException createUsageError(String message) {
    return new CommandException(message, null, ExitCode.USAGE);
  }

  /** Throws a usage error unless {@code value} is from {@code minimum} to {@code maximum}. */
  public static void checkRange(String flag, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw createUsageError(
          "%s must be from %d to %d, but is %d".formatted(flag, minimum, maximum, value));
    }
  }

  public int getExitCode() {
    return exitCode;
  }
}
