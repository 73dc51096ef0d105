/** Requests and responses of the admin API. Component names, in snake case, are its JSON fields. */
@NullMarked
package io.flotilla.catalog.admin;

import org.jspecify.annotations.NullMarked;
