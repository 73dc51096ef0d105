/** A node's part in the recovery of a group that has lost its majority. */
@NullMarked
package io.flotilla.node.recovery;

import org.jspecify.annotations.NullMarked;
