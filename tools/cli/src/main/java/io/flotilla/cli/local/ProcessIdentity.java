package io.flotilla.cli.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A Linux process. The start time distinguishes it from a later process with the same PID. The
 * state comes from /proc, because {@link ProcessHandle} reports an unreaped process as alive.
 *
 * @param startTicks clock ticks from boot until the start, which a change of the date cannot alter
 */
record ProcessIdentity(long pid, long startTicks) {
  /** The life cycle of a process. */
  enum State {
    RUNNING,
    /** Killed, but it may still hold its ports and file locks. */
    EXITING,
    EXITED
  }

  // Indexes into the fields of /proc/PID/stat that follow the command name; see proc_pid_stat(5).
  private static final int STATE_INDEX = 0;
  private static final int THREAD_COUNT_INDEX = 17;
  private static final int START_TICKS_INDEX = 19;

  private static final Pattern PENDING_SIGNALS = Pattern.compile("ShdPnd:\\s*(\\p{XDigit}+)");
  private static final long SIGKILL_MASK = 1L << 8;

  static Optional<ProcessIdentity> findProcess(long pid) {
    return readStatFields(pid)
        .map(fields -> new ProcessIdentity(pid, Long.parseLong(fields[START_TICKS_INDEX])));
  }

  State readState() {
    String[] fields = readStatFields(pid).orElse(null);
    if (fields == null || Long.parseLong(fields[START_TICKS_INDEX]) != startTicks) {
      return State.EXITED;
    }
    if (fields[STATE_INDEX].equals("Z") || fields[STATE_INDEX].equals("X")) {
      return Integer.parseInt(fields[THREAD_COUNT_INDEX]) > 1 ? State.EXITING : State.EXITED;
    }
    Matcher signals = PENDING_SIGNALS.matcher(readProcFile(pid, "status").orElse(""));
    return signals.find() && (Long.parseUnsignedLong(signals.group(1), 16) & SIGKILL_MASK) == 0
        ? State.RUNNING
        : State.EXITING;
  }

  private static Optional<String[]> readStatFields(long pid) {
    return readProcFile(pid, "stat")
        .filter(text -> text.contains(") "))
        .map(text -> text.substring(text.lastIndexOf(") ") + 2).split(" "));
  }

  private static Optional<String> readProcFile(long pid, String name) {
    try {
      return Optional.of(Files.readString(Path.of("/proc", Long.toString(pid), name), ISO_8859_1));
    } catch (IOException _) {
      return Optional.empty(); // The process has exited.
    }
  }
}
