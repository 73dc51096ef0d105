/** An append from its arrival to its acknowledgment, with retries and producer limits. */
@NullMarked
package io.flotilla.node.append;

import org.jspecify.annotations.NullMarked;
