package io.flotilla.bench.load;

import io.flotilla.client.AppendResult;
import io.flotilla.client.Partition;
import io.flotilla.client.ReadRange;
import io.flotilla.client.RecordListener;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/** Drives the Java producer and consumer, with the settings of docs/development/benchmarking.md. */
final class StockDriver implements Driver {
  private final Map<String, Object> commonSettings;
  private final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();

  StockDriver(String bootstrapServers, BenchOptions options, List<String> topics)
      throws IOException {
    int requestTimeoutMillis = (int) options.requestTimeout.toMillis();
    commonSettings = StockCredentials.createSettings(options.credentials);
    commonSettings.putAll(
        Map.of(
            "bootstrap.servers",
            bootstrapServers,
            "request.timeout.ms",
            requestTimeoutMillis,
            "socket.connection.setup.timeout.ms",
            requestTimeoutMillis,
            "socket.connection.setup.timeout.max.ms",
            requestTimeoutMillis,
            "retry.backoff.ms",
            10,
            "retry.backoff.max.ms",
            100,
            "reconnect.backoff.ms",
            10,
            "reconnect.backoff.max.ms",
            100,
            "enable.metrics.push",
            false));
    Map<String, Object> settings = new HashMap<>(commonSettings);
    int appendTimeoutMillis = (int) options.appendTimeout.toMillis();
    settings.putAll(
        Map.of(
            "acks",
            "all",
            "enable.idempotence",
            true,
            "linger.ms",
            options.linger.toMillis(),
            "batch.size",
            options.batchBytes,
            "compression.type",
            options.compression,
            "delivery.timeout.ms",
            appendTimeoutMillis + (int) options.linger.toMillis(),
            "max.block.ms",
            appendTimeoutMillis));
    for (int index = 0; index < options.getLocalClientCount(); index++) {
      producers.add(
          new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer()));
      topics.forEach(producers.getLast()::partitionsFor);
    }
  }

  /** The Java producer does not say whether a failed record may be stored. */
  @Override
  public void append(
      int clientIndex, Partition partition, byte[] value, Consumer<AppendResult> callback) {
    try {
      var _ =
          producers
              .get(clientIndex)
              .send(
                  new ProducerRecord<>(partition.getTopic(), partition.getIndex(), null, value),
                  (metadata, exception) ->
                      callback.accept(
                          exception == null
                              ? new AppendResult.Acknowledged(metadata.offset())
                              : new AppendResult.OutcomeUnknown(exception.toString())));
    } catch (KafkaException exception) {
      callback.accept(new AppendResult.OutcomeUnknown(exception.toString()));
    }
  }

  @Override
  public TailReader startTailReader(
      List<ReadRange> ranges, RecordListener listener, Consumer<Throwable> failureListener) {
    var stopped = new AtomicBoolean();
    CompletableFuture<Void> task =
        CompletableFuture.runAsync(
            () -> {
              try {
                pollRecords(ranges, listener, stopped);
              } catch (RuntimeException exception) {
                failureListener.accept(exception);
              }
            },
            Thread.ofPlatform().name("bench-consumer").daemon()::start);
    return () -> {
      stopped.set(true);
      task.join();
    };
  }

  @Override
  public void close() {
    producers.forEach(producer -> producer.close(Duration.ofMillis(100)));
  }

  private void pollRecords(List<ReadRange> ranges, RecordListener listener, AtomicBoolean stopped) {
    Map<String, Object> settings = new HashMap<>(commonSettings);
    settings.putAll(
        Map.of("auto.offset.reset", "none", "fetch.max.wait.ms", 100, "max.poll.records", 10_000));
    Map<TopicPartition, ReadRange> rangesByName =
        ranges.stream()
            .collect(
                Collectors.toMap(
                    range ->
                        new TopicPartition(
                            range.partition().getTopic(), range.partition().getIndex()),
                    range -> range));
    try (var consumer =
        new KafkaConsumer<>(settings, new ByteBufferDeserializer(), new ByteBufferDeserializer())) {
      consumer.assign(rangesByName.keySet());
      rangesByName.forEach((name, range) -> consumer.seek(name, range.startOffset()));
      while (!stopped.get()) {
        for (ConsumerRecord<ByteBuffer, ByteBuffer> record :
            consumer.poll(Duration.ofMillis(100))) {
          ReadRange range =
              Objects.requireNonNull(
                  rangesByName.get(new TopicPartition(record.topic(), record.partition())));
          listener.onRecord(
              range.partition(),
              record.offset(),
              Objects.requireNonNullElseGet(record.value(), () -> ByteBuffer.allocate(0)));
        }
      }
    }
  }
}
