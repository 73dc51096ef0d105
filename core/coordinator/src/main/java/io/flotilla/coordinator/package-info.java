/**
 * Consumer groups and committed offsets, stored in an internal topic. Confined to the node thread.
 */
@NullMarked
package io.flotilla.coordinator;

import org.jspecify.annotations.NullMarked;
