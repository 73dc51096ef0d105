package io.flotilla.common.log;

import java.util.Map;

/**
 * The result of {@link TopicService#resolveNames}.
 *
 * @param topics by name; none had a successor of the same name when the call began
 * @param complete whether the catalog confirmed that no other topic or partition existed then
 */
public record ResolvedTopics(Map<String, Topic> topics, boolean complete) {}
