/** The season under load on a temporary cluster: the demo and the main benchmark. */
@NullMarked
package io.flotilla.cli.demo;

import org.jspecify.annotations.NullMarked;
