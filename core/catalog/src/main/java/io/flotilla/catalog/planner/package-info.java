/** Pure functions that place replicas and partitions. */
@NullMarked
package io.flotilla.catalog.planner;

import org.jspecify.annotations.NullMarked;
