/** The removal of superseded records from compacted topics. */
@NullMarked
package io.flotilla.node.cleaner;

import org.jspecify.annotations.NullMarked;
