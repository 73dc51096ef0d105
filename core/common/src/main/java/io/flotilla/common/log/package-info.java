/** What a node offers to the client protocol: appends, reads and a view of the cluster. */
@NullMarked
package io.flotilla.common.log;

import org.jspecify.annotations.NullMarked;
