package io.flotilla.cli.admin;

import io.flotilla.backup.store.DirectoryStore;
import io.flotilla.backup.store.ObjectStore;
import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cli.console.CommandException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens the target and the cluster of a backup or a restore. */
final class BackupEndpoints {
  private BackupEndpoints() {}

  static ObjectStore openStore(@Nullable String target) {
    if (target == null || target.isEmpty()) {
      throw CommandException.createUsageError("TARGET is missing; name a directory");
    }
    if (target.matches("[A-Za-z][A-Za-z0-9+.-]*://.*")) {
      throw CommandException.createUsageError(
          "TARGET must be a directory, but is the URL '%s'; object storage is not supported yet"
              .formatted(target));
    }
    if (Files.isRegularFile(Path.of(target))) {
      throw CommandException.createUsageError(
          "TARGET must be a directory, but '%s' is a file".formatted(target));
    }
    return new DirectoryStore(Path.of(target));
  }

  static List<String> listKafkaAddresses(AdminConnection connection) throws InterruptedException {
    var status = connection.execute(new AdminRequest.GetStatus(), AdminResponse.Status.class);
    connection.discoverAddresses(status);

    List<String> upAddresses =
        status.nodes().stream()
            .filter(node -> node.state() == AdminResponse.NodeState.UP)
            .map(AdminResponse.NodeStatus::kafkaAddress)
            .toList();
    return upAddresses.isEmpty()
        ? status.nodes().stream().map(AdminResponse.NodeStatus::kafkaAddress).toList()
        : upAddresses;
  }
}
