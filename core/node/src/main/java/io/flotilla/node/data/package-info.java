/** What appends, reads and moves share: the served partitions, their segments, and endpoints. */
@NullMarked
package io.flotilla.node.data;

import org.jspecify.annotations.NullMarked;
