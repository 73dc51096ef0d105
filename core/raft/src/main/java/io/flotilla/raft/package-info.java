/** Raft consensus without I/O. */
@NullMarked
package io.flotilla.raft;

import org.jspecify.annotations.NullMarked;
