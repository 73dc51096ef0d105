/** The administration of topics and their settings. */
@NullMarked
package io.flotilla.kafka.admin;

import org.jspecify.annotations.NullMarked;
