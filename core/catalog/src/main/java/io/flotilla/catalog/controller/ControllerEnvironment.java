package io.flotilla.catalog.controller;

import io.flotilla.cluster.GroupClient;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.Scheduler;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The services of the local node that the controller uses. */
public record ControllerEnvironment(
    Scheduler scheduler,
    IoExecutor plannerExecutor,
    Messenger messenger,
    GroupClient groupClient,
    CatalogTuning tuning,
    long processId,
    Supplier<@Nullable UUID> newDecoyKeys) {}
