/** What a benchmark process records, and the formats of its records and its history file. */
@NullMarked
package io.flotilla.bench.history;

import org.jspecify.annotations.NullMarked;
