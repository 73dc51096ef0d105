/** Client connections: framing, response order, backpressure and handover to the node thread. */
@NullMarked
package io.flotilla.kafka.network;

import org.jspecify.annotations.NullMarked;
