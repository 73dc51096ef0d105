package io.flotilla.node.replica;

import static io.flotilla.node.replica.RunHistory.NO_START_ID;
import static java.util.Objects.requireNonNull;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.raft.DiskStatus;
import io.flotilla.storage.file.AtomicFile;
import io.flotilla.storage.file.FileFormat;
import io.flotilla.storage.wal.WalIdentity;
import io.flotilla.storage.wal.WalRecovery;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the {@link VerificationState} and the {@link RunHistory} in the data directory, and the
 * latest start in the state directory and the {@link VolatileMarker}. All methods block.
 *
 * <p>All of them have a random ID of the start. After a restore the WAL's sequence numbers repeat,
 * so the marker alone would accept a second backup that has a longer WAL than the first.
 */
final class VerificationFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(VerificationFiles.class);
  private static final Codec<Verification> VERIFICATION_CODEC = Codec.create(Verification.class);
  private static final Codec<LastStart> LAST_START_CODEC = Codec.create(LastStart.class);

  /** The state directory keeps {@code previousStartId} if a crash separates the two writes. */
  private record Verification(long startId, long previousStartId, VerificationState state) {
    boolean matchesStart(LastStart start) {
      return start.startId == startId || start.startId == previousStartId;
    }
  }

  private record LastStart(long directoryId, long startId, String bootId) {}

  private final NodeRuntime runtime;
  private final String peerAddress;
  private final @Nullable String previousAddress;
  private final RunHistoryFiles historyFiles;
  private final AtomicFile verificationFile;
  private final AtomicFile lastStartFile;
  private final String bootId;
  private final long startId;
  private long previousStartId = NO_START_ID;
  private RunHistory history = RunHistory.EMPTY;

  /** The last run of the stored history, if the volatile marker has matched it. */
  private long matchedStartId = NO_START_ID;

  private boolean comparableWithWitnesses;
  private @Nullable VolatileMarker volatileMarker;
  private @Nullable VolatileMarker previousMarker;

  /**
   * Names a start at a new address until it joins. Its key is the address that the directory
   * stores, so the next start finds it at any address. Copies share it, so a mismatch is ignored.
   */
  private @Nullable VolatileMarker unjoinedMarker;

  VerificationFiles(NodeRuntime runtime, String peerAddress, @Nullable String previousAddress)
      throws IOException {
    this.runtime = runtime;
    this.peerAddress = peerAddress;
    this.previousAddress = previousAddress;
    historyFiles = new RunHistoryFiles(runtime.getDataDisk());
    verificationFile =
        new AtomicFile(
            runtime.getDataDisk(), "replicas/verification", FileFormat.create("FLVF", 1));
    lastStartFile =
        new AtomicFile(runtime.getStateDisk(), "last-start", FileFormat.create("FLST", 1));
    bootId = runtime.getBootId();
    startId = runtime.getRandom().nextLong(NO_START_ID + 1, Long.MAX_VALUE);
  }

  /** Returns the stored state, extended by what has happened since the previous start. */
  VerificationState recoverState(
      long directoryId, WalRecovery.Opened opened, List<Manifest> manifests) throws IOException {
    Verification stored = readFile(verificationFile, VERIFICATION_CODEC);
    LastStart lastStart = readFile(lastStartFile, LAST_START_CODEC);
    if (lastStart != null && lastStart.directoryId != directoryId) {
      lastStart = null;
    }
    history = historyFiles.readHistory();
    volatileMarker = new VolatileMarker(runtime, directoryId, peerAddress);
    List<VolatileMarker> markers = List.of(volatileMarker);
    if (previousAddress != null) {
      previousMarker = new VolatileMarker(runtime, directoryId, previousAddress);
      markers =
          volatileMarker.isSuperseded()
              ? List.of(previousMarker)
              : List.of(volatileMarker, previousMarker);
    }
    long lastSequence = opened.wal().getDurableSequence();
    String storedAddress = previousAddress == null ? peerAddress : previousAddress;
    var lastUnjoined = new VolatileMarker(runtime, directoryId, storedAddress + "-unjoined");
    if (lastUnjoined.matchesDirectory(history.getLastStartId(), lastSequence)) {
      matchedStartId = history.getLastStartId();
    }
    unjoinedMarker = previousAddress == null ? null : lastUnjoined;
    boolean markerAhead = false;
    for (VolatileMarker marker : markers) {
      if (marker.matchesDirectory(history.getLastStartId(), lastSequence)) {
        matchedStartId = history.getLastStartId();
      } else if (marker.isPresent() && !marker.precedesLastRun(history)) {
        markerAhead = true;
      }
    }
    if (markerAhead) {
      matchedStartId = NO_START_ID;
    }
    // The history lacks a run of release 0.1 or 0.2, which writes no volatile marker either.
    int runIndex = stored == null ? -1 : history.findRunIndex(stored.startId);
    boolean provenCurrent = matchedStartId != NO_START_ID && runIndex >= 0;
    boolean startMatched = lastStart == null || (stored != null && stored.matchesStart(lastStart));
    boolean copied =
        runIndex >= 0 && !(provenCurrent && opened.markerMatches()) && !historyFiles.isOriginal();
    boolean restored = copied || !startMatched || markerAhead;
    VerificationState state = stored == null ? VerificationState.CURRENT : stored.state;

    comparableWithWitnesses = runIndex >= 0 && !restored;
    history =
        history.withAttestableReplicas(
            comparableWithWitnesses
                ? listAttestableReplicas(manifests, state, /* verified= */ false)
                : List.of());
    boolean unconfirmed = comparableWithWitnesses && !provenCurrent;
    if (runIndex >= 0) {
      history = history.endRun(runIndex, lastSequence, unconfirmed);
    }
    if (unconfirmed) {
      history =
          history.withAttestableReplicas(
              listAttestableReplicas(manifests, state, /* verified= */ true));
    }

    if (restored || !(opened.markerMatches() || provenCurrent)) {
      LOGGER.warn(
          "The data directory can be a backup, so its replicas vote only after they have caught up"
              + " with the other voters: markerMatched={} startMatched={} volatileMarkerMatched={} copied={}",
          opened.markerMatches(),
          startMatched,
          matchedStartId != NO_START_ID,
          copied);
      return VerificationState.UNKNOWN_AGE;
    }
    previousStartId = lastStart == null ? NO_START_ID : lastStart.startId;
    boolean upgradedWithoutReboot =
        runIndex < 0 && lastStart != null && lastStart.bootId.equals(bootId);
    return provenCurrent || upgradedWithoutReboot ? state : state.addReboot();
  }

  /** Precedes the first message of any replica. */
  void recordStart(WalIdentity identity, long lastSequence, VerificationState state)
      throws IOException {
    if (volatileMarker == null) {
      volatileMarker = new VolatileMarker(runtime, identity.directoryId(), peerAddress);
    }
    if (matchedStartId != NO_START_ID) {
      volatileMarker.recordStart(startId, matchedStartId, lastSequence);
    }
    history = history.beginRun(startId);
    writeHistory(identity.clusterId(), history);
    writeState(identity.clusterId(), state);
    lastStartFile.write(
        identity.clusterId(),
        LAST_START_CODEC.encode(new LastStart(identity.directoryId(), startId, bootId)));
    volatileMarker.recordStart(startId, NO_START_ID, lastSequence);
    if (unjoinedMarker != null) {
      unjoinedMarker.recordStart(startId, NO_START_ID, lastSequence);
    }
  }

  /** Must precede the first message of any replica. Does not block. */
  void supersedeUnjoinedMarker() {
    if (unjoinedMarker != null) {
      unjoinedMarker.supersede(startId);
    }
  }

  /** Makes a directory that starts at the previous address count as restored. Does not block. */
  void supersedePreviousMarker() {
    if (previousMarker != null) {
      previousMarker.supersede(startId);
    }
  }

  /** Returns the history at {@link #recordStart}. */
  RunHistory getHistory() {
    return history;
  }

  /** Returns whether the history has the previous run, and no rollback is known yet. */
  boolean isComparableWithWitnesses() {
    return comparableWithWitnesses;
  }

  /** Requires {@link #recordStart}. */
  VolatileMarker getVolatileMarker() {
    return requireNonNull(volatileMarker);
  }

  void writeHistory(long clusterId, RunHistory updated) throws IOException {
    historyFiles.writeHistory(clusterId, updated);
  }

  void writeState(long clusterId, VerificationState state) throws IOException {
    verificationFile.write(
        clusterId, VERIFICATION_CODEC.encode(new Verification(startId, previousStartId, state)));
  }

  /**
   * Returns the attestable replicas that are still unverified, and if {@code verified} the current
   * ones.
   */
  private List<Long> listAttestableReplicas(
      List<Manifest> manifests, VerificationState state, boolean verified) {
    return manifests.stream()
        .filter(
            manifest ->
                state.getStatus(manifest.groupId(), manifest.member().replicaId())
                        == DiskStatus.CURRENT
                    ? verified
                    : history.attestableReplicaIds().contains(manifest.member().replicaId()))
        .map(manifest -> manifest.member().replicaId())
        .toList();
  }

  static <T> @Nullable T readFile(AtomicFile file, Codec<T> codec) throws IOException {
    return file.read() instanceof AtomicFile.Present present
        ? codec.decode(present.contents())
        : null;
  }
}
