/** Peer connections on the node thread. */
@NullMarked
package io.flotilla.server.transport;

import org.jspecify.annotations.NullMarked;
