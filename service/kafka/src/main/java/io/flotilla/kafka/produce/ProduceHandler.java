package io.flotilla.kafka.produce;

import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.ProducerTraits;
import io.flotilla.common.log.RecordParser;
import io.flotilla.common.log.Topic;
import io.flotilla.common.security.Permission;
import io.flotilla.kafka.api.ApiHandler;
import io.flotilla.kafka.api.ApiLimits;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.ClientProfile;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.api.TopicLookup;
import io.flotilla.kafka.api.TopicResolver;
import io.flotilla.kafka.api.Transactions;
import io.flotilla.kafka.batch.BatchRules;
import io.flotilla.kafka.network.Connection;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Produce, for one connection. Appends reach the log service in the order in which a connection
 * sent them. acks=1 is treated as acks=all. After a positive {@code timeout_ms}, all appends of an
 * unanswered request are reported as having an unknown outcome.
 */
public final class ProduceHandler implements ApiHandler {
  /** An estimate of the heap that a request or an append takes besides the received bytes. */
  private static final int OBJECT_OVERHEAD_BYTES = 128;

  private final Backend backend;
  private final TopicResolver topicResolver;
  private final ProduceValidator validator;
  private final RecordParser recordParser;
  private final ProduceErrors errors;

  /** Set by the first request. */
  private @Nullable ProducerTraits traits;

  public ProduceHandler(
      Backend backend,
      TopicResolver topicResolver,
      ProduceValidator validator,
      RecordParser recordParser,
      ClientProfile profile,
      ApiLimits limits) {
    this.backend = backend;
    this.topicResolver = topicResolver;
    this.validator = validator;
    this.recordParser = recordParser;
    errors =
        new ProduceErrors(
            profile,
            limits.sequenceGapTimeout().toNanos(),
            backend.clusterViews(),
            backend.localNodeId());
  }

  @Override
  public void handleRequest(Request request) {
    if (traits == null) {
      // The client ID is unreadable once the body is open.
      traits = request.client().profile.getProducerTraits(request);
    }
    int frameBytes = request.frame().readableBytes();
    var operation = new ProduceOperation(request, backend, recordParser, errors);
    ProduceCodec.parseRequest(request.openBody(), operation);
    operation.selectMode(request);
    errors.assignTraits(traits, request.version(), operation.appends);
    Connection connection = request.getConnection();
    if (operation.appends.isEmpty() && request.client().policy.canOmitAllRecords(request)) {
      // The response has no field for an error.
      connection.closeAfterResponses();
      return;
    }
    connection.addPipelinedResponse(
        operation,
        frameBytes + (1 + operation.appends.size()) * OBJECT_OVERHEAD_BYTES,
        operation.appends.size());
    if (operation.acks != 0 && operation.timeoutMillis > 0) {
      connection.setResponseTimeout(operation, operation.timeoutMillis);
    }
    if (operation.canBeIncomplete(request)) {
      refuseAll(operation, Errors.LEADER_NOT_AVAILABLE, "The topic has gained partitions");
    }
    if (request.client().accessCheck != null) {
      refuseUnauthorizedAppends(request, operation);
      // An append that waited for a leader would be stored when the node regains its peers.
      if (backend.getView().getConnectivity().accessPolicyExpired()) {
        refuseAll(operation, Errors.LEADER_NOT_AVAILABLE, "This node's users have expired");
      }
    }
    if (connection.isShedding()) {
      operation.appends.forEach(PartitionAppend::refuseForOverload);
    }
    if (refuseIfUnsupported(operation) || resolvePartitions(operation, backend.getView())) {
      validator.validateAndSubmit(operation);
      return;
    }
    connection.suspendProcessing();
    topicResolver.refreshTopics(
        connection,
        lookup -> {
          refuseMissingPartitions(operation, lookup);
          validator.validateAndSubmit(operation);
          connection.resumeProcessing();
        });
  }

  private static void refuseUnauthorizedAppends(Request request, ProduceOperation operation) {
    for (int i = 0; i < operation.appends.size(); i++) {
      PartitionAppend append = operation.appends.get(i);
      if (!request.isTopicAllowed(Permission.WRITE, append.topicName)) {
        append.refuse(Errors.TOPIC_AUTHORIZATION_FAILED, null);
      }
    }
  }

  /** Returns whether the whole request was refused. */
  private static boolean refuseIfUnsupported(ProduceOperation operation) {
    if (operation.transactional) {
      refuseAll(operation, Transactions.ERROR, Transactions.MESSAGE);
      return true;
    }
    if (operation.acks < -1 || operation.acks > 1) {
      refuseAll(
          operation,
          Errors.INVALID_REQUIRED_ACKS,
          "acks=%d is not -1, 0 or 1".formatted(operation.acks));
      return true;
    }
    return false;
  }

  private static void refuseAll(ProduceOperation operation, Errors error, String message) {
    operation.appends.forEach(append -> append.refuse(error, message));
  }

  /** Returns whether {@code view} has all the partitions. */
  private static boolean resolvePartitions(ProduceOperation operation, ClusterView view) {
    Map<String, Topic> topics = view.getTopics();
    boolean resolved = true;
    for (int i = 0; i < operation.appends.size(); i++) {
      PartitionAppend append = operation.appends.get(i);
      if (OffsetsTopic.NAME.equals(append.topicName)) {
        append.refuse(Errors.INVALID_TOPIC_EXCEPTION, OffsetsTopic.READ_ONLY_MESSAGE);
      }
      Topic topic = topics.get(append.topicName);
      append.rules = BatchRules.create(topic);
      append.partitionId = TopicLookup.findPartitionId(topic, append.partitionIndex);
      resolved &= append.partitionId != TopicLookup.NO_PARTITION;
    }
    return resolved;
  }

  private static void refuseMissingPartitions(ProduceOperation operation, TopicLookup lookup) {
    if (resolvePartitions(operation, lookup.view())) {
      return;
    }
    for (PartitionAppend append : operation.appends) {
      if (append.partitionId == TopicLookup.NO_PARTITION
          && append.error != Errors.TOPIC_AUTHORIZATION_FAILED) {
        append.refuse(lookup.getMissingPartitionError(), null);
      }
    }
  }
}
