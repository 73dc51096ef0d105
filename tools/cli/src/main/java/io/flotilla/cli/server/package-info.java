/** The command that runs one node. */
@NullMarked
package io.flotilla.cli.server;

import org.jspecify.annotations.NullMarked;
