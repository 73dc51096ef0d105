package io.flotilla.simulator.cluster;

import java.util.List;

/** Observes each frame as a node sends it, whether or not the network delivers it. */
public interface SendListener {
  /** {@code messages} is empty unless the frame carries Raft messages. */
  void handleSend(SimulatedNode sender, List<SentMessage> messages);
}
