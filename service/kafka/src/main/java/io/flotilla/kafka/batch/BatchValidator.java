package io.flotilla.kafka.batch;

import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.RecordBatches;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.SnappyError;

/**
 * Checks that a batch can be stored. Offsets are assigned from the record count in the header, so
 * they are dense only if the records agree with it. Every record is parsed, because a malformed one
 * would stop all consumers of the partition. Not thread-safe.
 */
public final class BatchValidator {
  static final byte MAGIC = 2;

  private static final int MAGIC_POSITION = 16;
  private static final int ATTRIBUTES_POSITION = 21;
  private static final int LAST_OFFSET_DELTA_POSITION = 23;
  private static final int WINDOW_BYTES = 16 * 1024;

  private final byte[] window = new byte[WINDOW_BYTES];
  private final BufferSupplier decompressionBuffers = BufferSupplier.create();
  private @Nullable ZstdDecoder zstdDecoder;

  /** Receives each record after it has been parsed. */
  private interface RecordVisitor {
    void visitRecord(int offsetDelta, boolean hasKey, long timestamp) throws InvalidBatchException;
  }

  /** The highest timestamp of the records that were parsed last. */
  private long maxTimestamp;

  /**
   * Throws unless {@code batch} is exactly one valid batch. Corrects the highest timestamp in its
   * header, which lookups rely on and some clients leave unset.
   *
   * @return the number of bytes decompressed, or 0 if the batch is not compressed
   */
  public long validateBatch(byte[] batch, long maxDecompressedBytes) throws InvalidBatchException {
    return validateBatch(batch, maxDecompressedBytes, BatchRules.DEFAULT);
  }

  /** Also throws if {@code batch} violates {@code rules}. */
  public long validateBatch(byte[] batch, long maxDecompressedBytes, BatchRules rules)
      throws InvalidBatchException {
    return checkBatch(batch, maxDecompressedBytes, rules, /* sparse= */ false);
  }

  /** A {@code sparse} batch can lack records between its offsets, as in a compacted log. */
  private long checkBatch(byte[] batch, long maxDecompressedBytes, BatchRules rules, boolean sparse)
      throws InvalidBatchException {
    checkEnvelope(batch, rules.maxBatchBytes());
    checkHeader(batch, sparse);
    long decompressedBytes = parseRecords(batch, maxDecompressedBytes, null, rules::checkRecord);
    if (RecordBatches.getMaxTimestamp(batch, 0) != maxTimestamp) {
      RecordBatches.setMaxTimestamp(batch, maxTimestamp);
    }
    return decompressedBytes;
  }

  /**
   * Validates the batches and offsets of an import, and removes the producer from each batch. This
   * cluster can issue the same producer ID, and would take such a batch for one of that producer.
   */
  public void prepareImport(BatchImport batchImport) throws InvalidBatchException {
    byte[] batches = batchImport.batches();
    for (int position = 0; position < batches.length; ) {
      if (!RecordBatches.isIntact(batches, position, batches.length)) {
        throw new InvalidBatchException(
            "An imported batch is damaged: partitionId=%d position=%d"
                .formatted(batchImport.partitionId(), position));
      }
      byte[] batch =
          Arrays.copyOfRange(
              batches, position, position + RecordBatches.getSizeBytes(batches, position));
      // The source can have stored the batch under a higher limit than this node's.
      var _ =
          checkBatch(
              batch,
              /* maxDecompressedBytes= */ Integer.MAX_VALUE,
              BatchRules.DEFAULT,
              /* sparse= */ true);
      RecordBatches.clearProducer(batch);
      System.arraycopy(batch, 0, batches, position, batch.length);
      position += batch.length;
    }
    String error = batchImport.findOffsetError();
    if (error != null) {
      throw new InvalidBatchException(error);
    }
  }

  /** Returns the highest timestamp of a stored batch's records from {@code minOffset} on. */
  public long computeMaxTimestamp(byte[] batch, long minOffset) throws InvalidBatchException {
    long baseOffset = RecordBatches.getBaseOffset(batch, 0);
    var result = new AtomicLong(Long.MIN_VALUE);
    long _ =
        parseRecords(
            batch,
            /* maxDecompressedBytes= */ Integer.MAX_VALUE,
            null,
            (offsetDelta, _, timestamp) -> {
              if (baseOffset + offsetDelta >= minOffset) {
                result.accumulateAndGet(timestamp, Math::max);
              }
            });
    return result.get();
  }

  InputStream openRecords(byte[] batch) throws InvalidBatchException {
    return Codecs.openRecordStream(batch, decompressionBuffers, this::getZstdDecoder);
  }

  /** Returns a digest of the keys, values and headers of a valid batch, without its timestamps. */
  public byte[] digestRecords(byte[] batch, long maxDecompressedBytes)
      throws InvalidBatchException {
    MessageDigest digest = createDigest();
    long _ = parseRecords(batch, maxDecompressedBytes, digest, (_, _, _) -> {});
    return digest.digest();
  }

  /**
   * Returns whether {@code batch} can begin with a suffix of {@code storedBatch}: its first record
   * and the last stored one are in both, with equal timestamps.
   */
  public boolean hasOverlap(byte[] storedBatch, byte[] batch, long maxDecompressedBytes)
      throws InvalidBatchException {
    var firstDigest = new AtomicReference<byte @Nullable []>();
    digestEachRecord(
        batch, maxDecompressedBytes, digest -> firstDigest.compareAndSet(null, digest));
    var lastStoredDigest = new AtomicReference<byte @Nullable []>();
    digestEachRecord(storedBatch, maxDecompressedBytes, lastStoredDigest::set);
    return containsRecord(storedBatch, maxDecompressedBytes, firstDigest.get())
        && containsRecord(batch, maxDecompressedBytes, lastStoredDigest.get());
  }

  private boolean containsRecord(
      byte[] batch, long maxDecompressedBytes, byte @Nullable [] recordDigest)
      throws InvalidBatchException {
    var found = new AtomicBoolean();
    digestEachRecord(
        batch,
        maxDecompressedBytes,
        digest -> found.compareAndSet(false, Arrays.equals(digest, recordDigest)));
    return found.get();
  }

  private void digestEachRecord(byte[] batch, long maxDecompressedBytes, Consumer<byte[]> consumer)
      throws InvalidBatchException {
    MessageDigest digest = createDigest();
    ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES);
    long _ =
        parseRecords(
            batch,
            maxDecompressedBytes,
            digest,
            (_, _, timestamp) ->
                consumer.accept(digest.digest(buffer.putLong(0, timestamp).array())));
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Sets {@link #maxTimestamp}, and returns the number of bytes decompressed. */
  private long parseRecords(
      byte[] batch,
      long maxDecompressedBytes,
      @Nullable MessageDigest digest,
      RecordVisitor visitor)
      throws InvalidBatchException {
    try {
      if (Codecs.getCodec(batch, 0) == Codecs.NONE) {
        checkRecords(new RecordCursor(batch, RecordBatches.HEADER_BYTES), batch, digest, visitor);
        return 0;
      }
      try (InputStream stream = openRecords(batch)) {
        var cursor = new RecordCursor(stream, window, maxDecompressedBytes);
        checkRecords(cursor, batch, digest, visitor);
        return cursor.getPosition();
      }
    } catch (IOException | RuntimeException e) {
      // The codec libraries report invalid input with unchecked exceptions of several types.
      throw new InvalidBatchException(
          "Cannot decompress the batch with codec=%d: %s".formatted(Codecs.getCodec(batch, 0), e));
    } catch (LinkageError | SnappyError | OutOfMemoryError e) {
      // For example, the native library of the codec cannot be loaded.
      throw new InvalidBatchException(
          Errors.UNKNOWN_SERVER_ERROR, "The server cannot decompress the batch: " + e);
    }
  }

  /** Created on first use, so that only zstd batches depend on the native library. */
  private ZstdDecoder getZstdDecoder() {
    if (zstdDecoder == null) {
      zstdDecoder = new ZstdDecoder();
    }
    return zstdDecoder;
  }

  private static void checkEnvelope(byte[] batch, int maxBatchBytes) throws InvalidBatchException {
    if (batch.length > maxBatchBytes) {
      throw new InvalidBatchException(
          Errors.MESSAGE_TOO_LARGE,
          "batchBytes=%d exceeds maxBatchBytes=%d".formatted(batch.length, maxBatchBytes));
    }
    if (batch.length > MAGIC_POSITION && batch[MAGIC_POSITION] != MAGIC) {
      throw new InvalidBatchException(
          "magic=%d is not supported; expected 2".formatted(batch[MAGIC_POSITION]));
    }
    if (batch.length < RecordBatches.HEADER_BYTES) {
      throw new InvalidBatchException(
          "batchBytes=%d is less than a batch header".formatted(batch.length));
    }
    if (RecordBatches.getSizeBytes(batch, 0) != batch.length) {
      throw new InvalidBatchException(
          "Expected exactly one batch per partition: declaredBytes=%d receivedBytes=%d"
              .formatted(RecordBatches.getSizeBytes(batch, 0), batch.length));
    }
    if (!RecordBatches.isIntact(batch, 0, batch.length)) {
      throw new InvalidBatchException(
          Errors.CORRUPT_MESSAGE,
          "The batch does not match its crc=%08x".formatted(RecordBatches.getCrc(batch, 0)));
    }
  }

  private static void checkHeader(byte[] batch, boolean sparse) throws InvalidBatchException {
    ByteBuffer header = ByteBuffer.wrap(batch);
    short attributes = header.getShort(ATTRIBUTES_POSITION);
    if ((attributes & ~Codecs.MASK) != 0) {
      throw new InvalidBatchException(
          "Transactional, control and log-append-time batches are not supported: attributes=0x%04x"
              .formatted(attributes));
    }
    int recordCount = RecordBatches.getRecordCount(batch, 0);
    int lastOffsetDelta = header.getInt(LAST_OFFSET_DELTA_POSITION);
    if (recordCount < 1
        || recordCount > RecordBatches.MAX_RECORD_COUNT
        || (sparse
            ? lastOffsetDelta < recordCount - 1 || lastOffsetDelta == Integer.MAX_VALUE
            : lastOffsetDelta != recordCount - 1)) {
      throw new InvalidBatchException(
          "Expected recordCount=%d to be between 1 and %d and one more than lastOffsetDelta=%d"
              .formatted(recordCount, RecordBatches.MAX_RECORD_COUNT, lastOffsetDelta));
    }
    long producerId = RecordBatches.getProducerId(batch, 0);
    short producerEpoch = RecordBatches.getProducerEpoch(batch, 0);
    int baseSequence = RecordBatches.getBaseSequence(batch, 0);
    if (producerId != RecordBatches.NO_PRODUCER_ID
        && (producerId < 0 || producerEpoch < 0 || baseSequence < 0)) {
      throw new InvalidBatchException(
          "Negative producer field: producerId=%d producerEpoch=%d baseSequence=%d"
              .formatted(producerId, producerEpoch, baseSequence));
    }
  }

  private void checkRecords(
      RecordCursor cursor, byte[] batch, @Nullable MessageDigest digest, RecordVisitor visitor)
      throws IOException, InvalidBatchException {
    int recordCount = RecordBatches.getRecordCount(batch, 0);
    long baseTimestamp = RecordBatches.getBaseTimestamp(batch, 0);
    cursor.setDigest(digest);
    maxTimestamp = Long.MIN_VALUE;
    long missingCount =
        RecordBatches.getEndOffset(batch, 0) - RecordBatches.getBaseOffset(batch, 0) - recordCount;
    int offsetDelta = -1;
    for (int recordIndex = 0; recordIndex < recordCount; recordIndex++) {
      if (cursor.isAtEnd()) {
        throw new InvalidBatchException(
            "The batch has %d records but recordCount=%d".formatted(recordIndex, recordCount));
      }
      offsetDelta =
          checkRecord(
              cursor,
              recordIndex,
              offsetDelta + 1,
              recordIndex + missingCount,
              baseTimestamp,
              visitor);
    }
    if (!cursor.isAtEnd()) {
      throw new InvalidBatchException(
          "The batch has more data after recordCount=%d records".formatted(recordCount));
    }
  }

  /**
   * Returns the offset delta. Both of its bounds are {@code recordIndex} unless the batch is
   * sparse.
   */
  private int checkRecord(
      RecordCursor cursor,
      int recordIndex,
      int minOffsetDelta,
      long maxOffsetDelta,
      long baseTimestamp,
      RecordVisitor visitor)
      throws IOException, InvalidBatchException {
    int declaredBytes = cursor.readVarint();
    long startPosition = cursor.getPosition();
    cursor.skipBytes(1); // Attributes.
    long timestamp = baseTimestamp + cursor.readVarlong();
    int offsetDelta = cursor.readVarint();
    if (offsetDelta < minOffsetDelta || offsetDelta > maxOffsetDelta) {
      throw new InvalidBatchException(
          "offsetDelta=%d differs from recordIndex=%d".formatted(offsetDelta, recordIndex));
    }
    int keyLength = cursor.readLength("keyLength", -1);
    cursor.skipBytes(keyLength);
    cursor.skipBytes(cursor.readLength("valueLength", -1));
    int headerCount = cursor.readLength("headerCount", 0);
    for (int i = 0; i < headerCount; i++) {
      cursor.skipBytes(cursor.readLength("headerKeyLength", 0));
      cursor.skipBytes(cursor.readLength("headerValueLength", -1));
    }
    long actualBytes = cursor.getPosition() - startPosition;
    if (actualBytes != declaredBytes) {
      throw new InvalidBatchException(
          "Wrong record length: recordIndex=%d declaredBytes=%d actualBytes=%d"
              .formatted(recordIndex, declaredBytes, actualBytes));
    }
    maxTimestamp = Math.max(maxTimestamp, timestamp);
    visitor.visitRecord(offsetDelta, keyLength >= 0, timestamp);
    return offsetDelta;
  }
}
