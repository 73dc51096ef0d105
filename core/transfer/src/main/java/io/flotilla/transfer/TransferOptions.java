package io.flotilla.transfer;

import io.flotilla.common.runtime.ClusterSetting;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Limits of a {@link SegmentTransfer}.
 *
 * @param chunkBytes the size of a response, exceeded by at most one block
 * @param maxWindowBytes the bytes that are requested and not received yet, over all downloads.
 *     Twice as many can be requested and not stored yet
 * @param syncBytes the bytes that a download stores between two syncs, which make it resumable
 * @param minBytesPerSecond the rate that delay feedback never goes below
 * @param maxBytesPerSecond the cap on the rate above the live append rate, or 0 for none
 * @param targetDelayNanos the foreground delay above the baseline that transfers may cause
 * @param probeIntervalNanos the interval of delay probes and rate adjustments
 * @param baselineIntervalNanos the interval of the pauses in which the baseline is measured again
 * @param requestTimeoutNanos the timeout of one chunk request
 * @param readTimeoutNanos the time after which a remote read also asks the next source
 * @param retryDelayNanos the wait after all sources have failed
 * @param blobExpiryNanos the time without a request after which an offered blob is dropped
 */
public record TransferOptions(
    int chunkBytes,
    long maxWindowBytes,
    long syncBytes,
    long minBytesPerSecond,
    long maxBytesPerSecond,
    long targetDelayNanos,
    long probeIntervalNanos,
    long baselineIntervalNanos,
    long requestTimeoutNanos,
    long readTimeoutNanos,
    long retryDelayNanos,
    long blobExpiryNanos) {
  public static TransferOptions createDefault() {
    return new TransferOptions(
        512 << 10,
        4 << 20,
        64 << 20,
        512 << 10,
        ClusterSetting.MAX_TRANSFER_RATE.getDefaultValue(),
        TimeUnit.MILLISECONDS.toNanos(1),
        TimeUnit.MILLISECONDS.toNanos(10),
        TimeUnit.SECONDS.toNanos(5),
        TimeUnit.SECONDS.toNanos(2),
        TimeUnit.MILLISECONDS.toNanos(300),
        TimeUnit.MILLISECONDS.toNanos(200),
        TimeUnit.SECONDS.toNanos(30));
  }

  /** Returns limits that a simulation reaches with a few kilobytes of data. */
  public static TransferOptions createSmall(RandomGenerator random) {
    int chunkBytes = 512 << random.nextInt(5);
    return new TransferOptions(
        chunkBytes,
        (long) chunkBytes << random.nextInt(1, 5),
        2048L << random.nextInt(5),
        256 << 10,
        0,
        TimeUnit.MILLISECONDS.toNanos(1),
        TimeUnit.MILLISECONDS.toNanos(20),
        TimeUnit.SECONDS.toNanos(2),
        TimeUnit.MILLISECONDS.toNanos(500),
        TimeUnit.MILLISECONDS.toNanos(200),
        TimeUnit.MILLISECONDS.toNanos(100),
        TimeUnit.SECONDS.toNanos(5));
  }

  public TransferOptions withMaxBytesPerSecond(long cap) {
    return new TransferOptions(
        chunkBytes,
        maxWindowBytes,
        syncBytes,
        minBytesPerSecond,
        cap,
        targetDelayNanos,
        probeIntervalNanos,
        baselineIntervalNanos,
        requestTimeoutNanos,
        readTimeoutNanos,
        retryDelayNanos,
        blobExpiryNanos);
  }
}
