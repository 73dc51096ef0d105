/** Catalog state machine, planner and controller. */
@NullMarked
package io.flotilla.catalog;

import org.jspecify.annotations.NullMarked;
