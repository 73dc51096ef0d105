/** The data groups of a node: appends, routing of requests, and the steps of a move. */
@NullMarked
package io.flotilla.node.data;

import org.jspecify.annotations.NullMarked;
