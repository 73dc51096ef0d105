package io.flotilla.simulator.cluster;

import io.flotilla.simulated.Simulation;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.helpers.MessageFormatter;

/** The counters of one run and, in a replay, its printed log. */
public final class SimulationLog {
  static final ScopedValue<SimulationLog> CURRENT = ScopedValue.newInstance();

  private final Simulation simulation;
  private final @Nullable Consumer<String> printer;
  private final Map<String, Long> counters = new TreeMap<>();
  private final Map<String, Consumer<List<@Nullable Object>>> listeners = new HashMap<>();

  public SimulationLog(Simulation simulation, @Nullable Consumer<String> printer) {
    this.simulation = simulation;
    this.printer = printer;
    setEventListener(
        "A task of the controller failed",
        arguments -> {
          throw new AssertionError("The controller has caught an exception: " + arguments);
        });
  }

  /** Runs {@code task} and records what the nodes log meanwhile. */
  public void captureNodeLogs(Runnable task) {
    ScopedValue.where(CURRENT, this).run(task);
  }

  /** Counts an event under the text before the first colon of the SLF4J-style {@code format}. */
  public void recordEvent(String format, @Nullable Object... arguments) {
    int colonPosition = format.indexOf(':');
    String name = colonPosition < 0 ? format : format.substring(0, colonPosition);
    incrementCounter(name);
    listeners.getOrDefault(name, _ -> {}).accept(Arrays.asList(arguments));
    if (printer != null) {
      String message = MessageFormatter.arrayFormat(format, arguments).getMessage();
      printer.accept(
          String.format(Locale.ROOT, "%10.6f %s", simulation.getNanoTime() / 1e9, message));
    }
  }

  /** {@code listener} gets the arguments of each event that is counted under {@code name}. */
  public void setEventListener(String name, Consumer<List<@Nullable Object>> listener) {
    listeners.put(name, listener);
  }

  public void incrementCounter(String name) {
    counters.merge(name, 1L, Long::sum);
  }

  public Map<String, Long> getCounters() {
    return Collections.unmodifiableMap(counters);
  }
}
