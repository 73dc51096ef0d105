package io.flotilla.cli.admin;

import io.flotilla.server.admin.AdminCall;
import io.flotilla.server.transport.HostAndPort;
import java.io.IOException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds an admin port that answers. The probes overlap, so a frozen address costs a short delay,
 * while an address that is only slow still has the whole timeout.
 */
final class AddressSelector {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final long FIRST_PROBE_DELAY_MILLIS = 200;
  private static final long NEXT_PROBE_DELAY_MILLIS = 25;

  private record ProbeResult(
      HostAndPort address, @Nullable String clusterId, @Nullable String error) {}

  /** Of the first selected node. Another cluster can reuse the address of a node that has left. */
  private @Nullable String clusterId;

  @Nullable String findClusterId() {
    return clusterId;
  }

  /** Returns the address that answers first. Earlier addresses are probed earlier. */
  HostAndPort selectAddress(List<HostAndPort> addresses) throws IOException, InterruptedException {
    BlockingQueue<ProbeResult> results = new LinkedBlockingQueue<>();
    List<String> errors = new ArrayList<>();
    int startedCount = 0;
    while (errors.size() < addresses.size()) {
      ProbeResult result;
      if (startedCount < addresses.size()) {
        HostAndPort address = addresses.get(startedCount++);
        Thread.ofPlatform().daemon().start(() -> results.add(probeAddress(address)));
        long delayMillis = startedCount == 1 ? FIRST_PROBE_DELAY_MILLIS : NEXT_PROBE_DELAY_MILLIS;
        result = results.poll(delayMillis, TimeUnit.MILLISECONDS);
      } else {
        result = results.take();
      }
      if (result != null) {
        clusterId = clusterId == null ? result.clusterId() : clusterId;
        boolean isForeign = result.clusterId() != null && !result.clusterId().equals(clusterId);
        if (result.error() == null && !isForeign) {
          return result.address();
        }
        errors.add(
            result.address()
                + ": "
                + (isForeign ? "it belongs to another cluster" : result.error()));
      }
    }
    throw new IOException(String.join("; ", errors));
  }

  private static ProbeResult probeAddress(HostAndPort address) {
    try {
      return new ProbeResult(
          address, AdminHttp.checkHealth(address, AdminCall.LIVENESS_PATH, PROBE_TIMEOUT), null);
    } catch (UnknownHostException _) {
      return new ProbeResult(address, null, "unknown host");
    } catch (IOException | IllegalArgumentException e) {
      return new ProbeResult(address, null, String.valueOf(e.getMessage()));
    }
  }
}
