package io.flotilla.cli.demo;

import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Progress;
import io.flotilla.cli.local.LocalCluster;
import io.flotilla.cli.local.LocalFiles;
import io.flotilla.cli.local.LocalNode;
import io.flotilla.cli.local.LocalSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.ExitCode;

/** A local cluster that ends with the demo, also if a signal ends the demo. */
final class DemoCluster implements AutoCloseable {
  final LocalCluster cluster;
  final Path directory;
  private final boolean temporary;
  private final Progress progress;
  private final Thread shutdownHook = Thread.ofPlatform().unstarted(() -> cleanUp(false));
  private boolean succeeded;

  /** Starts no node. */
  DemoCluster(DemoOptions options, Progress progress) throws IOException {
    LocalSettings settings = options.createClusterSettings();
    Path chosenDirectory = options.directory;
    if (chosenDirectory != null && LocalCluster.readSettings(chosenDirectory).isPresent()) {
      throw new CommandException(
          "--directory %s already holds a cluster; the demo needs a new one"
              .formatted(chosenDirectory));
    }
    this.progress = progress;
    temporary = chosenDirectory == null;
    directory =
        chosenDirectory == null ? Files.createTempDirectory("flotilla-demo-") : chosenDirectory;
    cluster = LocalCluster.createAttached(directory, settings, options.getNodeJavaOptions());
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  Path getHistoryFile() {
    return directory.resolve("history.bin");
  }

  /** Without this call, {@link #close} keeps the logs for diagnosis. */
  void markSucceeded() {
    succeeded = true;
  }

  @Override
  public void close() {
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // The hook is killing the nodes. This blocks, so that their death is not reported as an
      // error.
      Runtime.getRuntime().exit(ExitCode.SOFTWARE);
    }
    cleanUp(!succeeded);
  }

  private void cleanUp(boolean keepLogs) {
    try {
      progress.close();
      cluster.terminateCluster();
      if (temporary && keepLogs) {
        for (LocalNode node : cluster.getNodes()) {
          LocalFiles.deleteRecursively(node.getDirectory());
        }
        Files.deleteIfExists(getHistoryFile());
        progress.printMessage("The logs of the nodes remain in " + directory);
      } else if (temporary) {
        LocalFiles.deleteRecursively(directory);
      }
    } catch (IOException | InterruptedException | CommandException e) {
      progress.printMessage("error: cannot clean up %s: %s".formatted(directory, e.getMessage()));
    }
  }
}
