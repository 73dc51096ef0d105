/** The copy of a group's state to a learner, or to a voter that is behind the leader's log. */
@NullMarked
package io.flotilla.node.catchup;

import org.jspecify.annotations.NullMarked;
