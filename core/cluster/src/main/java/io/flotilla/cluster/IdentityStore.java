package io.flotilla.cluster;

import static io.flotilla.common.messaging.Messenger.NO_CLUSTER;

import io.flotilla.cluster.protocol.BootstrapRecord;
import io.flotilla.common.codec.Codec;
import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.schema.FormatVersion;
import io.flotilla.schema.Since;
import io.flotilla.storage.file.AtomicFile;
import io.flotilla.storage.file.FileFormat;
import io.flotilla.storage.file.MirroredFile;
import java.io.IOException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's identity on both disks.
 *
 * <p>The data disk has the directory ID and the founding record. The state disk has the votes of
 * init, which must outlive an emptied data directory. Both have the node ID and the cluster ID. A
 * join writes the data disk first, so a cluster ID on the state disk alone proves that the data
 * directory was emptied or rolled back.
 *
 * <p>A node reads the data disk's file before any other. So the version in its header is what makes
 * an older release refuse the whole directory.
 */
final class IdentityStore {
  private record DataIdentity(
      int nodeId,
      long directoryId,
      @Nullable BootstrapRecord bootstrapRecord,
      @Since(2) int formatVersion) {}

  private record StateIdentity(int nodeId, InitAcceptor.State initState) {}

  private record Stored<T>(
      long clusterId, int version, @Nullable T value, @Nullable String corruption) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(IdentityStore.class);
  private static final Codec<DataIdentity> DATA_CODEC = Codec.create(DataIdentity.class);
  private static final Codec<StateIdentity> STATE_CODEC = Codec.create(StateIdentity.class);

  private final int nodeId;
  private final Disk dataDisk;
  private final MirroredFile stateFile;
  private final IoExecutor executor;
  private long clusterId;
  private long directoryId;
  private boolean stateFileMissing;

  /** 0 before the first join, and at version 1. */
  private int formatVersion;

  private int requiredFormatVersion = FormatVersion.FIRST;
  private @Nullable BootstrapRecord bootstrapRecord;
  private InitAcceptor.State initState = InitAcceptor.State.INITIAL;

  private IdentityStore(int nodeId, NodeRuntime runtime, IoExecutor executor) {
    this.nodeId = nodeId;
    this.dataDisk = runtime.getDataDisk();
    this.stateFile =
        new MirroredFile(runtime.getStateDisk(), "membership", FileFormat.create("FMEM", 1));
    this.executor = executor;
  }

  static IdentityStore recover(int nodeId, NodeRuntime runtime, IoExecutor executor)
      throws IOException {
    IdentityStore store = new IdentityStore(nodeId, runtime, executor);
    store.load(runtime.getRandom());
    return store;
  }

  long getClusterId() {
    return clusterId;
  }

  long getDirectoryId() {
    return directoryId;
  }

  @Nullable BootstrapRecord findBootstrapRecord() {
    return bootstrapRecord;
  }

  InitAcceptor.State getInitState() {
    return initState;
  }

  /** Blocks. */
  void renewDirectoryId(RandomGenerator random) throws IOException {
    directoryId = random.nextLong(1, Long.MAX_VALUE);
    createDataFile(requiredFormatVersion).write(clusterId, DATA_CODEC.encode(createDataIdentity()));
  }

  /** Takes effect at once; {@code onDurable} follows. */
  void saveInitState(InitAcceptor.State state, Runnable onDurable) {
    initState = state;
    write(stateFile, STATE_CODEC, new StateIdentity(nodeId, state), onDurable);
  }

  /** Takes effect at once; {@code onDurable} follows. */
  void saveBootstrapRecord(BootstrapRecord newBootstrapRecord, Runnable onDurable) {
    clusterId = newBootstrapRecord.clusterId();
    bootstrapRecord = newBootstrapRecord;
    saveFormatVersion(Math.max(formatVersion, FormatVersion.MIN_RUNNING));
    saveInitState(InitAcceptor.State.INITIAL, onDurable);
  }

  int getFormatVersion() {
    return formatVersion;
  }

  /** Records the cluster's format version. */
  void saveFormatVersion(int version) {
    formatVersion = version;
    requireFormatVersion(version, () -> {});
  }

  /** Runs {@code onDurable} once all earlier changes are durable. */
  void waitForWrites(Runnable onDurable) {
    executor.submit(() -> onDurable, Runnable::run);
  }

  /** Makes releases without support for {@code version} refuse the data directory. */
  void requireFormatVersion(int version, Runnable onDurable) {
    requiredFormatVersion = Math.max(requiredFormatVersion, version);
    writeDataFile(onDurable);
  }

  private void writeDataFile(Runnable onDurable) {
    write(createDataFile(requiredFormatVersion), DATA_CODEC, createDataIdentity(), onDurable);
  }

  private MirroredFile createDataFile(int version) {
    return new MirroredFile(dataDisk, "identity", FileFormat.create("FIDN", version));
  }

  private DataIdentity createDataIdentity() {
    return new DataIdentity(nodeId, directoryId, bootstrapRecord, formatVersion);
  }

  private <T> void write(MirroredFile file, Codec<T> codec, T value, Runnable onDurable) {
    long fileClusterId = clusterId;
    executor.submit(
        () -> {
          file.write(fileClusterId, codec.encode(value));
          return value;
        },
        _ -> onDurable.run());
  }

  private void load(RandomGenerator random) throws IOException {
    Stored<DataIdentity> data = read(createDataFile(FormatVersion.LATEST), DATA_CODEC);
    Stored<StateIdentity> state = read(stateFile, STATE_CODEC);
    if (data.value != null) {
      checkNodeId("--data-directory", data.value.nodeId);
    }
    if (state.value != null) {
      checkNodeId("--state-directory", state.value.nodeId);
      initState = state.value.initState;
    }
    clusterId = data.clusterId != NO_CLUSTER ? data.clusterId : state.clusterId;
    if (state.clusterId != NO_CLUSTER && state.clusterId != clusterId) {
      throw new IOException(
          "--data-directory belongs to cluster %x, but --state-directory to cluster %x. Use the state directory of this data directory, or an empty one."
              .formatted(clusterId, state.clusterId));
    }
    checkCorruption("--data-directory", data.corruption);
    checkCorruption("--state-directory", state.corruption);
    if (data.value != null && data.clusterId == clusterId) {
      directoryId = data.value.directoryId;
      bootstrapRecord = data.value.bootstrapRecord;
      formatVersion = Math.max(formatVersion, data.value.formatVersion);
      requiredFormatVersion = data.version;
    } else {
      renewDirectoryId(random);
    }
    if (state.clusterId != clusterId) {
      initState = InitAcceptor.State.INITIAL;
      stateFileMissing = true;
    }
  }

  /** Returns whether the state directory has never been used with this data directory. */
  boolean isStateFileMissing() {
    return stateFileMissing;
  }

  /** Blocks. */
  void createMissingStateFile() throws IOException {
    if (stateFileMissing) {
      stateFile.write(clusterId, STATE_CODEC.encode(new StateIdentity(nodeId, initState)));
      stateFileMissing = false;
    }
  }

  private void checkNodeId(String option, int storedNodeId) throws IOException {
    if (storedNodeId != nodeId) {
      throw new IOException(
          "--node-id is %d, but %s belongs to node %d. Use --node-id %d or another directory."
              .formatted(nodeId, option, storedNodeId, storedNodeId));
    }
  }

  /** Without the other file's cluster ID, a former member could take part in a new init. */
  private void checkCorruption(String option, @Nullable String corruption) throws IOException {
    if (corruption == null) {
      return;
    }
    if (clusterId == NO_CLUSTER) {
      throw new IOException(
          "The identity in %s is corrupt (%s). Delete that file and restart the node."
              .formatted(option, corruption));
    }
    LOGGER.warn("Replacing the corrupt identity in {}: {}", option, corruption);
  }

  private static <T> Stored<T> read(MirroredFile file, Codec<T> codec) throws IOException {
    return switch (file.read()) {
      case AtomicFile.Absent _ -> new Stored<T>(NO_CLUSTER, 0, null, null);
      case AtomicFile.Corrupt corrupt -> new Stored<T>(NO_CLUSTER, 0, null, corrupt.reason());
      case AtomicFile.Present present ->
          new Stored<T>(
              present.clusterId(), present.version(), codec.decode(present.contents()), null);
    };
  }
}
