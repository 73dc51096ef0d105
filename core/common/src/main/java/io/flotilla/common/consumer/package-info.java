/** What a node offers to the client protocol for consumer groups and committed offsets. */
@NullMarked
package io.flotilla.common.consumer;

import org.jspecify.annotations.NullMarked;
