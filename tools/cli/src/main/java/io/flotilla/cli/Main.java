package io.flotilla.cli;

import io.flotilla.bench.BenchCommand;
import io.flotilla.bench.DurationConverter;
import io.flotilla.bench.VerifyCommand;
import io.flotilla.cli.admin.AclCommand;
import io.flotilla.cli.admin.BackupCommand;
import io.flotilla.cli.admin.ClientCommand;
import io.flotilla.cli.admin.ConfigCommand;
import io.flotilla.cli.admin.ConsumerCommand;
import io.flotilla.cli.admin.GroupCommand;
import io.flotilla.cli.admin.InitCommand;
import io.flotilla.cli.admin.MirrorCommand;
import io.flotilla.cli.admin.MoveCommand;
import io.flotilla.cli.admin.NodeCommand;
import io.flotilla.cli.admin.OperationCommand;
import io.flotilla.cli.admin.PartitionCommand;
import io.flotilla.cli.admin.QuotaCommand;
import io.flotilla.cli.admin.RebalanceCommand;
import io.flotilla.cli.admin.ResizeCommand;
import io.flotilla.cli.admin.RestoreCommand;
import io.flotilla.cli.admin.StatusCommand;
import io.flotilla.cli.admin.TopicCommand;
import io.flotilla.cli.admin.UpgradeCommand;
import io.flotilla.cli.admin.UserCommand;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.data.AppendCommand;
import io.flotilla.cli.data.ReadCommand;
import io.flotilla.cli.demo.DemoCommand;
import io.flotilla.cli.local.LocalCommand;
import io.flotilla.cli.server.NoOpServerCommand;
import io.flotilla.cli.server.ServerCommand;
import io.flotilla.cli.tls.TlsCommand;
import io.flotilla.client.ClientException;
import io.flotilla.schema.Release;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point. Exit status 0 is success, 1 a failure and 2 a usage error. */
@Command(
    name = "flotilla",
    description = "A replicated log store that grows, shrinks and rebalances under load.",
    synopsisSubcommandLabel = "COMMAND",
    footer = "%nRun 'flotilla demo' to see it work, and 'flotilla COMMAND --help' for the flags.")
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          LocalCommand.class,
          ServerCommand.class,
          NoOpServerCommand.class,
          InitCommand.class,
          StatusCommand.class,
          TopicCommand.class,
          AppendCommand.class,
          ReadCommand.class,
          ResizeCommand.class,
          RebalanceCommand.class,
          MoveCommand.class,
          NodeCommand.class,
          OperationCommand.class,
          PartitionCommand.class,
          ClientCommand.class,
          ConsumerCommand.class,
          QuotaCommand.class,
          GroupCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          MirrorCommand.class,
          ConfigCommand.class,
          UpgradeCommand.class,
          UserCommand.class,
          AclCommand.class,
          TlsCommand.class,
          BenchCommand.class,
          CompletionCommand.class,
          VerifyCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean versionRequested;

  private Main() {}

  public static void main(String[] arguments) {
    System.exit(executeCommand(arguments));
  }

  static int executeCommand(String... arguments) {
    var commandLine = new CommandLine(new Main());
    selectCommands(arguments).forEach(commandLine::addSubcommand);
    commandLine.getCommandSpec().version("flotilla " + Release.CURRENT.name());
    return commandLine
        .registerConverter(Duration.class, new DurationConverter())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setOverwrittenOptionsAllowed(true)
        .setParameterExceptionHandler((exception, _) -> reportUsageError(exception))
        .setExecutionExceptionHandler((exception, _, _) -> reportFailure(exception))
        .execute(arguments);
  }

  /**
   * Returns only the named command, if there is one: inspecting the others delays start-up. The
   * completion script describes them all.
   */
  private static List<Class<?>> selectCommands(String[] arguments) {
    for (Class<?> command : COMMANDS) {
      if (arguments.length > 0
          && command != CompletionCommand.class
          && command.getAnnotation(Command.class).name().equals(arguments[0])) {
        return List.of(command);
      }
    }
    return COMMANDS;
  }

  private static int reportUsageError(ParameterException exception) {
    CommandLine command = exception.getCommandLine();
    PrintWriter output = command.getErr();
    output.println("error: " + exception.getMessage());
    boolean suggested = UnmatchedArgumentException.printSuggestions(exception, output);
    if (suggested || command.getSubcommands().isEmpty()) {
      output.printf("Run '%s --help' for usage.%n", command.getCommandSpec().qualifiedName());
    } else {
      command.usage(output);
    }
    return ExitCode.USAGE;
  }

  private static int reportFailure(Exception exception) {
    System.err.println("error: " + describeFailure(exception));
    if (System.getenv("FLOTILLA_LOG_LEVEL") != null) {
      exception.printStackTrace(System.err);
    }
    return exception instanceof CommandException expected
        ? expected.getExitCode()
        : ExitCode.SOFTWARE;
  }

  private static String describeFailure(Exception exception) {
    return switch (exception) {
      case UncheckedIOException wrapper when wrapper.getCause() != null ->
          describeFailure(wrapper.getCause());
      // The message of a file system exception is often only a path.
      case FileSystemException _ ->
          "%s (%s)".formatted(exception.getMessage(), exception.getClass().getSimpleName());
      case CommandException _, ClientException _, IOException _ ->
          String.valueOf(exception.getMessage());
      default -> exception + ". Set FLOTILLA_LOG_LEVEL=debug for the stack trace.";
    };
  }
}
