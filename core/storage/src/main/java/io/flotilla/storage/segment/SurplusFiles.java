package io.flotilla.storage.segment;

import io.flotilla.common.runtime.Disk;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The files with bytes that were taken out of the store, because no replica names them. */
public final class SurplusFiles {
  private static final Pattern NAME_PATTERN =
      Pattern.compile("(.*?)(\\.\\d+)?" + Pattern.quote(SegmentFiles.SURPLUS_SUFFIX));

  private SurplusFiles() {}

  /** Returns the partition ID of each file, by its path. Blocks. */
  public static Map<String, Integer> listFiles(Disk disk) throws IOException {
    Map<String, Integer> partitionIds = new TreeMap<>();
    for (String name : disk.list(SegmentFiles.DIRECTORY)) {
      Matcher matcher = NAME_PATTERN.matcher(name);
      Inventory.Entry entry = matcher.matches() ? SegmentFiles.parseName(matcher.group(1)) : null;
      if (entry != null) {
        partitionIds.put(SegmentFiles.DIRECTORY + "/" + name, entry.id().partitionId());
      }
    }
    return partitionIds;
  }
}
