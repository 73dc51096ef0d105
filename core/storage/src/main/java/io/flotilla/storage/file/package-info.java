/** Small checksummed files that are replaced atomically. */
@NullMarked
package io.flotilla.storage.file;

import org.jspecify.annotations.NullMarked;
