package io.flotilla.node.rollback;

import static io.flotilla.node.rollback.RunHistory.NO_START_ID;
import static java.util.Objects.requireNonNull;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.runtime.NodeRuntime;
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
 * Stores the {@link VerificationState}, the {@link StartRecord} and the {@link RunHistory} in the
 * data directory, and the latest start in the state directory and the {@link VolatileMarker}. All
 * methods block.
 *
 * <p>All of them have a random ID of the start. After a restore the WAL's sequence numbers repeat,
 * so the marker alone would accept a second backup that has a longer WAL than the first.
 */
public final class VerificationFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(VerificationFiles.class);
  private static final Codec<Verification> VERIFICATION_CODEC = Codec.create(Verification.class);
  private static final Codec<LastStart> LAST_START_CODEC = Codec.create(LastStart.class);
  private static final Codec<StartRecord> START_RECORD_CODEC = Codec.create(StartRecord.class);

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
  private final AtomicFile startRecordFile;
  private final String bootId;
  private final long startId;
  private long previousStartId = NO_START_ID;
  private RunHistory history = RunHistory.EMPTY;

  /** The last run of the stored history, if the volatile marker has matched it. */
  private long matchedStartId = NO_START_ID;

  private VerificationState initialState = VerificationState.CURRENT;
  private StartRecord initialRecord = StartRecord.INITIAL;
  private long previousCounter;
  private @Nullable StartRecord writtenRecord;
  private @Nullable VolatileMarker volatileMarker;
  private @Nullable VolatileMarker previousMarker;

  /**
   * Names a start at a new address until it joins. Its key is the address that the directory
   * stores, so the next start finds it at any address. Copies share it, so a mismatch is ignored.
   */
  private @Nullable VolatileMarker unjoinedMarker;

  public VerificationFiles(
      NodeRuntime runtime, String peerAddress, @Nullable String previousAddress)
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
    startRecordFile =
        new AtomicFile(runtime.getDataDisk(), "replicas/start", FileFormat.create("FLSC", 1));
    bootId = runtime.getBootId();
    startId = runtime.getRandom().nextLong(NO_START_ID + 1, Long.MAX_VALUE);
  }

  /** Reads the stored state, and extends it by what has happened since the previous start. */
  public void recoverState(long directoryId, WalRecovery.Opened opened) throws IOException {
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
    if (runIndex >= 0) {
      history = history.endRun(runIndex, lastSequence);
    }
    recoverStartRecord(provenCurrent);
    // A damaged history, or a state directory that is older than the data, proves nothing.
    if (runIndex >= 0
        && (markerAhead
            || (lastStart != null && !startMatched && !history.containsStart(lastStart.startId)))) {
      initialRecord = initialRecord.withRolledBack(UnverifiedReplicas.ALL);
    }

    if (restored || !(opened.markerMatches() || provenCurrent)) {
      LOGGER.warn(
          "The data directory can be a backup, so its replicas vote only after they have caught up"
              + " with the other voters: markerMatched={} startMatched={} volatileMarkerMatched={} copied={}",
          opened.markerMatches(),
          startMatched,
          matchedStartId != NO_START_ID,
          copied);
      initialState = VerificationState.UNKNOWN_AGE;
      return;
    }
    previousStartId = lastStart == null ? NO_START_ID : lastStart.startId;
    VerificationState state = stored == null ? VerificationState.CURRENT : stored.state;
    initialState = provenCurrent ? state : state.addReboot();
  }

  private void recoverStartRecord(boolean provenCurrent) throws IOException {
    StartRecord stored = readFile(startRecordFile, START_RECORD_CODEC);
    initialRecord = stored == null ? StartRecord.INITIAL : stored;
    if (!provenCurrent) {
      initialRecord = initialRecord.raiseCounter(/* peerCounter= */ 0, runtime);
    }
    previousCounter = (stored == null ? initialRecord : stored).startCounter();
  }

  /** Returns whether this start has found signs of a restore. */
  public boolean canBeBackup() {
    return initialState.equals(VerificationState.UNKNOWN_AGE);
  }

  /** Precedes the first message of any replica. Without {@link #recoverState}, the WAL is new. */
  public void recordStart(WalIdentity identity, long lastSequence) throws IOException {
    if (volatileMarker == null) {
      volatileMarker = new VolatileMarker(runtime, identity.directoryId(), peerAddress);
    }
    if (matchedStartId != NO_START_ID) {
      volatileMarker.recordStart(startId, matchedStartId, lastSequence);
    }
    history = history.beginRun(startId);
    historyFiles.writeHistory(identity.clusterId(), history);
    writeState(identity.clusterId(), initialState, initialRecord);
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
  public void supersedePreviousMarker() {
    if (previousMarker != null) {
      previousMarker.supersede(startId);
    }
  }

  /** Returns the history at {@link #recordStart}. */
  RunHistory getHistory() {
    return history;
  }

  VerificationState getInitialState() {
    return initialState;
  }

  StartRecord getInitialRecord() {
    return initialRecord;
  }

  /** Returns the start counter of the previous run, or the present one if that is unknown. */
  long getPreviousCounter() {
    return previousCounter;
  }

  /** Requires {@link #recordStart}. */
  VolatileMarker getVolatileMarker() {
    return requireNonNull(volatileMarker);
  }

  /** The state comes first: a raised counter ends the evidence that the peers have against it. */
  void writeState(long clusterId, VerificationState state, StartRecord startRecord)
      throws IOException {
    verificationFile.write(
        clusterId, VERIFICATION_CODEC.encode(new Verification(startId, previousStartId, state)));
    if (!startRecord.equals(writtenRecord)) {
      startRecordFile.write(clusterId, START_RECORD_CODEC.encode(startRecord));
      writtenRecord = startRecord;
    }
  }

  static <T> @Nullable T readFile(AtomicFile file, Codec<T> codec) throws IOException {
    return file.read() instanceof AtomicFile.Present present
        ? codec.decode(present.contents())
        : null;
  }
}
