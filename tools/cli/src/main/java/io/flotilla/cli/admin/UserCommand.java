package io.flotilla.cli.admin;

import io.flotilla.bench.CredentialFlags;
import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse.AccessChanged;
import io.flotilla.catalog.admin.AdminResponse.Status;
import io.flotilla.catalog.admin.AdminResponse.UserList;
import io.flotilla.catalog.admin.AdminResponse.UserSummary;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.Table;
import io.flotilla.common.security.PasswordVerifier;
import io.flotilla.common.security.PolicyResult;
import io.flotilla.common.security.Role;
import io.flotilla.security.Passwords;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** {@code flotilla user}. Passwords are hashed here, so the cluster never stores one. */
@Command(name = "user", description = "Create, alter, delete and list users.")
public final class UserCommand {
  private static final int MIN_PASSWORD_LENGTH = 12;

  /** {@code password} is present only if the command has generated it. */
  private record Result(String user, @Nullable String password) {}

  static final class RoleConverter implements ITypeConverter<Role> {
    @Override
    public Role convert(String text) {
      try {
        return Role.valueOf(text.toUpperCase(Locale.ROOT).replace('-', '_'));
      } catch (IllegalArgumentException _) {
        throw new TypeConversionException(
            "expected none, read-only or operator, but is '%s'".formatted(text));
      }
    }
  }

  /** The flags of {@code create} and {@code alter}. */
  static final class UserOptions {
    @Spec private CommandSpec spec = CommandSpec.create();

    @Parameters(paramLabel = "NAME")
    String name = "";

    @Option(
        names = "--role",
        paramLabel = "ROLE",
        converter = RoleConverter.class,
        description = "Access to the admin API: none (for a new user), read-only or operator.")
    @Nullable Role role;

    @Option(names = "--generate-password", description = "Set a random password, and print it.")
    private boolean generatesPassword;

    @Option(
        names = "--new-password-file",
        paramLabel = "FILE",
        description = "Set the password to the first line of this file.")
    private @Nullable Path passwordFile;

    @Nullable String obtainPassword() {
      if (generatesPassword && passwordFile != null) {
        throw CommandException.createUsageError(
            "give either --generate-password or --new-password-file");
      }
      if (passwordFile != null) {
        String password = CredentialFlags.readPassword(spec, "--new-password-file", passwordFile);
        int length = password.codePointCount(0, password.length());
        if (length < MIN_PASSWORD_LENGTH) {
          throw CommandException.createUsageError(
              "the password in --new-password-file %s must have at least %d characters, but has %d; use a longer one or --generate-password"
                  .formatted(passwordFile, MIN_PASSWORD_LENGTH, length));
        }
        return password;
      }
      return generatesPassword ? Passwords.generatePassword() : null;
    }

    void printResult(OutputOptions output, String verb, @Nullable String password) {
      output.printResult(
          new Result(name, generatesPassword ? password : null),
          "%s user %s%s".formatted(verb, name, generatesPassword ? "\nPassword: " + password : ""));
    }
  }

  @Command(
      name = "create",
      description = "Create a user. Without a password, it authenticates with a certificate.")
  void createUser(@Mixin UserOptions user, @Mixin AdminOptions admin, @Mixin OutputOptions output)
      throws InterruptedException {
    String password = user.obtainPassword();
    Role role = Objects.requireNonNullElse(user.role, Role.NONE);
    applyChange(
        admin.createConnection(),
        new AccessChange.CreateUser(user.name, role, createVerifiers(password)));
    user.printResult(output, "Created", password);
  }

  @Command(
      name = "alter",
      description = "Change a role or a password. Connections with the old password are closed.")
  void alterUser(
      @Mixin UserOptions user,
      @Option(names = "--remove-password", description = "Accept only a certificate.")
          boolean removesPassword,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws InterruptedException {
    String password = user.obtainPassword();
    if (removesPassword ? password != null : password == null && user.role == null) {
      throw CommandException.createUsageError(
          "give --role, or one of --generate-password, --new-password-file and --remove-password");
    }
    AdminConnection connection = admin.createConnection();
    List<AccessChange> changes = new ArrayList<>();
    if (user.role != null) {
      changes.add(new AccessChange.SetRole(user.name, user.role));
    }
    if (password != null || removesPassword) {
      changes.add(new AccessChange.SetPassword(user.name, createVerifiers(password)));
    }
    List<Integer> unconfirmedIds = List.of();
    for (AccessChange change : changes) {
      // A node that confirms the last change has the earlier one too.
      unconfirmedIds = submitChange(connection, change);
    }
    // The new password is committed in any case.
    user.printResult(output, "Altered", password);
    reportUnconfirmed(unconfirmedIds, changes.stream().anyMatch(AccessChange::canRemoveAccess));
  }

  @Command(
      name = "delete",
      description =
          "Delete a user and its ACLs, revoke its certificates, and close its connections.")
  void deleteUser(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin ConfirmationOptions confirmation,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    if (confirmation.isRequired()) {
      ConfirmationOptions.requestConfirmation(
          "The clients of user '%s' will be disconnected, and all certificates of that name revoked, also an operator's."
              .formatted(name));
    }
    AdminConnection connection = admin.createConnection();
    // Asked first, because the deletion can revoke the caller's certificate.
    boolean revokesCertificates = hasFormatVersion(connection, 4);
    applyChange(connection, new AccessChange.DeleteUser(name));
    System.err.println(
        revokesCertificates
            ? "The user and operator certificates of this name are revoked."
            : "warning: the certificates of this name are not revoked; run 'flotilla upgrade finish', and then 'flotilla tls revoke'");
    output.printResult(new Result(name, null), "Deleted user " + name);
  }

  @Command(name = "list", description = "List the users.")
  void listUsers(@Mixin AdminOptions admin, @Mixin OutputOptions output)
      throws InterruptedException {
    UserList users = admin.createConnection().execute(new AdminRequest.ListUsers(), UserList.class);
    output.printResult(users, formatUsers(users.users()));
  }

  static boolean hasFormatVersion(AdminConnection connection, int minVersion)
      throws InterruptedException {
    Integer formatVersion =
        connection.execute(new AdminRequest.GetStatus(), Status.class).formatVersion();
    return formatVersion != null && formatVersion >= minVersion;
  }

  static Table formatUsers(List<UserSummary> users) {
    var table = new Table().addRow("USER", "ROLE", "PASSWORD", "GRANTS");
    users.forEach(
        user ->
            table.addRow(
                user.name(), user.role(), user.hasPassword() ? "yes" : "no", user.grants().size()));
    return table;
  }

  /** Returns when every reachable node enforces {@code change}, and reports the others. */
  public static void applyChange(AdminConnection connection, AccessChange change)
      throws InterruptedException {
    reportUnconfirmed(submitChange(connection, change), change.canRemoveAccess());
  }

  /** Returns the IDs of the nodes that have not confirmed the committed {@code change}. */
  static List<Integer> submitChange(AdminConnection connection, AccessChange change)
      throws InterruptedException {
    return connection
        .execute(new AdminRequest.ChangeAccess(change), AccessChanged.class)
        .unconfirmedNodes();
  }

  /** A removal fails while a node can still allow the access. */
  private static void reportUnconfirmed(List<Integer> nodeIds, boolean isRemoval) {
    if (nodeIds.isEmpty()) {
      return;
    }
    if (isRemoval) {
      throw new CommandException(PolicyResult.formatUnconfirmed(nodeIds));
    }
    System.err.printf(
        "warning: nodes %s have not confirmed the change; they apply it when they reach the cluster%n",
        nodeIds);
  }

  private static List<PasswordVerifier> createVerifiers(@Nullable String password) {
    return password == null ? List.of() : Passwords.createVerifiers(password);
  }
}
