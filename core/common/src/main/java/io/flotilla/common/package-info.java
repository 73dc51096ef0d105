/** Runtime interfaces, binary codec, peer messaging and the log service contract. */
@NullMarked
package io.flotilla.common;

import org.jspecify.annotations.NullMarked;
