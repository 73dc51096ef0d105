package io.flotilla.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.controller.RequestFence;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.common.codec.Codec;
import io.flotilla.common.runtime.Lane;
import io.flotilla.common.security.Authorization;
import io.flotilla.partition.GroupCommand;
import io.flotilla.schema.Since;
import io.flotilla.simulated.SimulatedNetwork;
import io.flotilla.simulated.Simulation;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Drops, records and replays chosen peer messages. */
final class PeerFrames {
  // Positions in the frame header of Messenger.
  private static final int RECIPIENT_POSITION = 12;
  private static final int ENDPOINT_POSITION = 16;
  private static final int CALL_ID_POSITION = 20;
  private static final int PAYLOAD_POSITION = 28;

  private static final String COMMIT_ENDPOINT = "commit-command";
  private static final Codec<CommandRequest> COMMAND_CODEC = Codec.create(CommandRequest.class);
  private static final Codec<AdminRequest> ADMIN_CODEC = Codec.create(AdminRequest.class);
  private static final Codec<GroupRequest> GROUP_REQUEST_CODEC = Codec.create(GroupRequest.class);

  /** Has the encoding of a request to {@link #COMMIT_ENDPOINT}. */
  private record CommandRequest(int groupId, GroupCommand command, @Since(2) long minGeneration) {}

  private static final Codec<FencedRequest> FENCED_CODEC = Codec.create(FencedRequest.class);

  /** Has the encoding of a request to a fenced endpoint of the catalog. */
  private record FencedRequest(
      RequestFence fence,
      byte[] request,
      @Since(5) @Nullable Authorization authorization,
      @Since(5) long abandonedNanos) {}

  record Frame(String senderAddress, String recipientAddress, Lane lane, byte[] bytes) {
    boolean isAddressedTo(SimulatedNode node) {
      return recipientAddress.equals(node.getMachine().getAddress());
    }

    boolean hasEndpoint(String name) {
      return ByteBuffer.wrap(bytes).getInt(ENDPOINT_POSITION) == name.hashCode();
    }

    /** Returns whether one group asks another to commit a command of {@code type}. */
    boolean hasCommand(Class<? extends GroupCommand> type) {
      return hasEndpoint(COMMIT_ENDPOINT)
          && !isResponse()
          && type.isInstance(
              COMMAND_CODEC.decode(ByteBuffer.wrap(bytes).position(PAYLOAD_POSITION)).command);
    }

    /** Returns the controller's request to a group, or null for any other frame. */
    GroupRequest findGroupRequest() {
      return hasEndpoint("group") && !isResponse()
          ? GROUP_REQUEST_CODEC.decode(ByteBuffer.wrap(bytes).position(PAYLOAD_POSITION))
          : null;
    }

    /** Returns the request that a node forwards to the catalog's leader, or null. */
    AdminRequest findAdminRequest() {
      if (hasEndpoint("catalog-admin-fenced") && !isResponse()) {
        return ADMIN_CODEC.decode(
            FENCED_CODEC.decode(ByteBuffer.wrap(bytes).position(PAYLOAD_POSITION)).request);
      }
      return hasEndpoint("catalog-admin") && !isResponse()
          ? ADMIN_CODEC.decode(ByteBuffer.wrap(bytes).position(PAYLOAD_POSITION))
          : null;
    }

    /** Returns whether the frame carries a client's request to the catalog's leader. */
    boolean isCatalogRequest() {
      return !isResponse()
          && Stream.of("catalog-admin", "catalog-create-topics", "catalog-change-topics")
              .anyMatch(name -> hasEndpoint(name) || hasEndpoint(name + "-fenced"));
    }

    boolean hasSameCall(Frame other) {
      return ByteBuffer.wrap(bytes).getLong(CALL_ID_POSITION)
          == ByteBuffer.wrap(other.bytes).getLong(CALL_ID_POSITION);
    }

    Frame redirectTo(SimulatedNode node) {
      byte[] copy = bytes.clone();
      ByteBuffer.wrap(copy).putInt(RECIPIENT_POSITION, node.getNodeId());
      return new Frame(senderAddress, node.getMachine().getAddress(), lane, copy);
    }

    int getFormatVersion() {
      return Codec.peekVersion(ByteBuffer.wrap(bytes).position(PAYLOAD_POSITION));
    }

    boolean isCommandResponseOf(SimulatedNode node) {
      return hasEndpoint(COMMIT_ENDPOINT)
          && isResponse()
          && senderAddress.equals(node.getMachine().getAddress());
    }

    /** Returns whether the frame carries bytes of a segment copy. */
    boolean isSegmentChunk() {
      return hasEndpoint("transfer.ranges") && isResponse();
    }

    private boolean isResponse() {
      return ByteBuffer.wrap(bytes).getLong(CALL_ID_POSITION) < 0;
    }
  }

  private record Rule(Predicate<Frame> condition, boolean dropping, List<Frame> matches) {}

  private final SimulatedNetwork network;
  private final List<Rule> rules = new ArrayList<>();

  private PeerFrames(SimulatedNetwork network) {
    this.network = network;
  }

  static PeerFrames install(SimulatedNetwork network) {
    PeerFrames frames = new PeerFrames(network);
    network.setFrameFilter(frames::acceptFrame);
    return frames;
  }

  /** Drops the frames that match from now on. The returned list collects them. */
  List<Frame> dropFrames(Predicate<Frame> condition) {
    rules.add(new Rule(condition, true, new ArrayList<>()));
    return rules.getLast().matches;
  }

  /** The returned list collects the frames that match from now on. */
  List<Frame> recordFrames(Predicate<Frame> condition) {
    rules.add(new Rule(condition, false, new ArrayList<>()));
    return rules.getLast().matches;
  }

  /** Delays the frames that match, until {@link #stopDropping}. */
  void delayFrames(Predicate<Frame> condition, Duration delay, Simulation simulation) {
    List<Frame> dueFrames = new ArrayList<>();
    dropFrames(
        frame -> {
          boolean matches = dueFrames.isEmpty() && condition.test(frame);
          if (matches) {
            simulation.schedule(
                delay.toNanos(),
                () -> {
                  dueFrames.add(frame);
                  replayFrames(dueFrames);
                  dueFrames.clear();
                });
          }
          return matches;
        });
  }

  void stopDropping() {
    rules.removeIf(Rule::dropping);
  }

  void replayFrames(List<Frame> frames) {
    assertThat(frames).isNotEmpty();
    for (Frame frame : List.copyOf(frames)) {
      network.injectFrame(frame.senderAddress, frame.recipientAddress, frame.lane, frame.bytes);
    }
  }

  private boolean acceptFrame(
      String senderAddress, String recipientAddress, Lane lane, byte[] bytes) {
    Frame frame = new Frame(senderAddress, recipientAddress, lane, bytes);
    boolean accepted = true;
    for (Rule rule : rules) {
      if (rule.condition.test(frame)) {
        rule.matches.add(frame);
        accepted &= !rule.dropping;
      }
    }
    return accepted;
  }
}
