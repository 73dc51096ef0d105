/** Directories and files of the operating system. */
@NullMarked
package io.flotilla.server.disk;

import org.jspecify.annotations.NullMarked;
