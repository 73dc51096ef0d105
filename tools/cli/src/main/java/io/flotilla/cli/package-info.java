/** The flotilla command. */
@NullMarked
package io.flotilla.cli;

import org.jspecify.annotations.NullMarked;
