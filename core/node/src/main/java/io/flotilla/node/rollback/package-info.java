/**
 * Decides whether a data directory can have been rolled back, and gives each replica its {@link
 * io.flotilla.raft.DiskStatus}.
 */
@NullMarked
package io.flotilla.node.rollback;

import org.jspecify.annotations.NullMarked;
