package io.flotilla.simulator.cluster;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;

/**
 * Makes each log statement of a node a counter, so that a run shows which rare states it reached.
 */
public final class NodeLogFilter extends TurboFilter {
  @Override
  public FilterReply decide(
      @Nullable Marker marker,
      ch.qos.logback.classic.Logger logger,
      Level level,
      @Nullable String format,
      @Nullable Object @Nullable [] arguments,
      @Nullable Throwable throwable) {
    if (format != null && SimulationLog.CURRENT.isBound()) {
      SimulationLog.CURRENT
          .get()
          .recordEvent(format, arguments == null ? new Object[0] : arguments);
    }
    return FilterReply.DENY;
  }
}
