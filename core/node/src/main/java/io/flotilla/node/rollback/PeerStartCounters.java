package io.flotilla.node.rollback;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.Lane;
import io.flotilla.storage.file.AtomicFile;
import io.flotilla.storage.file.FileFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Stores the highest start counter of each peer's data directory; see {@link StartRegistration}.
 */
final class PeerStartCounters {
  static final Endpoint<Registration, Acknowledgment> REGISTER_START =
      Endpoint.create("register-start", Lane.CONTROL, Registration.class, Acknowledgment.class);
  private static final Codec<Counters> CODEC = Codec.create(Counters.class);

  record Registration(long directoryId, long startCounter) {}

  /**
   * The peer has durably stored at least the registered counter.
   *
   * @param otherCounter the highest counter of the directory that it knows besides that one, or 0
   */
  record Acknowledgment(long otherCounter) {}

  /** {@code previous} gives a repeated registration the same answer. */
  private record Counter(long highest, long previous) {
    static final Counter NONE = new Counter(0, 0);
  }

  private record Counters(Map<Long, Counter> countersByDirectory) {}

  private final Messenger messenger;
  private final IoExecutor executor;
  private final AtomicFile file;
  private final Map<Long, Counter> countersByDirectory;
  private final List<Runnable> nextWriteCallbacks = new ArrayList<>();
  private Map<Long, Counter> durableCounters;
  private boolean writePending;

  /** Reads the file. Blocks. */
  PeerStartCounters(Messenger messenger, Disk disk, IoExecutor executor) throws IOException {
    this.messenger = messenger;
    this.executor = executor;
    file = new AtomicFile(disk, "replicas/peer-starts", FileFormat.create("FLPS", 1));
    Counters stored = VerificationFiles.readFile(file, CODEC);
    durableCounters = stored == null ? Map.of() : stored.countersByDirectory;
    countersByDirectory = new TreeMap<>(durableCounters);
  }

  void serveRegistrations() {
    messenger.serve(REGISTER_START, (_, request, responder) -> registerStart(request, responder));
  }

  private void registerStart(Registration request, Consumer<Acknowledgment> responder) {
    Counter known = countersByDirectory.getOrDefault(request.directoryId, Counter.NONE);
    var acknowledgment =
        new Acknowledgment(request.startCounter == known.highest ? known.previous : known.highest);
    if (request.startCounter > known.highest) {
      countersByDirectory.put(
          request.directoryId, new Counter(request.startCounter, known.highest));
    }
    if (request.startCounter
        <= durableCounters.getOrDefault(request.directoryId, Counter.NONE).highest) {
      responder.accept(acknowledgment);
    } else {
      nextWriteCallbacks.add(() -> responder.accept(acknowledgment));
      writeCounters();
    }
  }

  /** The registrations during one write share the next one. */
  private void writeCounters() {
    if (writePending || nextWriteCallbacks.isEmpty()) {
      return;
    }
    writePending = true;
    List<Runnable> callbacks = List.copyOf(nextWriteCallbacks);
    nextWriteCallbacks.clear();
    var counters = new Counters(new TreeMap<>(countersByDirectory));
    long clusterId = messenger.getClusterId();
    executor.submit(
        () -> {
          file.write(clusterId, CODEC.encode(counters));
          return counters;
        },
        written -> {
          writePending = false;
          durableCounters = written.countersByDirectory;
          callbacks.forEach(Runnable::run);
          writeCounters();
        });
  }
}
