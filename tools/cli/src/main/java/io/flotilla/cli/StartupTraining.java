package io.flotilla.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flotilla.cli.local.FreePorts;
import io.flotilla.cli.local.LocalNode;
import io.flotilla.server.Server;
import io.flotilla.server.ServerOptions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * The training run for the JVM's ahead-of-time caches, which bin/flotilla creates after a build. It
 * runs typical commands against a node of its own, so that their classes are in the cache.
 *
 * <p>It must not load {@code CertificateAuthority}, as a plain {@code --help} does: every command
 * would then verify the signatures of Bouncy Castle's jars at start-up, which takes 150 ms.
 */
public final class StartupTraining {
  private StartupTraining() {}

  /** The only argument is an empty directory for the node. */
  public static void main(String[] arguments) throws IOException {
    var node = new LocalNode(Path.of(arguments[0]), FreePorts.findBasePort(1), 1);
    ServerOptions options =
        ServerOptions.createBuilder(node.id(), node.getDataDirectory())
            .setPorts(
                node.getKafkaAddress().port(),
                node.getPeerAddress().port(),
                node.getAdminAddress().port())
            .build();
    String admin = " --admin " + node.getAdminAddress();
    String bootstrap = " --bootstrap " + node.getKafkaAddress();
    System.setIn(new ByteArrayInputStream("record\n".getBytes(UTF_8)));
    try (Server _ = Server.start(options)) {
      List.of(
              "node --help",
              "init --groups 2 --expected-nodes 1 --replication-factor 1" + admin,
              "topic create training --partitions 2" + admin,
              "append training:0" + bootstrap,
              "move training:0 training:1 --to-group 2 --wait --json" + admin,
              "read training:0" + bootstrap,
              "topic describe training --json" + admin,
              "status --problems" + admin,
              "partition top" + admin,
              "config get" + admin,
              "topic alter training --retention 1d --yes" + admin,
              "topic list" + admin,
              "rebalance --dry-run" + admin,
              "operation list" + admin,
              "operation wait 1" + admin,
              "status" + admin)
          .forEach(command -> Main.executeCommand(command.split(" ")));
    }
    System.exit(0);
  }
}
