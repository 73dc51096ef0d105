/** Linearizable reads and long polls. */
@NullMarked
package io.flotilla.node.read;

import org.jspecify.annotations.NullMarked;
