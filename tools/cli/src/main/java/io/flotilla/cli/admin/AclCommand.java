package io.flotilla.cli.admin;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse.UserList;
import io.flotilla.catalog.admin.AdminResponse.UserSummary;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.Table;
import io.flotilla.common.security.Grant;
import io.flotilla.common.security.Permission;
import io.flotilla.common.security.ResourceType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code flotilla acl}. Every subcommand ends by printing ACLs. */
@Command(name = "acl", description = "Grant, revoke and list access to topics and consumer groups.")
public final class AclCommand {
  private record Acl(
      String user, ResourceType resourceType, String pattern, Permission permission) {}

  private record AclList(List<Acl> acls) {}

  /** The flags of {@code grant} and {@code revoke}. */
  static final class GrantOptions {
    @Parameters(index = "0", paramLabel = "USER")
    String user = "";

    @Parameters(
        index = "1",
        arity = "1",
        split = ",",
        paramLabel = "PERMISSION",
        description = "read, write, create, manage or describe. Each one implies describe.")
    private List<Permission> permissions = new ArrayList<>();

    @Option(
        names = "--topic",
        paramLabel = "PATTERN",
        description = "A topic, or a prefix followed by '*'. Repeatable.")
    private List<String> topics = new ArrayList<>();

    @Option(
        names = "--consumer-group",
        paramLabel = "PATTERN",
        description = "A consumer group, or a prefix followed by '*'. Repeatable.")
    private List<String> consumerGroups = new ArrayList<>();

    List<Grant> listGrants() {
      List<Grant> grants = new ArrayList<>();
      for (Permission permission : permissions) {
        topics.forEach(topic -> grants.add(new Grant(ResourceType.TOPIC, topic, permission)));
        consumerGroups.forEach(
            group -> grants.add(new Grant(ResourceType.CONSUMER_GROUP, group, permission)));
      }
      if (grants.isEmpty()) {
        throw CommandException.createUsageError("give --topic, --consumer-group or both");
      }
      return grants;
    }
  }

  @Command(name = "grant", description = "Allow access. Whatever is not granted is denied.")
  void grantAccess(
      @Mixin GrantOptions options, @Mixin AdminOptions admin, @Mixin OutputOptions output)
      throws InterruptedException {
    changeGrants(new AccessChange.AddGrants(options.user, options.listGrants()), admin, output);
  }

  @Command(name = "revoke", description = "Remove grants, also from open connections.")
  void revokeAccess(
      @Mixin GrantOptions options, @Mixin AdminOptions admin, @Mixin OutputOptions output)
      throws InterruptedException {
    changeGrants(new AccessChange.RemoveGrants(options.user, options.listGrants()), admin, output);
  }

  @Command(name = "list", description = "List the grants of one user, or of all.")
  void listAcls(
      @Parameters(paramLabel = "USER", arity = "0..1") @Nullable String user,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws InterruptedException {
    printAcls(admin.createConnection(), user, output);
  }

  private static void changeGrants(AccessChange change, AdminOptions admin, OutputOptions output)
      throws InterruptedException {
    AdminConnection connection = admin.createConnection();
    UserCommand.applyChange(connection, change);
    printAcls(connection, change.user(), output);
  }

  private static void printAcls(
      AdminConnection connection, @Nullable String userName, OutputOptions output)
      throws InterruptedException {
    List<UserSummary> users =
        connection.execute(new AdminRequest.ListUsers(), UserList.class).users().stream()
            .filter(user -> userName == null || user.name().equals(userName))
            .toList();
    if (userName != null && users.isEmpty()) {
      throw new CommandException(
          "user '%s' does not exist; 'flotilla user list' shows the users".formatted(userName));
    }
    List<Acl> acls = new ArrayList<>();
    var table = new Table().addRow("USER", "RESOURCE", "PATTERN", "PERMISSION");
    for (UserSummary user : users) {
      for (Grant grant : user.grants()) {
        acls.add(new Acl(user.name(), grant.resourceType(), grant.pattern(), grant.permission()));
        table.addRow(user.name(), grant.resourceType(), grant.pattern(), grant.permission());
      }
    }
    output.printResult(new AclList(acls), table);
  }
}
