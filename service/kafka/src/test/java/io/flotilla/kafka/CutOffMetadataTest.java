package io.flotilla.kafka;

import static io.flotilla.kafka.TestRequests.createMetadata;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.consumer.OffsetsTopic;
import java.io.IOException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that has missed an extension, and reaches no catalog, sends clients to other nodes. */
final class CutOffMetadataTest {
  @AutoClose private final TestServers servers = new TestServers();

  @BeforeEach
  void cutOffNode() {
    servers.cluster.createTopic(OffsetsTopic.NAME, OffsetsTopic.PARTITION_COUNT);
    servers.cluster.extendTopicUnnoticed(servers.cluster.createTopic("auth", 2));
    servers.cluster.catalogAvailable = false;
  }

  @ParameterizedTest
  @CsvSource({
    "kafka-python-2.3.0, false, 2, 2",
    "settlement, true, 2, 2",
    "kafka-python-producer-1, false, 2, 0",
    "settlement, false, 0, 0"
  })
  void newKafkaPythonClientLearnsBrokersButNoLeader(
      String clientId, boolean findsCoordinator, int brokerCount, int partitionCount)
      throws IOException {
    RawClient client = connectClient(clientId, "kafka-python");
    if (findsCoordinator) {
      var request = new FindCoordinatorRequestData().setKey("group");
      client.call(request, 2, FindCoordinatorResponseData.class);
    }

    var response = client.call(createMetadata("auth"), 8, MetadataResponseData.class);

    assertThat(response.brokers()).hasSize(brokerCount);
    assertThat(response.topics().find("auth").partitions())
        .hasSize(partitionCount)
        .allMatch(partition -> partition.leaderId() == -1);
  }

  private RawClient connectClient(String clientId, String softwareName) throws IOException {
    RawClient client = servers.connectClient(clientId);
    var versions =
        new ApiVersionsRequestData()
            .setClientSoftwareName(softwareName)
            .setClientSoftwareVersion("1");
    client.call(versions, 3, ApiVersionsResponseData.class);
    return client;
  }
}
