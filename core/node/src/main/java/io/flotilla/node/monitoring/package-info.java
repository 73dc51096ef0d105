/** Copies of a node's state for the metrics and the status page. */
@NullMarked
package io.flotilla.node.monitoring;

import org.jspecify.annotations.NullMarked;
