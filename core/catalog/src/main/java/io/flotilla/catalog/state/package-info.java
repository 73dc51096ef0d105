/** The replicated state of the catalog and the commands that change it. */
@NullMarked
package io.flotilla.catalog.state;

import org.jspecify.annotations.NullMarked;
