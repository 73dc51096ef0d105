/** Node process: threads, sockets, files and the admin API. */
@NullMarked
package io.flotilla.server;

import org.jspecify.annotations.NullMarked;
