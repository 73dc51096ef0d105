package io.flotilla.cli.server;

import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Table;
import io.flotilla.security.InvalidTlsFilesException;
import io.flotilla.security.NodeTls;
import io.flotilla.security.TlsFiles;
import io.flotilla.server.Server;
import io.flotilla.server.ServerOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code flotilla server}. */
@Command(
    name = "server",
    sortOptions = false,
    description = "Run one node. SIGTERM transfers its leaderships and then stops it.")
public final class ServerCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private final ServerFlags flags = new ServerFlags();

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A properties file with these flags as keys. The command line overrides it.")
  private @Nullable Path configFile;

  @Option(
      names = "--check-config",
      description = "Check the flags and the file of --config, print the main settings and exit.")
  private boolean checkOnly;

  @Override
  public Integer call() throws IOException, InterruptedException {
    System.setProperty("flotilla.log.default", "INFO"); // Read by logback.xml.
    if (configFile != null) {
      flags.applyConfigFile(configFile, spec.commandLine().getParseResult()::hasMatchedOption);
    }
    try {
      return runServer(flags.createOptions());
    } catch (InvalidTlsFilesException e) {
      throw CommandException.createUsageError(String.valueOf(e.getMessage()));
    }
  }

  private int runServer(ServerOptions options) throws IOException, InterruptedException {
    if (checkOnly) {
      TlsFiles tlsFiles = options.tlsFiles();
      if (tlsFiles != null) {
        NodeTls.start(tlsFiles, options.advertisedHost()).close();
      }
      System.out.println("The settings are valid.\n" + formatSettings(options));
      return ExitCode.OK;
    }
    var compilerThreads = new CompilerThreads(Path.of("/proc/self/task"));
    compilerThreads.lowerC2Priority();
    ClassPreloader.preloadClasses(compilerThreads);
    Server server = Server.start(options);
    Runtime.getRuntime().addShutdownHook(Thread.ofPlatform().unstarted(() -> stopServer(server)));
    Thread.currentThread().join(); // Until a signal or a fatal error ends the process.
    return ExitCode.OK;
  }

  private static Table formatSettings(ServerOptions options) {
    TlsFiles tlsFiles = options.tlsFiles();
    return new Table()
        .addRow("node-id", options.nodeId())
        .addRow("data-directory", options.dataDirectory())
        .addRow("state-directory", options.stateDirectory())
        .addRow("listen-host", options.listenHost())
        .addRow("advertised-host", options.advertisedHost())
        .addRow("kafka-port", options.kafkaPort())
        .addRow("peer-port", options.peerPort())
        .addRow("admin-port", options.adminPort())
        .addRow("join", options.joinAddresses())
        .addRow("host", options.host())
        .addRow("zone", options.zone())
        .addRow("tls-cert", tlsFiles == null ? null : tlsFiles.certificateFile())
        .addRow("insecure", options.insecure());
  }

  /** Halts, because the exit status after SIGTERM would otherwise be 143. */
  private static void stopServer(Server server) {
    server.close();
    Runtime.getRuntime().halt(ExitCode.OK);
  }
}
