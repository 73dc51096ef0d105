/** The binary encoding of peer messages, log commands and manifests. */
@NullMarked
package io.flotilla.common.codec;

import org.jspecify.annotations.NullMarked;
