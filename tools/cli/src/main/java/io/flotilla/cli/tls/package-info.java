/** The commands that create a certificate authority and issue certificates. */
@NullMarked
package io.flotilla.cli.tls;

import org.jspecify.annotations.NullMarked;
