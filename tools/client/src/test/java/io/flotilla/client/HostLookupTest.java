package io.flotilla.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HostLookupTest extends ClientFixture {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final EventLoopGroup eventLoops = FlotillaClient.createEventLoops("test", 1);
  private final EventLoop eventLoop = eventLoops.next();
  private final ConnectionPool connections =
      new ConnectionPool(
          eventLoop, TIMEOUT, new MetadataCache(eventLoop, List.of(), TIMEOUT, null));

  @AfterEach
  void stopEventLoop() {
    FlotillaClient.shutDownEventLoops(eventLoops);
  }

  @Test
  void unansweredLookupDelaysNoOtherConnection() {
    var answer = new CompletableFuture<InetAddress[]>();
    var delayed = sendRequest(createBroker(_ -> answer.join()));

    assertThat(sendRequest(createBroker(_ -> listAddresses("127.0.0.1")))).succeedsWithin(TIMEOUT);

    answer.complete(listAddresses("127.0.0.1"));
    assertThat(delayed).succeedsWithin(TIMEOUT);
  }

  @Test
  void leavesAnAddressThatTheNameNoLongerHas() throws InterruptedException {
    var address = new AtomicReference<>("127.0.0.1");
    Broker broker = createBroker(_ -> listAddresses(address.get()));
    sendRequest(broker).join();

    address.set("127.0.0.2");
    while (!broker.resolveAddress().join().getHostAddress().equals(address.get())) {
      Thread.sleep(50);
    }
    sendRequest(broker).exceptionally(_ -> null).join();

    assertThat(sendRequest(broker))
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withMessageContaining("127.0.0.2");
  }

  private Broker createBroker(HostLookup.Resolver resolver) {
    return new Broker("node.test", cluster.nodes.getFirst().getPort(), resolver);
  }

  private static InetAddress[] listAddresses(String literal) {
    return new InetAddress[] {InetAddress.ofLiteral(literal)};
  }

  private CompletableFuture<MetadataResponseData> sendRequest(Broker broker) {
    var request =
        new MessageRequest<>(
            new MetadataRequestData(),
            MetadataCache.METADATA_VERSION,
            MetadataResponseData.class,
            Duration.ZERO);
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(_ -> connections.sendRequest(broker, request), eventLoop);
  }
}
