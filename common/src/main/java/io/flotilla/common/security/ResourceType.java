package io.flotilla.common.security;

/** What an ACL applies to. */
public enum ResourceType {
  TOPIC,
  CONSUMER_GROUP
}
