package io.flotilla.server.monitoring;

import java.lang.management.BufferPoolMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.List;

/** The series of the process. */
final class JvmSeries {
  private JvmSeries() {}

  static void addSeries(Exposition output) {
    MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
    output.addGauge("jvm_heap_used_bytes", "Heap in use, including garbage.", heap.getUsed());
    output.addGauge("jvm_heap_committed_bytes", "Heap taken from the system.", heap.getCommitted());
    output.addGauge("jvm_heap_max_bytes", "Limit of the heap.", heap.getMax());
    output.addGauge(
        "jvm_direct_used_bytes",
        "Direct buffers outside the heap.",
        ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
            .filter(pool -> pool.getName().equals("direct"))
            .mapToLong(BufferPoolMXBean::getMemoryUsed)
            .sum());
    // ZGC and Shenandoah report their concurrent work in additional beans named "... Cycles".
    List<GarbageCollectorMXBean> collectors =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .toList();
    output.addCounter(
        "jvm_pauses",
        "Pauses of the garbage collector.",
        collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionCount).sum());
    output.addCounter(
        "jvm_pause_seconds",
        "Time in pauses of the garbage collector.",
        collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum() / 1e3);
    output.addGauge(
        "process_start_time_seconds",
        "Start of the process, since the Unix epoch.",
        ManagementFactory.getRuntimeMXBean().getStartTime() / 1e3);
    ProcessHandle.current()
        .info()
        .totalCpuDuration()
        .ifPresent(
            duration ->
                output.addCounter(
                    "process_cpu_seconds", "CPU time of the process.", duration.toMillis() / 1e3));
  }
}
