/** The measurement of ages that decide a deletion. */
@NullMarked
package io.flotilla.common.time;

import org.jspecify.annotations.NullMarked;
