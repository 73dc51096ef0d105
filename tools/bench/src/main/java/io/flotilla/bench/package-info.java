/** Load generator and history checker. */
@NullMarked
package io.flotilla.bench;

import org.jspecify.annotations.NullMarked;
