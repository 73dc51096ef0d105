package io.flotilla.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flotilla.cli.console.CommandException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import picocli.CommandLine.Option;

/** The question that a command asks on a terminal before it removes capacity or data. */
final class ConfirmationOptions {
  @Option(
      names = {"-y", "--yes"},
      description = "Do not ask for confirmation.")
  private boolean confirmed;

  boolean isRequired() {
    return !confirmed && Boolean.getBoolean("flotilla.stdin.terminal");
  }

  /** Asks on a terminal. Without one, refuses unless --yes is given. */
  void requireExplicitConfirmation(String consequence) throws IOException {
    if (isRequired()) {
      requestConfirmation(consequence);
    } else if (!confirmed) {
      throw CommandException.createUsageError(consequence + " Pass --yes to confirm.");
    }
  }

  static void requestConfirmation(String consequence) throws IOException {
    System.err.print(consequence + " Continue? [y/N] ");
    String answer = new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
    if (answer == null || !answer.strip().matches("(?i)y|yes")) {
      throw new CommandException("not confirmed; nothing was submitted. --yes skips the question.");
    }
  }
}
