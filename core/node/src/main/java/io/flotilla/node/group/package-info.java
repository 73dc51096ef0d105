/** A local replica of a data group, composed of its append, move and retention parts. */
@NullMarked
package io.flotilla.node.group;

import org.jspecify.annotations.NullMarked;
