package io.flotilla.cli.server;

import io.flotilla.cli.admin.RetentionOptions.SizeConverter;
import io.flotilla.kafka.ClientLimits;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The limits on Kafka clients. */
final class ClientLimitFlags {
  @Option(
      names = "--max-connections",
      paramLabel = "N",
      description =
          "Client connections (default: one per 150 KiB of heap, up to 65536 and 5/8 of the open-file limit).")
  private @Nullable Long maxConnections;

  @Option(
      names = "--max-connections-per-address",
      paramLabel = "N",
      description = "From one IP address (default: 3/4 of --max-connections).")
  private @Nullable Long maxConnectionsPerAddress;

  @Option(
      names = "--max-request-bytes",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "One request (default: 1/32 of the heap, from 4M to 100M).")
  private @Nullable Long maxRequestBytes;

  @Option(
      names = "--max-decompressed-bytes",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "The records of one compressed batch (default: 64M).")
  private @Nullable Long maxDecompressedBytes;

  @Option(
      names = "--max-connection-buffer-bytes",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "Pending appends and unread responses of one connection (default: 8M).")
  private @Nullable Long maxConnectionBufferBytes;

  ClientLimits createLimits() {
    return new ClientLimits(
        maxConnections,
        maxConnectionsPerAddress,
        maxRequestBytes,
        maxDecompressedBytes,
        maxConnectionBufferBytes);
  }
}
