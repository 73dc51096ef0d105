/** The load generator with its producers, readers and probes. */
@NullMarked
package io.flotilla.bench.load;

import org.jspecify.annotations.NullMarked;
