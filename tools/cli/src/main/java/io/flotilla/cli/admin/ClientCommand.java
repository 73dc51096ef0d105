package io.flotilla.cli.admin;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Formats;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.Table;
import io.flotilla.common.quota.ClientRanking;
import io.flotilla.common.quota.ClientUsage;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** {@code flotilla client}. */
@Command(name = "client", description = "Show the busiest Kafka clients.")
public final class ClientCommand {
  static final class FieldConverter implements ITypeConverter<ClientRanking.Field> {
    @Override
    public ClientRanking.Field convert(String text) {
      try {
        return ClientRanking.Field.valueOf(text.toUpperCase(Locale.ROOT).replace('-', '_'));
      } catch (IllegalArgumentException _) {
        throw new TypeConversionException(
            "'%s' is none of user, client-id and address".formatted(text));
      }
    }
  }

  @Command(name = "top", description = "Show the clients with the highest rates, over all nodes.")
  void listBusiestClients(
      @Option(
              names = "--by",
              paramLabel = "FIELD",
              split = ",",
              defaultValue = "user,client-id,address",
              converter = FieldConverter.class,
              description = "Add up by user, client-id or address. Default: all three.")
          List<ClientRanking.Field> fields,
      @Option(
              names = "--sort",
              paramLabel = "ORDER",
              defaultValue = "bytes",
              description = "bytes, requests or connections. Default: bytes.")
          ClientRanking.Order order,
      @Option(
              names = "--limit",
              paramLabel = "N",
              defaultValue = "20",
              description = "Default: 20.")
          int limit,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws InterruptedException {
    CommandException.checkRange("--limit", limit, 1, AdminRequest.ListBusiestClients.MAX_LIMIT);
    var list =
        admin
            .createConnection()
            .execute(
                new AdminRequest.ListBusiestClients(fields, order, limit),
                AdminResponse.ClientList.class);
    var table =
        new Table()
            .addRow(
                "USER",
                "CLIENT ID",
                "ADDRESS",
                "CONNECTIONS",
                "REQUESTS/S",
                "PRODUCED",
                "FETCHED",
                "THROTTLED/S");
    for (ClientUsage usage : list.clients()) {
      table.addRow(
          usage.client().user(),
          Formats.replaceControlCharacters(usage.client().clientId()),
          usage.client().address(),
          usage.connectionCount(),
          "%.1f".formatted(usage.requestsPerSecond()),
          Formats.formatBytes((long) usage.producedBytesPerSecond()) + "/s",
          Formats.formatBytes((long) usage.fetchedBytesPerSecond()) + "/s",
          "%.1f".formatted(usage.throttledPerSecond()));
    }
    if (!list.missingNodes().isEmpty()) {
      System.err.printf(
          "warning: nodes %s did not answer, so their clients are missing%n", list.missingNodes());
    }
    output.printResult(list, table);
  }
}
