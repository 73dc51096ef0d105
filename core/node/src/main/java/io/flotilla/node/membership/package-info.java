/** Changes of a group's members and leader, carried out on its leader. */
@NullMarked
package io.flotilla.node.membership;

import org.jspecify.annotations.NullMarked;
