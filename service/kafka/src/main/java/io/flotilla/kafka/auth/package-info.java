/** The authentication of connections, and the permissions of their users. */
@NullMarked
package io.flotilla.kafka.auth;

import org.jspecify.annotations.NullMarked;
