/** Checks histories against the stored log. Only {@code ClusterLog} uses the network. */
@NullMarked
package io.flotilla.bench.verify;

import org.jspecify.annotations.NullMarked;
