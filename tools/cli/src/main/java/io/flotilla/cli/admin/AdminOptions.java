package io.flotilla.cli.admin;

import io.flotilla.bench.CredentialFlags;
import io.flotilla.cli.console.CommandException;
import io.flotilla.client.EnvelopeClient;
import io.flotilla.server.transport.HostAndPort;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The address of the cluster's admin API, and the credentials for it. */
final class AdminOptions {
  @Option(
      names = "--admin",
      paramLabel = "HOST:PORT[,...]",
      defaultValue = "${env:FLOTILLA_ADMIN:-127.0.0.1:9640}",
      description = "Admin ports of any nodes (default: FLOTILLA_ADMIN, or 127.0.0.1:9640).")
  private String addresses = "";

  @Mixin private final CredentialFlags credentialFlags = new CredentialFlags();

  AdminConnection createConnection() {
    return createConnection(
        Arrays.stream(addresses.split(",", -1))
            .map(address -> parseAddress(address.strip()))
            .distinct()
            .toList());
  }

  AdminConnection createConnection(List<HostAndPort> nodeAddresses) {
    return new AdminConnection(nodeAddresses, credentialFlags.createCredentials());
  }

  EnvelopeClient createEnvelopeClient() {
    return new EnvelopeClient(credentialFlags.createCredentials());
  }

  private static HostAndPort parseAddress(String address) {
    return HostAndPort.parseAddress(address)
        .orElseThrow(
            () ->
                CommandException.createUsageError(
                    "--admin (or FLOTILLA_ADMIN) must list addresses of the form HOST:PORT, but contains '%s'"
                        .formatted(address)));
  }
}
