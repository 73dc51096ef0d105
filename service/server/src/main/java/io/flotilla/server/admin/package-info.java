/** The HTTP and JSON form of the admin API. */
@NullMarked
package io.flotilla.server.admin;

import org.jspecify.annotations.NullMarked;
