package io.flotilla.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.RequestSender;
import io.flotilla.common.log.ResolvedTopics;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.log.TopicService;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the Kafka port tells the node about the sender of a topic change. */
@Timeout(60)
class RequestSenderTest {
  /** Completes a change only when the test does. */
  private static final class PendingTopicService implements TopicService {
    final BlockingQueue<RequestSender> senders = new LinkedBlockingQueue<>();
    final BlockingQueue<Consumer<List<TopicChange.Result>>> callbacks = new LinkedBlockingQueue<>();

    @Override
    public TopicService bindSender(RequestSender sender) {
      senders.add(sender);
      return this;
    }

    @Override
    public void createTopics(
        List<NewTopic> topics, boolean validateOnly, Consumer<List<CreationResult>> callback) {}

    @Override
    public void changeTopics(
        List<TopicChange> changes,
        boolean validateOnly,
        Consumer<List<TopicChange.Result>> callback) {
      callbacks.add(callback);
    }

    @Override
    public void refreshTopics(Consumer<Boolean> callback) {
      callback.accept(true);
    }

    @Override
    public void resolveNames(
        Map<String, Integer> maxIndexesByName, Consumer<ResolvedTopics> callback) {
      throw new UnsupportedOperationException();
    }
  }

  private final InMemoryCluster cluster = new InMemoryCluster();
  private final PendingTopicService topics = new PendingTopicService();
  private KafkaServer server;
  private RawClient client;

  @BeforeEach
  void startServer() throws IOException {
    server =
        KafkaServer.start(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            cluster.nodeThread,
            cluster.createLogService(1),
            topics,
            /* consumerGroups= */ null,
            cluster::getView,
            1,
            /* tls= */ null,
            TestServers.DEFAULT_OPTIONS);
    client = new RawClient(server.getLocalAddress().getPort());
  }

  @AfterEach
  void stopServer() throws IOException {
    client.close();
    server.close();
    cluster.nodeThread.shutdownNow();
  }

  @Test
  void senderWaitsUntilItClosesItsConnection() throws Exception {
    client.sendRequest(createDeletion(0), 2);
    RequestSender sender = topics.senders.take();
    assertThat(checkWaiting(sender)).isTrue();

    client.shutDownOutput();

    assertThat(checkWaiting(sender)).isFalse();
  }

  @Test
  void pipelinedRequestTimesOutFromItsArrivalAndResponsesStayIntact() throws Exception {
    client.sendRequest(createDeletion(0), 4);
    client.sendRequest(createDeletion(3_000), 4);
    RequestSender firstSender = topics.senders.take();
    Thread.sleep(Duration.ofMillis(3_100));

    assertThat(checkWaiting(firstSender)).isTrue();
    completeDeletion();
    assertThat(checkWaiting(topics.senders.take())).isFalse();
    completeDeletion();
  }

  private void completeDeletion() throws Exception {
    Consumer<List<TopicChange.Result>> callback = topics.callbacks.take();
    cluster.nodeThread.execute(() -> callback.accept(List.of(TopicChange.Result.APPLIED)));
    assertThat(client.receiveResponse(DeleteTopicsResponseData.class).responses()).hasSize(1);
  }

  private static DeleteTopicsRequestData createDeletion(int timeoutMillis) {
    return new DeleteTopicsRequestData().setTopicNames(List.of("t")).setTimeoutMs(timeoutMillis);
  }

  private static boolean checkWaiting(RequestSender sender) {
    var result = new CompletableFuture<Boolean>();
    sender.checkWaiting(result::complete);
    return result.join();
  }
}
