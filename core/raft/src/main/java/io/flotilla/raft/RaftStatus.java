package io.flotilla.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of a replica at one moment. {@code members} is empty unless it is the leader. */
public record RaftStatus(
    Lifecycle lifecycle,
    Role role,
    long term,
    @Nullable Member leader,
    Configuration configuration,
    boolean configurationCommitted,
    long lastIndex,
    long commitIndex,
    long appliedIndex,
    List<MemberStatus> members) {}
