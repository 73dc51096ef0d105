/**
 * What a type declares about its binary form. docs/development/formats.md has the rules for
 * changing one.
 */
@NullMarked
package io.flotilla.schema;

import org.jspecify.annotations.NullMarked;
