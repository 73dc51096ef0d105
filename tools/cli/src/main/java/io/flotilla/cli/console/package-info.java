/** Output, prompts and errors that all commands share. */
@NullMarked
package io.flotilla.cli.console;

import org.jspecify.annotations.NullMarked;
