/** The threads of a node process. */
@NullMarked
package io.flotilla.server.runtime;

import org.jspecify.annotations.NullMarked;
