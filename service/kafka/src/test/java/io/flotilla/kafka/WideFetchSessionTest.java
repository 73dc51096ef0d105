package io.flotilla.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.Topic;
import java.io.IOException;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchResponseData;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** With the default limits, the cost of a fetch depends on what changed and not on the session. */
class WideFetchSessionTest {
  private static final int PARTITION_COUNT = 4000;

  @AutoClose private final TestServers servers = new TestServers();

  @Test
  void sessionExchangesOnlyThePartitionsThatChanged() throws IOException {
    RawClient client = servers.connectClient();
    Topic wide = servers.cluster.createTopic("wide", PARTITION_COUNT);
    var full =
        TestRequests.createFetch(wide, 0, IntStream.range(0, PARTITION_COUNT).toArray())
            .setSessionEpoch(0);
    FetchResponseData first = client.call(full, 16, FetchResponseData.class);
    assertThat(first.responses().getFirst().partitions()).hasSize(PARTITION_COUNT);

    client.appendBatch("wide", 1234, TestBatches.createBatch(10));
    var next = TestRequests.createFetch(wide, 0).setSessionId(first.sessionId()).setSessionEpoch(1);
    assertThat(client.call(next, 16, FetchResponseData.class).responses().getFirst().partitions())
        .extracting(FetchResponseData.PartitionData::partitionIndex)
        .containsExactly(1234);

    var advanced =
        TestRequests.createFetch(wide, 1, 1234).setSessionId(first.sessionId()).setSessionEpoch(2);
    assertThat(RawClient.encodeRequest(advanced, 16, 0)).hasSizeLessThan(128);
    FetchResponseData idle = client.call(advanced, 16, FetchResponseData.class);
    assertThat(idle.sessionId()).isEqualTo(first.sessionId());
    assertThat(idle.responses()).isEmpty();
    assertThat(servers.cluster.openedReaderCount).hasValue(1);
  }
}
