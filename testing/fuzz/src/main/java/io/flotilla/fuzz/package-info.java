/** The fuzz targets are the tests of this module, in the packages of the parsers that they call. */
@NullMarked
package io.flotilla.fuzz;

import org.jspecify.annotations.NullMarked;
