package io.flotilla.mirror;

import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicImport;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** Checks that a promotion of all mirrored topics omits no topic of the source. */
public final class TopicCoverage {
  private static final int MAX_LISTED_NAME_COUNT = 10;

  private TopicCoverage() {}

  /**
   * Throws unless each topic of the strict {@code source} is mirrored or promoted in {@code
   * targetTopics}. A mirror keeps no state, so a topic that it has left out on purpose cannot be
   * told from a new one.
   */
  public static void checkAllTopicsAreMirrored(SourceCluster source, List<Topic> targetTopics)
      throws InterruptedException {
    SourceView view;
    try (SourceConnection connection = source.openConnection()) {
      view = source.readView(connection, Set.of());
      if (!view.isComplete()) {
        throw new IOException(view.getIncompletenessCause());
      }
    } catch (IOException e) {
      throw new MirrorException(
          "cannot list the topics of the source, so nothing was promoted: " + e.getMessage(), e);
    }
    Set<String> missingNames = view.getTopicNames();
    for (Topic topic : targetTopics) {
      TopicImport state = topic.importState();
      if (state != null && state.mirrored() && view.hasOnlyTopic(topic.name(), state.importId())) {
        missingNames.remove(topic.name());
      }
    }
    if (!missingNames.isEmpty()) {
      throw new MirrorException(
          "the source has topics that are not mirrored, so nothing was promoted: topic_count=%d first_topics=%s. Run 'flotilla mirror --once' first, or name the topics to promote with --topic"
              .formatted(
                  missingNames.size(),
                  missingNames.stream().limit(MAX_LISTED_NAME_COUNT).toList()));
    }
  }
}
