package io.flotilla.server;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Ports below the ephemeral range, which no outgoing connection takes while they are unbound. */
public final class FreePorts {
  private static final int FIRST_PORT = 21000;
  private static final int PORT_COUNT = 1000;
  private static final AtomicInteger NEXT_INDEX =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(PORT_COUNT));

  private FreePorts() {}

  public static int findFreePort() throws IOException {
    for (int attempt = 0; attempt < PORT_COUNT; attempt++) {
      int port = FIRST_PORT + NEXT_INDEX.getAndIncrement() % PORT_COUNT;
      try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return socket.getLocalPort();
      } catch (BindException _) {
        // The next attempt tries the next port.
      }
    }
    throw new IOException(
        "No free port: firstPort=%d portCount=%d".formatted(FIRST_PORT, PORT_COUNT));
  }
}
