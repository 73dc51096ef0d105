/** The reconcilers that run on the catalog's leader. */
@NullMarked
package io.flotilla.catalog.controller;

import org.jspecify.annotations.NullMarked;
