package io.flotilla.storage.wal;

/**
 * The owner of a log.
 *
 * @param clusterId 0 before the node joins a cluster. It only labels the files: the directory ID
 *     already binds them to one data directory.
 */
public record WalIdentity(long clusterId, int nodeId, long directoryId) {}
