package io.flotilla.kafka.floor;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.security.AccessPolicy;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NoOpClusterTest {
  @Test
  @Timeout(60)
  void acknowledgesEveryAppendAtOffsetZero() throws Exception {
    int port;
    try (var probe = new ServerSocket(0)) {
      port = probe.getLocalPort();
    }
    Map<String, Object> settings = Map.of("bootstrap.servers", "127.0.0.1:" + port);
    try (var _ = NoOpCluster.start(/* nodeCount= */ 1, port, null, AccessPolicy.EMPTY);
        var admin = Admin.create(settings);
        var producer =
            new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      admin.createTopics(List.of(new NewTopic("bench", 3, (short) -1))).all().get();

      for (int index = 0; index < 2; index++) {
        assertThat(producer.send(new ProducerRecord<>("bench", 2, null, "value")).get().offset())
            .isZero();
      }
    }
  }
}
