/** Paced, resumable copying of segments between nodes. */
@NullMarked
package io.flotilla.transfer;

import org.jspecify.annotations.NullMarked;
