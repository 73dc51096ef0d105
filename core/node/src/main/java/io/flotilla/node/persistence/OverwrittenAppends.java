package io.flotilla.node.persistence;

import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.DiskFile;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.partition.AppendCommand;
import io.flotilla.raft.Entry;
import io.flotilla.raft.Payload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files with the record batches of log entries that a group has replaced. */
public final class OverwrittenAppends {
  private static final Logger LOGGER = LoggerFactory.getLogger(OverwrittenAppends.class);
  private static final String DIRECTORY = "overwritten";
  private static final Pattern NAME_PATTERN = Pattern.compile("(\\d{1,9})-group-.*[.]log");

  private final Disk disk;
  private final IoExecutor executor;

  public OverwrittenAppends(NodeRuntime runtime) {
    disk = runtime.getDataDisk();
    executor = runtime.createIoExecutor("overwritten");
  }

  /** Returns the partition ID of each file, by its path. Blocks. */
  public static Map<String, Integer> listFiles(Disk disk) throws IOException {
    Map<String, Integer> partitionIds = new TreeMap<>();
    try {
      for (String name : disk.exists(DIRECTORY) ? disk.list(DIRECTORY) : List.<String>of()) {
        Matcher matcher = NAME_PATTERN.matcher(name);
        if (matcher.matches()) {
          partitionIds.put(DIRECTORY + "/" + name, Integer.parseInt(matcher.group(1)));
        }
      }
    } catch (NoSuchFileException _) {
      LOGGER.debug("An operator has removed a directory: path={}", DIRECTORY);
    }
    return partitionIds;
  }

  public static boolean isAppend(Entry entry) {
    return entry.payload() instanceof Payload.Command command
        && AppendCommand.isAppendCommand(command.data());
  }

  /**
   * Writes one file per partition of {@code entries}, which are appends and not empty. A repetition
   * with the same first and last entry completes the same files.
   */
  public void writeEntries(int groupId, List<Entry> entries, Runnable callback) {
    String suffix =
        "-group-%d-term-%d-entries-%d-%d.log"
            .formatted(
                groupId,
                entries.getLast().term(),
                entries.getFirst().index(),
                entries.getLast().index());
    executor.submit(
        () -> writeFiles(entries, suffix),
        fileCount -> {
          LOGGER.warn(
              "The group has replaced appends from before a reboot. They were not acknowledged, unless a disk was rolled back: groupId={} fileCount={} files={}/*{}",
              groupId,
              fileCount,
              DIRECTORY,
              suffix);
          callback.run();
        });
  }

  private int writeFiles(List<Entry> entries, String suffix) throws IOException {
    Map<Integer, ByteArrayOutputStream> batchesByPartition = new TreeMap<>();
    for (Entry entry : entries) {
      AppendCommand.forEachBatch(
          ((Payload.Command) entry.payload()).data(),
          (batch, partitionId) ->
              batchesByPartition
                  .computeIfAbsent(partitionId, _ -> new ByteArrayOutputStream())
                  .writeBytes(batch));
    }
    disk.createDirectory(DIRECTORY);
    List<String> names = new ArrayList<>();
    for (Map.Entry<Integer, ByteArrayOutputStream> batches : batchesByPartition.entrySet()) {
      names.add(batches.getKey() + suffix);
      try (DiskFile file = disk.open(DIRECTORY + "/" + names.getLast())) {
        file.write(0, ByteBuffer.wrap(batches.getValue().toByteArray()));
      }
    }
    disk.syncFiles(DIRECTORY, names);
    disk.syncDirectory(DIRECTORY);
    return names.size();
  }
}
