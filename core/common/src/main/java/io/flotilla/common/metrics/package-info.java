/** Measurements that one thread records without locks or allocation. */
@NullMarked
package io.flotilla.common.metrics;

import org.jspecify.annotations.NullMarked;
