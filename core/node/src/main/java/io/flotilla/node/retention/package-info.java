/** The deletion of old segments. */
@NullMarked
package io.flotilla.node.retention;

import org.jspecify.annotations.NullMarked;
