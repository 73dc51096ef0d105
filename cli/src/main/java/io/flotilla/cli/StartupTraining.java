package io.flotilla.cli;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.AdminResponse.CatalogStatus;
import io.flotilla.server.admin.AdminServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;

/**
 * The training run for the JVM's ahead-of-time cache, which bin/flotilla creates after a build. It
 * runs typical commands against an admin port of its own, so that their classes are in the cache.
 */
public final class StartupTraining {
  private static final class EmptyCluster implements AdminServer.Backend {
    @Override
    public void executeRequest(AdminRequest request, Consumer<AdminResponse> callback) {
      var catalog = new CatalogStatus(1, 1, List.of(1), List.of());
      callback.accept(
          request instanceof AdminRequest.GetStatus
              ? new AdminResponse.Status(true, false, catalog, List.of(), List.of())
              : new AdminResponse.Submitted(1));
    }

    @Override
    public boolean isReady() {
      return true;
    }
  }

  private StartupTraining() {}

  public static void main(String[] arguments) throws IOException {
    try (var server =
        AdminServer.start(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), new EmptyCluster())) {
      String adminFlag = "--admin=127.0.0.1:" + server.getPort();
      Main.executeCommand("--help");
      Main.executeCommand("status", adminFlag);
      Main.executeCommand("status", adminFlag, "--json");
      Main.executeCommand("rebalance", adminFlag, "--json");
    }
  }
}
