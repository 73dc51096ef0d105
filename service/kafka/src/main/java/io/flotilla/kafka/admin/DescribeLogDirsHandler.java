package io.flotilla.kafka.admin;

import io.flotilla.common.log.LogService;
import io.flotilla.common.log.Topic;
import io.flotilla.common.security.Permission;
import io.flotilla.kafka.api.ApiHandler;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.api.TopicLookup;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsPartition;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsResult;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsTopic;

/** DescribeLogDirs. A node has one directory, whose path clients are not told. */
public final class DescribeLogDirsHandler implements ApiHandler {
  private static final String DIRECTORY_NAME = "data-directory";

  /** The heap for the size of one partition, and its part of the response. */
  private static final int PARTITION_BYTES = 128;

  private final Backend backend;

  public DescribeLogDirsHandler(Backend backend) {
    this.backend = backend;
  }

  @Override
  public void handleRequest(Request request) {
    DescribeLogDirsRequestData body = request.parseBody(DescribeLogDirsRequestData::new);
    request.reserveCopiedState(
        backend.countPartitions() * PARTITION_BYTES, () -> sendUsage(request, body));
  }

  private void sendUsage(Request request, DescribeLogDirsRequestData body) {
    request.<LogService.DiskUsage>callNode(
        callback -> callback.accept(backend.logService().getDiskUsage()),
        usage -> {
          var result =
              new DescribeLogDirsResult()
                  .setLogDir(DIRECTORY_NAME)
                  .setTotalBytes(usage.totalBytes())
                  .setUsableBytes(usage.freeBytes());
          for (Topic topic : backend.getView().getTopics().values()) {
            List<DescribeLogDirsPartition> partitions =
                describePartitions(topic, selectIndexes(body, topic), usage);
            if (!partitions.isEmpty()
                && request.isTopicAllowed(Permission.DESCRIBE, topic.name())) {
              result
                  .topics()
                  .add(new DescribeLogDirsTopic().setName(topic.name()).setPartitions(partitions));
            }
          }
          request.sendResponse(new DescribeLogDirsResponseData().setResults(List.of(result)));
        });
  }

  /** A null topic list selects every partition. */
  private static IntStream selectIndexes(DescribeLogDirsRequestData body, Topic topic) {
    if (body.topics() == null) {
      return IntStream.range(0, topic.partitionIds().length);
    }
    return Stream.ofNullable(body.topics().find(topic.name()))
        .flatMap(selected -> selected.partitions().stream())
        .mapToInt(Integer::intValue)
        .distinct();
  }

  private static List<DescribeLogDirsPartition> describePartitions(
      Topic topic, IntStream indexes, LogService.DiskUsage usage) {
    List<DescribeLogDirsPartition> partitions = new ArrayList<>();
    indexes.forEach(
        index -> {
          Long sizeBytes = usage.partitionBytes().get(TopicLookup.findPartitionId(topic, index));
          if (sizeBytes != null) {
            partitions.add(
                new DescribeLogDirsPartition()
                    .setPartitionIndex(index)
                    .setPartitionSize(sizeBytes));
          }
        });
    return partitions;
  }
}
