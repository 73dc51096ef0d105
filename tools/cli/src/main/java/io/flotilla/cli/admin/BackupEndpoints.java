package io.flotilla.cli.admin;

import io.flotilla.backup.store.DirectoryStore;
import io.flotilla.backup.store.ObjectStore;
import io.flotilla.backup.store.S3Store;
import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cli.console.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Opens the target and the cluster of a backup or a restore. */
final class BackupEndpoints {
  private static final Pattern S3_URL =
      Pattern.compile("(?i)s3://([a-z0-9][a-z0-9._-]{1,254})(?:/|$)((?:[^/]+/)*[^/]*)");

  private BackupEndpoints() {}

  static ObjectStore openStore(@Nullable String target) throws IOException {
    if (target == null || target.isEmpty()) {
      throw CommandException.createUsageError(
          "TARGET is missing; name a directory or s3://BUCKET/PREFIX");
    }
    Matcher url = S3_URL.matcher(target);
    if (url.matches()) {
      if (("/" + url.group(2) + "/").matches("(?s).*/\\.\\.?/.*")) {
        throw CommandException.createUsageError(
            "The PREFIX of TARGET must have no segment '.' or '..', but TARGET is '%s'"
                .formatted(target));
      }
      return S3Store.openStore(url.group(1), url.group(2));
    }
    if (target.matches("(?i)([a-z][a-z0-9+.-]*://|s3:).*")) {
      throw CommandException.createUsageError(
          "TARGET must be a directory or s3://BUCKET/PREFIX, but is '%s'".formatted(target));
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

    List<AdminResponse.NodeStatus> nodes =
        status.nodes().stream().filter(node -> !node.kafkaAddress().isEmpty()).toList();
    if (nodes.isEmpty()) {
      throw new CommandException(
          "the cluster is a copy whose catalog has no leader; run 'flotilla status --problems'");
    }
    List<AdminResponse.NodeStatus> upNodes =
        nodes.stream().filter(node -> node.state() == AdminResponse.NodeState.UP).toList();
    return (upNodes.isEmpty() ? nodes : upNodes)
        .stream().map(AdminResponse.NodeStatus::kafkaAddress).toList();
  }
}
