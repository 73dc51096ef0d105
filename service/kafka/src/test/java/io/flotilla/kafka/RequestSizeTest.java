package io.flotilla.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that are within the byte limit, but have more elements than any client needs. */
@Timeout(120)
class RequestSizeTest {
  @AutoClose private final TestServers servers = new TestServers();

  @Test
  void listOffsetsRefusesEveryEntryOfRepeatedPartition() throws IOException {
    servers.cluster.createTopic("auth", 2);
    List<ListOffsetsPartition> partitions = new ArrayList<>();
    partitions.add(new ListOffsetsPartition().setPartitionIndex(1));
    for (int timestamp = 0; timestamp < 50_000; timestamp++) {
      partitions.add(new ListOffsetsPartition().setTimestamp(timestamp));
    }
    var request = TestRequests.createListOffsets("auth", 0);
    request.topics().getFirst().setPartitions(partitions);

    var results =
        servers
            .connectClient()
            .call(request, 7, ListOffsetsResponseData.class)
            .topics()
            .getFirst()
            .partitions();

    assertThat(results.getFirst().errorCode()).isZero();
    assertThat(
            results.stream()
                .filter(result -> result.errorCode() == Errors.INVALID_REQUEST.code())
                .count())
        .isEqualTo(50_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 7})
  void createTopicsIsServedOnlyUpToArrayLimit(int version) throws IOException {
    var request = new CreateTopicsRequestData().setValidateOnly(true);
    for (int index = 0; index < 10_000; index++) {
      request
          .topics()
          .add(new CreatableTopic().setName("t" + index).setReplicationFactor((short) -1));
    }
    RawClient client = servers.connectClient();
    assertThat(client.call(request, version, CreateTopicsResponseData.class).topics().size())
        .isEqualTo(10_000);

    request.topics().add(new CreatableTopic().setName("excess"));
    client.sendRequest(request, version);

    assertThatThrownBy(client::receiveFrame).isInstanceOf(EOFException.class);
  }

  @Test
  void offsetFetchIsServedOnlyUpToElementLimit() throws IOException {
    var topic =
        new OffsetFetchRequestData.OffsetFetchRequestTopic()
            .setName("auth")
            .setPartitionIndexes(IntStream.range(0, 100_000).boxed().toList());
    var request = new OffsetFetchRequestData().setGroupId("billing").setTopics(List.of(topic));
    RawClient client = servers.connectClient();
    client.call(request, 7, OffsetFetchResponseData.class);

    client.sendRequest(request.setTopics(List.of(topic, topic)), 7);

    assertThatThrownBy(client::receiveFrame).isInstanceOf(EOFException.class);
  }

  @Test
  void invalidTopicNameDoesNotReachCatalog() throws IOException {
    var request = new CreateTopicsRequestData();
    request
        .topics()
        .add(
            new CreatableTopic()
                .setName("x".repeat(30_000))
                .setNumPartitions(1)
                .setReplicationFactor((short) -1));

    var response = servers.connectClient().call(request, 7, CreateTopicsResponseData.class);

    assertThat(Errors.forCode(response.topics().iterator().next().errorCode()))
        .isEqualTo(Errors.INVALID_TOPIC_EXCEPTION);
    assertThat(servers.cluster.getView().getTopics()).isEmpty();
  }
}
