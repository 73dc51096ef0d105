package io.flotilla.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.Topic;
import io.flotilla.common.runtime.SharedBudget;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AdminResponseLimitsTest {
  private final SharedBudget budget = new SharedBudget(1 << 20);
  private final Topic topic = new Topic("auth", new UUID(0, 1), new int[4000]);
  private final ClusterView view =
      (ClusterView)
          Proxy.newProxyInstance(
              ClusterView.class.getClassLoader(),
              new Class<?>[] {ClusterView.class},
              (_, method, _) ->
                  method.getName().equals("getTopics") ? Map.of("auth", topic) : List.of());

  @Test
  void largeResponsesWaitUntilAStalledClientIsDisconnected() {
    EmbeddedChannel stalled = sendRequest("/v1/topics/auth");
    EmbeddedChannel waiter = sendRequest("/v1/topics/%61uth");
    assertThat(stalled.inboundMessages()).hasSize(1);
    assertThat(waiter.inboundMessages()).isEmpty();
    assertThat(sendRequest("/v1/status").inboundMessages()).hasSize(1);
    assertThat(sendRequest("/v1/topics/%").inboundMessages()).hasSize(1);

    stalled.writeOutbound("response");
    stalled.advanceTimeBy(6, TimeUnit.SECONDS);
    stalled.runPendingTasks();
    stalled.runPendingTasks();
    waiter.runPendingTasks();

    assertThat(stalled.isOpen()).isFalse();
    assertThat(waiter.inboundMessages()).hasSize(1);
  }

  @Test
  void listOfOperationsWaitsForTheBudget() {
    assertThat(sendRequest("/v1/operations").inboundMessages()).hasSize(1);
    assertThat(sendRequest("/v1/operations").inboundMessages()).isEmpty();
  }

  private EmbeddedChannel sendRequest(String path) {
    var channel = new EmbeddedChannel(new AdminResponseLimits(budget, () -> view));
    channel.writeInbound(new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path));
    channel.runPendingTasks();
    return channel;
  }
}
