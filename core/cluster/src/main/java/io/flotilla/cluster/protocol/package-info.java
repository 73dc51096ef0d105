/** The messages and interfaces between the catalog and the nodes that host groups. */
@NullMarked
package io.flotilla.cluster.protocol;

import org.jspecify.annotations.NullMarked;
