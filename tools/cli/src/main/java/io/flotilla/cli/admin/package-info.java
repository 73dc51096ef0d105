/** Commands that use the admin API, and their client. */
@NullMarked
package io.flotilla.cli.admin;

import org.jspecify.annotations.NullMarked;
