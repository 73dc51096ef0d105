/** Node discovery, topology, routing and the group control protocol. */
@NullMarked
package io.flotilla.cluster;

import org.jspecify.annotations.NullMarked;
