package io.flotilla.kafka.api;

/** Serves one API for the connections of one event loop. */
public interface ApiHandler {
  /** Parses the body before it returns, and responds then or later. */
  void handleRequest(Request request);
}
