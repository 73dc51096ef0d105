package io.flotilla.cli.server;

import io.flotilla.cli.console.CommandException;
import io.flotilla.security.TlsFiles;
import io.flotilla.server.ServerOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The settings of a node, from the command line and from a configuration file. */
final class ServerFlags {
  @Option(names = "--node-id", paramLabel = "ID", description = "Unique in the cluster. Required.")
  private @Nullable Integer nodeId;

  @Option(names = "--data-directory", paramLabel = "DIR", description = "Holds the logs. Required.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--state-directory",
      paramLabel = "DIR",
      description = "Detects a rolled-back data disk (default: the data directory + \".state\").")
  private @Nullable Path stateDirectory;

  @Option(names = "--listen-host", paramLabel = "HOST", description = "Default: ${DEFAULT-VALUE}.")
  private String listenHost = ServerOptions.DEFAULT_LISTEN_HOST;

  @Option(
      names = "--advertised-host",
      paramLabel = "HOST",
      description = "Where clients and nodes reach this node (default: the listen host).")
  private @Nullable String advertisedHost;

  @Option(names = "--kafka-port", paramLabel = "PORT", description = "Default: ${DEFAULT-VALUE}.")
  private int kafkaPort = ServerOptions.DEFAULT_KAFKA_PORT;

  @Option(names = "--peer-port", paramLabel = "PORT", description = "Default: ${DEFAULT-VALUE}.")
  private int peerPort = ServerOptions.DEFAULT_PEER_PORT;

  @Option(names = "--admin-port", paramLabel = "PORT", description = "Default: ${DEFAULT-VALUE}.")
  private int adminPort = ServerOptions.DEFAULT_ADMIN_PORT;

  @Option(
      names = "--join",
      paramLabel = "HOST:PORT[,...]",
      description = "Peer ports of a few nodes. Needed until this node has joined once.")
  private String joinAddresses = "";

  @Option(
      names = "--host",
      paramLabel = "NAME",
      description = "No group has two members on one host (default: the advertised host).")
  private @Nullable String host;

  @Option(names = "--zone", paramLabel = "NAME", description = "Members are spread over zones.")
  private String zone = "";

  @Option(
      names = "--tls-ca",
      paramLabel = "FILE",
      description = "The authorities of nodes and clients. Turns on TLS, authentication and ACLs.")
  private @Nullable Path caFile;

  @Option(
      names = "--tls-cert",
      paramLabel = "FILE",
      description = "This node's certificate. The three files are reloaded when they change.")
  private @Nullable Path certificateFile;

  @Option(names = "--tls-key", paramLabel = "FILE", description = "The key of --tls-cert.")
  private @Nullable Path keyFile;

  @Option(
      names = "--insecure",
      description = "Listen beyond loopback without encryption and authentication.")
  private boolean insecure;

  @Option(
      names = "--upgrade-without-nodes",
      paramLabel = "ID[,...]",
      description =
          "Permanently lost nodes, for which data of format version 1 or 2 does not wait.")
  private String upgradeWithoutNodes = "";

  @Mixin private final ClientLimitFlags clientLimits = new ClientLimitFlags();

  /** Applies the keys of a properties file, except the flags that {@code isOverridden} accepts. */
  void applyConfigFile(Path file, Predicate<String> isOverridden) throws IOException {
    ConfigFile.applySettings(file, this, isOverridden);
  }

  ServerOptions createOptions() {
    if (nodeId == null || dataDirectory == null) {
      throw CommandException.createUsageError(
          "%s is required, on the command line or in the file of --config"
              .formatted(nodeId == null ? "--node-id" : "--data-directory"));
    }
    if (dataDirectory.toString().contains(",") && !Files.isDirectory(dataDirectory)) {
      throw CommandException.createUsageError(
          "--data-directory takes one directory, but is the list '%s'; run one node per disk, with a common --host. If this is one name, create that directory first"
              .formatted(dataDirectory));
    }
    try {
      return ServerOptions.createBuilder(nodeId, dataDirectory)
          .setStateDirectory(stateDirectory)
          .setListenHost(listenHost)
          .setAdvertisedHost(advertisedHost)
          .setPorts(kafkaPort, peerPort, adminPort)
          .setJoinAddresses(
              Arrays.stream(joinAddresses.split(",", -1))
                  .map(String::strip)
                  .filter(address -> !address.isEmpty())
                  .toList())
          .setHost(host)
          .setZone(zone)
          .setClientLimits(clientLimits.createLimits())
          .setTlsFiles(createTlsFiles())
          .setInsecure(insecure)
          .setUpgradeWithoutNodeIds(parseUpgradeWithoutNodes())
          .build();
    } catch (IllegalArgumentException e) {
      throw CommandException.createUsageError(String.valueOf(e.getMessage()));
    }
  }

  private List<Integer> parseUpgradeWithoutNodes() {
    try {
      return Arrays.stream(upgradeWithoutNodes.split(","))
          .map(String::strip)
          .filter(id -> !id.isEmpty())
          .map(Integer::valueOf)
          .toList();
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          "--upgrade-without-nodes must list node IDs, but is '%s'".formatted(upgradeWithoutNodes),
          e);
    }
  }

  private @Nullable TlsFiles createTlsFiles() {
    if (caFile != null && certificateFile != null && keyFile != null) {
      return new TlsFiles(caFile, certificateFile, keyFile);
    }
    if (caFile != null || certificateFile != null || keyFile != null) {
      throw CommandException.createUsageError(
          "--tls-ca, --tls-cert and --tls-key must be given together");
    }
    return null;
  }
}
