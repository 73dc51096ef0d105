package io.flotilla.storage.segment;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.storage.file.AtomicFile;
import io.flotilla.storage.file.FileFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/** A set of segments in a file, which is written in the background. Owned by the node thread. */
final class DurableSegmentSet {
  private record Contents(List<SegmentId> segmentIds) {}

  private static final Codec<Contents> CODEC = Codec.create(Contents.class);
  private static final FileFormat FORMAT = FileFormat.create("FLPR", 1);

  private final Set<SegmentId> segmentIds = new LinkedHashSet<>();
  private final AtomicFile file;
  private final IoExecutor executor;
  private final LongSupplier clusterId;
  private final List<Runnable> durabilityCallbacks = new ArrayList<>();
  private boolean writing;
  private boolean changedDuringWrite;

  /** Blocks. {@code name} is that of the file in the segments' directory. */
  DurableSegmentSet(Disk disk, String name, IoExecutor executor, LongSupplier clusterId)
      throws IOException {
    this.file = new AtomicFile(disk, SegmentFiles.DIRECTORY + "/" + name, FORMAT);
    this.executor = executor;
    this.clusterId = clusterId;
    if (file.read() instanceof AtomicFile.Present present) {
      segmentIds.addAll(CODEC.decode(present.contents()).segmentIds);
    }
  }

  List<SegmentId> listSegments() {
    return List.copyOf(segmentIds);
  }

  boolean containsSegment(SegmentId id) {
    return segmentIds.contains(id);
  }

  /** Runs {@code callback}, possibly at once, when all additions are durable. */
  void awaitDurable(Runnable callback) {
    if (writing) {
      durabilityCallbacks.add(callback);
    } else {
      callback.run();
    }
  }

  /** Blocks until the addition is durable. */
  void addSegments(Collection<SegmentId> ids) throws IOException {
    segmentIds.addAll(ids);
    file.write(clusterId.getAsLong(), CODEC.encode(new Contents(listSegments())));
  }

  void addSegment(SegmentId id) {
    if (segmentIds.add(id)) {
      startWrite();
    }
  }

  /** The file stays until the set is empty, so a restart can add a removed segment again. */
  void removeSegment(SegmentId id) {
    if (segmentIds.remove(id) && segmentIds.isEmpty()) {
      startWrite();
    }
  }

  private void startWrite() {
    changedDuringWrite = writing;
    if (writing) {
      return;
    }
    writing = true;
    var contents = new Contents(listSegments());
    long currentClusterId = clusterId.getAsLong();
    executor.submit(
        () -> {
          if (contents.segmentIds.isEmpty()) {
            file.delete();
          } else {
            file.write(currentClusterId, CODEC.encode(contents));
          }
          return contents;
        },
        _ -> {
          writing = false;
          if (changedDuringWrite) {
            startWrite();
          } else {
            List<Runnable> callbacks = List.copyOf(durabilityCallbacks);
            durabilityCallbacks.clear();
            callbacks.forEach(Runnable::run);
          }
        });
  }
}
