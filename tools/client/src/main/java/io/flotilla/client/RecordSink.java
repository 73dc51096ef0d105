package io.flotilla.client;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.Utils;

/** Takes the parsed records of a read, and passes on the fields that its receiver needs. */
@FunctionalInterface
interface RecordSink {
  void acceptRecord(Partition partition, Record record);

  /** Copies nothing. A null value is passed as an empty one. */
  static RecordSink createForValues(RecordListener listener) {
    return (partition, record) ->
        listener.onRecord(
            partition,
            record.offset(),
            record.hasValue() ? record.value() : ByteBuffer.allocate(0));
  }

  static RecordSink createForRecords(Consumer<StoredRecord> listener) {
    return (partition, record) ->
        listener.accept(
            new StoredRecord(
                partition,
                record.offset(),
                record.timestamp(),
                Utils.toNullableArray(record.key()),
                Utils.toNullableArray(record.value()),
                Stream.of(record.headers())
                    .map(header -> new StoredRecord.Header(header.key(), header.value()))
                    .toList()));
  }
}
