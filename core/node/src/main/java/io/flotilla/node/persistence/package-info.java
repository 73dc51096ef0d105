/** What replicas store apart from segments: WAL records, manifests and the registry. */
@NullMarked
package io.flotilla.node.persistence;

import org.jspecify.annotations.NullMarked;
