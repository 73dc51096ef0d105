/** Detection, export and retention of records that their group has given up. */
@NullMarked
package io.flotilla.node.divergence;

import org.jspecify.annotations.NullMarked;
