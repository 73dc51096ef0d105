package io.flotilla.server.admin;

/** A read-only response of the admin port that is not an answer of the catalog. */
public record Document(String contentType, byte[] body) {}
