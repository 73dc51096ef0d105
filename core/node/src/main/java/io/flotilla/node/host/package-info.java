/** The set of local replicas: their creation, deletion, input and output. */
@NullMarked
package io.flotilla.node.host;

import org.jspecify.annotations.NullMarked;
