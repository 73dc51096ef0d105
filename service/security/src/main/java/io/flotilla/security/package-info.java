/** What the three ports of a node share: TLS, identities, password verifiers and the audit log. */
@NullMarked
package io.flotilla.security;

import org.jspecify.annotations.NullMarked;
