/** The Prometheus metrics and the status page, rendered on the admin thread. */
@NullMarked
package io.flotilla.server.monitoring;

import org.jspecify.annotations.NullMarked;
