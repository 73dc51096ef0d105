/** Clusters whose nodes are processes on this machine. */
@NullMarked
package io.flotilla.cli.local;

import org.jspecify.annotations.NullMarked;
