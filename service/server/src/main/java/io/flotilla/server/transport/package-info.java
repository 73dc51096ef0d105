/** Peer connections. */
@NullMarked
package io.flotilla.server.transport;

import org.jspecify.annotations.NullMarked;
