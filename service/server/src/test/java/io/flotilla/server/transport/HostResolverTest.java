package io.flotilla.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HostResolverTest {
  @Test
  void followsChangedAddressAndKeepsItWhileLookupsFail() throws InterruptedException {
    InetAddress first = InetAddress.ofLiteral("127.0.0.1");
    InetAddress second = InetAddress.ofLiteral("127.0.0.2");
    var answers = new LinkedBlockingQueue<>(List.of(first, second));
    var tasks = new LinkedBlockingQueue<Runnable>();
    List<InetAddress> results = new ArrayList<>();
    HostResolver.NameService nameService =
        host -> {
          if (answers.isEmpty()) {
            throw new UnknownHostException(host);
          }
          return new InetAddress[] {answers.remove()};
        };
    try (var resolver = new HostResolver(tasks::add, nameService)) {
      for (int lookupCount = 1; lookupCount <= 4; lookupCount++) {
        resolver.resolveHost("peer", results::addAll);
        do {
          tasks.take().run();
        } while (results.size() < lookupCount);
      }
    }
    assertThat(results).containsExactly(first, first, second, second);
  }
}
