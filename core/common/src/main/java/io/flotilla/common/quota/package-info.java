/** The identity of a client, its usage and its quotas. */
@NullMarked
package io.flotilla.common.quota;

import org.jspecify.annotations.NullMarked;
