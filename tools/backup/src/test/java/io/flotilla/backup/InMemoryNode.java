package io.flotilla.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.backup.store.BackupReader;
import io.flotilla.backup.store.DirectoryStore;
import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.backup.BackupResponse;
import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.CleanedOffsets;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicImport;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.security.AccessPolicy;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/** One node with at most one topic of one partition. Each batch has one record. */
final class InMemoryNode implements ClusterClient.NodeTransport {
  private static final Topic OFFSETS_TOPIC =
      new Topic(OffsetsTopic.NAME, UUID.randomUUID(), new int[] {0});

  final NavigableMap<Long, byte[]> batches = new TreeMap<>();
  static final Backup.AdminStateReader NO_ADMIN_STATE =
      () -> new Backup.AdminState(Map.of(), Set.of());

  long clusterId = 1;
  long startOffset;
  long endOffset;
  long publishedEndOffset;
  Topic topic;
  Map<PartitionKey, CommittedOffset> offsets;
  CleanedOffsets cleanedOffsets;
  Runnable beforeRead = () -> {};

  void appendValues(String... values) {
    for (String value : values) {
      ByteBuffer buffer =
          MemoryRecords.withRecords(
                  endOffset, Compression.NONE, new SimpleRecord(0, value.getBytes(UTF_8)))
              .buffer();
      batches.put(endOffset++, Utils.toArray(buffer));
    }
  }

  void expireBelow(long offset) {
    startOffset = offset;
    batches.headMap(offset).clear();
  }

  ClusterClient createClient() {
    return new ClusterClient(this, List.of("node:1"));
  }

  Backup openBackup(Path target) throws Exception {
    return new Backup(createClient(), new DirectoryStore(target), (_, _) -> {});
  }

  Backup.Result runBackup(Path target) throws Exception {
    try (Backup backup = openBackup(target)) {
      return backup.runBackup(NO_ADMIN_STATE);
    }
  }

  /** Restores the latest backup into this node, and returns the node. */
  InMemoryNode runRestore(Path target) throws Exception {
    return runRestore(target, /* number= */ null);
  }

  InMemoryNode runRestore(Path target, Long number) throws Exception {
    var reader = new BackupReader(new DirectoryStore(target));
    new Restore(
            createClient(),
            reader,
            BackupSelection.selectBackup(reader, number, Set.of()),
            (_, _) -> {})
        .runRestore(_ -> {});
    return this;
  }

  @Override
  public synchronized BackupResponse sendRequest(String address, BackupRequest request) {
    return switch (request) {
      case BackupRequest.ReadCatalog _ ->
          new BackupResponse.Catalog(
              clusterId,
              Stream.of(topic, offsets == null ? null : OFFSETS_TOPIC)
                  .filter(Objects::nonNull)
                  .toList(),
              AccessPolicy.EMPTY);
      case BackupRequest.ListGroups _ -> new BackupResponse.GroupIds(List.of("group"));
      case BackupRequest.ReadOffsets _ -> new BackupResponse.Offsets(offsets);
      case BackupRequest.ListRoutes _ ->
          new BackupResponse.Routes(
              List.of(new ClusterView.Broker(1, "node", 1, "")), Map.of(0, 1));
      case BackupRequest.ReadBounds _ -> readBatches(endOffset);
      case BackupRequest.ReadBatches read -> {
        beforeRead.run();
        yield readBatches(read.positions().getFirst().offset());
      }
      case BackupRequest.CreateTopics create -> {
        TopicService.NewTopic created = create.topics().getFirst();
        topic =
            new Topic(
                created.name(),
                UUID.randomUUID(),
                new int[] {0},
                created.retention(),
                new TopicImport(created.importId(), false, List.of(0)));
        yield new BackupResponse.Completed();
      }
      case BackupRequest.ImportBatches imports ->
          new BackupResponse.Imported(imports.imports().stream().map(this::importBatches).toList());
      case BackupRequest.PublishTopics publish -> {
        publishedEndOffset = publish.maxEndOffset();
        yield new BackupResponse.Completed();
      }
      default -> throw new UnsupportedOperationException(request.toString());
    };
  }

  private BackupResponse readBatches(long offset) {
    var bytes = new ByteArrayOutputStream();
    if (offset >= startOffset) {
      batches.tailMap(offset).values().stream().limit(3).forEach(bytes::writeBytes);
    }
    return new BackupResponse.Partitions(
        List.of(
            new BackupResponse.PartitionData(
                0,
                startOffset,
                endOffset,
                bytes.toByteArray(),
                cleanedOffsets,
                /* importedBounds= */ null)));
  }

  private BatchImport.Result importBatches(BatchImport batchImport) {
    assertThat(batchImport.findOffsetError()).isNull();
    if (batchImport.expectedEndOffset() == endOffset) {
      startOffset = endOffset == 0 ? batchImport.startOffset() : startOffset;
      endOffset = batchImport.endOffset();
      for (ByteBuffer source = ByteBuffer.wrap(batchImport.batches()); source.hasRemaining(); ) {
        byte[] batch =
            new byte[RecordBatches.getSizeBytes(batchImport.batches(), source.position())];
        source.get(batch);
        batches.put(RecordBatches.getBaseOffset(batch, 0), batch);
      }
    }
    return new BatchImport.Result(BatchImport.Outcome.OPEN, endOffset);
  }
}
