/** Users, roles and access control lists, as the catalog stores them and every node reads them. */
@NullMarked
package io.flotilla.common.security;

import org.jspecify.annotations.NullMarked;
