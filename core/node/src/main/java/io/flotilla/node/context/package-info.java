/** The limits and services that all parts of a node share. */
@NullMarked
package io.flotilla.node.context;

import org.jspecify.annotations.NullMarked;
