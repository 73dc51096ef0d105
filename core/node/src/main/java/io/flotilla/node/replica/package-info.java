/** Hosting of Raft replicas: their messages, persistence, catch-up and membership. */
@NullMarked
package io.flotilla.node.replica;

import org.jspecify.annotations.NullMarked;
