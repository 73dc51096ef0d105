/** Latency measurements, and the report that is computed from those of one or more processes. */
@NullMarked
package io.flotilla.bench.report;

import org.jspecify.annotations.NullMarked;
