package io.flotilla.cli.admin;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cli.console.Formats;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.Table;
import io.flotilla.common.consumer.ConsumerLag;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code flotilla consumer}. */
@Command(name = "consumer", description = "Show the lag of consumer groups.")
public final class ConsumerCommand {
  @Command(
      name = "lag",
      description = "Show the lag of all groups by topic, or of one group by partition.")
  void listLags(
      @Parameters(paramLabel = "GROUP", arity = "0..1") @Nullable String group,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws InterruptedException {
    AdminRequest request =
        group == null
            ? new AdminRequest.ListConsumerLag()
            : new AdminRequest.DescribeConsumerLag(group);
    var list = admin.createConnection().execute(request, AdminResponse.LagList.class);
    var table = new Table();
    if (group == null) {
      table.addRow("GROUP", "TOPIC", "LAG");
      list.lags()
          .forEach(
              row ->
                  table.addRow(
                      Formats.replaceControlCharacters(row.group()), row.topic(), row.lag()));
    } else {
      table.addRow("TOPIC", "PARTITION", "COMMITTED_OFFSET", "END_OFFSET", "LAG");
      list.lags()
          .forEach(
              row ->
                  table.addRow(
                      row.topic(),
                      row.partition(),
                      row.committedOffset(),
                      row.endOffset(),
                      row.lag()));
    }
    if (!list.complete()) {
      System.err.printf(
          "warning: groups are missing, because a coordinator did not answer in time or there are over %d rows%n",
          ConsumerLag.MAX_TOPIC_ROW_COUNT);
    }
    output.printResult(list, table);
  }
}
