package io.flotilla.cli.admin;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Formats;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.Table;
import io.flotilla.common.quota.Quota;
import io.flotilla.common.quota.QuotaEntity;
import io.flotilla.common.quota.QuotaKey;
import io.flotilla.kafka.quota.QuotaAddresses;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** {@code flotilla quota}. Every subcommand ends by printing the quotas. */
@Command(name = "quota", description = "Limit the bytes and requests of clients, on each node.")
public final class QuotaCommand {
  /** The flags that select clients. */
  static final class EntityOptions {
    @Option(
        names = "--for-user",
        paramLabel = "NAME",
        description = "A user, or '*' for each one without a quota of its own.")
    private String user = QuotaEntity.ABSENT;

    @Option(names = "--for-client-id", paramLabel = "ID", description = "A client ID, or '*'.")
    private String clientId = QuotaEntity.ABSENT;

    @Option(
        names = "--for-address",
        paramLabel = "IP",
        description = "An IP address, or '*'. Not together with the other two.")
    private String address = QuotaEntity.ABSENT;

    QuotaEntity getEntity() {
      if ((user + clientId + address).isEmpty()) {
        throw CommandException.createUsageError(
            "give --for-user, --for-client-id or --for-address");
      }
      var entity = new QuotaEntity(user, clientId, QuotaAddresses.normalizeAddress(address));
      checkNoError(entity.findError());
      return entity;
    }
  }

  /** The flags of the limits. */
  static final class LimitOptions {
    @Option(
        names = "--producer-byte-rate",
        paramLabel = "SIZE",
        description = "Bytes of Produce requests per second, such as 10M, or unlimited.")
    private @Nullable String producerByteRate;

    @Option(
        names = "--consumer-byte-rate",
        paramLabel = "SIZE",
        description = "Bytes of Fetch responses per second, or unlimited.")
    private @Nullable String consumerByteRate;

    @Option(
        names = "--request-rate",
        paramLabel = "N",
        description = "Requests per second, or unlimited.")
    private @Nullable String requestRate;

    @Option(
        names = "--request-percentage",
        paramLabel = "N",
        description = "Time for the requests, in percent of one thread, or unlimited.")
    private @Nullable String requestPercentage;

    List<Quota> listChanges(QuotaEntity entity) {
      List<Quota> changes = new ArrayList<>();
      for (QuotaKey key : QuotaKey.values()) {
        String text =
            switch (key) {
              case PRODUCER_BYTE_RATE -> producerByteRate;
              case CONSUMER_BYTE_RATE -> consumerByteRate;
              case REQUEST_RATE -> requestRate;
              case REQUEST_PERCENTAGE -> requestPercentage;
            };
        if (text != null) {
          changes.add(new Quota(entity, key, parseValue(key, text)));
        }
      }
      return changes;
    }
  }

  @Command(name = "set", description = "Set or remove limits, also for open connections.")
  void setQuotas(
      @Mixin EntityOptions entity,
      @Mixin LimitOptions limits,
      @Mixin ConfirmationOptions unusedConfirmation,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws InterruptedException {
    List<Quota> changes = limits.listChanges(entity.getEntity());
    if (changes.isEmpty()) {
      throw CommandException.createUsageError(
          "give --producer-byte-rate, --consumer-byte-rate, --request-rate or --request-percentage");
    }
    changeQuotas(admin.createConnection(), changes, output);
  }

  @Command(name = "delete", description = "Remove all limits of a user, client ID or address.")
  void deleteQuotas(
      @Mixin EntityOptions options,
      @Mixin ConfirmationOptions unusedConfirmation,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws InterruptedException {
    QuotaEntity entity = options.getEntity();
    AdminConnection connection = admin.createConnection();
    List<Quota> changes =
        fetchQuotas(connection).quotas().stream()
            .filter(quota -> quota.entity().equals(entity))
            .map(quota -> new Quota(entity, quota.key(), Quota.NONE))
            .toList();
    if (changes.isEmpty()) {
      throw new CommandException(
          "no quota has user='%s' client_id='%s' address='%s'; 'flotilla quota list' shows the quotas"
              .formatted(entity.user(), entity.clientId(), entity.address()));
    }
    changeQuotas(connection, changes, output);
  }

  @Command(name = "list", description = "List all quotas.")
  void listQuotas(@Mixin AdminOptions admin, @Mixin OutputOptions output)
      throws InterruptedException {
    printQuotas(admin.createConnection(), output);
  }

  private static void changeQuotas(
      AdminConnection connection, List<Quota> changes, OutputOptions output)
      throws InterruptedException {
    UserCommand.applyChange(connection, new AccessChange.SetQuotas(changes));
    printQuotas(connection, output);
  }

  private static AdminResponse.QuotaList fetchQuotas(AdminConnection connection)
      throws InterruptedException {
    return connection.execute(new AdminRequest.ListQuotas(), AdminResponse.QuotaList.class);
  }

  private static void printQuotas(AdminConnection connection, OutputOptions output)
      throws InterruptedException {
    AdminResponse.QuotaList list = fetchQuotas(connection);
    var table = new Table().addRow("USER", "CLIENT ID", "ADDRESS", "KEY", "LIMIT");
    for (Quota quota : list.quotas()) {
      table.addRow(
          Formats.replaceControlCharacters(quota.entity().user()),
          Formats.replaceControlCharacters(quota.entity().clientId()),
          quota.entity().address(),
          quota.key(),
          isByteRate(quota.key()) && quota.value() >= 1
              ? RetentionOptions.SIZE.formatLimit((long) quota.value())
              : BigDecimal.valueOf(quota.value()).stripTrailingZeros().toPlainString());
    }
    output.printResult(list, table);
  }

  private static boolean isByteRate(QuotaKey key) {
    return key == QuotaKey.PRODUCER_BYTE_RATE || key == QuotaKey.CONSUMER_BYTE_RATE;
  }

  private static double parseValue(QuotaKey key, String text) {
    if (text.strip().equalsIgnoreCase("unlimited")) {
      return Quota.NONE;
    }
    try {
      double value =
          isByteRate(key)
              ? (double) RetentionOptions.SIZE.parseLimit(text)
              : new BigDecimal(text.strip()).doubleValue();
      checkNoError(Quota.findValueError(key, value));
      return value;
    } catch (TypeConversionException | NumberFormatException _) {
      throw CommandException.createUsageError(
          "--%s must be %s or unlimited, but is '%s'"
              .formatted(
                  key.getKey().replace('_', '-'),
                  isByteRate(key) ? "a size such as 10M" : "a number",
                  text));
    }
  }

  private static void checkNoError(@Nullable String error) {
    if (error != null) {
      throw CommandException.createUsageError(error);
    }
  }
}
