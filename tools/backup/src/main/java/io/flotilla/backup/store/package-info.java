/** The objects of a backup target, and where they are stored. */
@NullMarked
package io.flotilla.backup.store;

import org.jspecify.annotations.NullMarked;
