package io.flotilla.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.Topic;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A Fetch precedes the validation of a position. Epoch 1 has offset 0, and epoch 2 has 1 to 3. */
final class EpochValidationTest {
  @AutoClose private final TestServers servers = new TestServers();
  private final Topic topic = servers.cluster.createTopic("auth", 2);
  private RawClient client;

  @BeforeEach
  void appendInTwoEpochs() throws IOException {
    client = servers.connectClient();
    client.appendBatch("auth", 0, TestBatches.createBatch(10));
    client.appendBatch("auth", 1, TestBatches.createBatch(10));
    servers.cluster.moveLeader(topic.partitionIds()[0], 1);
    for (int index = 0; index < 3; index++) {
      client.appendBatch("auth", 0, TestBatches.createBatch(10));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "librdkafka, 0, 4",
    "librdkafka, 1, 4",
    "librdkafka, 2, 1",
    "apache-kafka-java, 1, 1"
  })
  void epochEndIncludesRecordsThatLibrdkafkaHasReadFromValidPosition(
      String softwareName, long fetchOffset, long expectedEndOffset) throws IOException {
    identifyClient(softwareName);
    fetchRecords(0, fetchOffset);
    fetchRecords(1, 0);

    assertThat(requestEndOfFirstEpoch()).isEqualTo(expectedEndOffset);
  }

  @Test
  void readUnderFormerLeaderExtendsNoEpoch() throws IOException {
    identifyClient("librdkafka");
    fetchRecords(0, 1);
    servers.cluster.moveLeader(topic.partitionIds()[0], 1);

    assertThat(requestEndOfFirstEpoch()).isEqualTo(1);
  }

  private void identifyClient(String softwareName) throws IOException {
    var request =
        new ApiVersionsRequestData()
            .setClientSoftwareName(softwareName)
            .setClientSoftwareVersion("1");
    client.call(request, 3, ApiVersionsResponseData.class);
  }

  private void fetchRecords(int partitionIndex, long offset) throws IOException {
    client.call(
        TestRequests.createFetch(topic, offset, partitionIndex), 16, FetchResponseData.class);
  }

  private long requestEndOfFirstEpoch() throws IOException {
    var request = new OffsetForLeaderEpochRequestData();
    var partition = new OffsetForLeaderPartition().setLeaderEpoch(1);
    request
        .topics()
        .add(new OffsetForLeaderTopic().setTopic("auth").setPartitions(List.of(partition)));
    var response = client.call(request, 2, OffsetForLeaderEpochResponseData.class);
    return response.topics().find("auth").partitions().getFirst().endOffset();
  }
}
