package io.flotilla.kafka.floor;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.security.AccessPolicy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NoOpClusterTest {
  @AutoClose private final Socket reservation = new Socket();

  @Test
  @Timeout(60)
  void acknowledgesEveryAppendAtOffsetZero() throws Exception {
    // The kernel assigns a bound port to no other socket, but lets the cluster listen on it.
    reservation.setReuseAddress(true);
    reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    int port = reservation.getLocalPort();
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
