/** Verification of stored segments: before their reuse, and by scrubbing. */
@NullMarked
package io.flotilla.node.integrity;

import org.jspecify.annotations.NullMarked;
