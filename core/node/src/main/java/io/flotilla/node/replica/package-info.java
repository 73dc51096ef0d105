/** One Raft replica: its connection to the WAL, the network and its state machine. */
@NullMarked
package io.flotilla.node.replica;

import org.jspecify.annotations.NullMarked;
