package io.flotilla.common.security;

import io.flotilla.schema.Tag;

/** What an ACL applies to. */
public enum ResourceType {
  @Tag(0x04c4d50f)
  TOPIC,
  @Tag(0xa25484d6)
  CONSUMER_GROUP
}
