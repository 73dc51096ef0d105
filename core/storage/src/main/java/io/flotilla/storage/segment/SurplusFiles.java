package io.flotilla.storage.segment;

import io.flotilla.common.runtime.Disk;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The files with bytes that were taken out of the store, because no replica names them. */
public final class SurplusFiles {
  public static final String DIVERGED_DIRECTORY = "diverged";

  /** Has the segments with records that a recovery can have given up. */
  public static final String RECOVERY_DIRECTORY = DIVERGED_DIRECTORY + "/set-aside";

  private static final Pattern NAME_PATTERN =
      Pattern.compile("(.*?)(\\.\\d+)?" + Pattern.quote(SegmentFiles.SURPLUS_SUFFIX));

  private SurplusFiles() {}

  /** Returns the partition ID of each file, by its path. Blocks. */
  public static Map<String, Integer> listFiles(Disk disk) throws IOException {
    Map<String, Integer> partitionIds = listFiles(disk, SegmentFiles.DIRECTORY);
    partitionIds.putAll(listRecoveryFiles(disk));
    return partitionIds;
  }

  /** Like {@link #listFiles}, for {@link #RECOVERY_DIRECTORY}, which an operator can move away. */
  public static Map<String, Integer> listRecoveryFiles(Disk disk) throws IOException {
    try {
      return disk.exists(RECOVERY_DIRECTORY) ? listFiles(disk, RECOVERY_DIRECTORY) : Map.of();
    } catch (NoSuchFileException _) {
      return Map.of();
    }
  }

  private static Map<String, Integer> listFiles(Disk disk, String directory) throws IOException {
    Map<String, Integer> partitionIds = new TreeMap<>();
    for (String name : disk.list(directory)) {
      Matcher matcher = NAME_PATTERN.matcher(name);
      Inventory.Entry entry = matcher.matches() ? SegmentFiles.parseName(matcher.group(1)) : null;
      if (entry != null) {
        partitionIds.put(directory + "/" + name, entry.id().partitionId());
      }
    }
    return partitionIds;
  }
}
