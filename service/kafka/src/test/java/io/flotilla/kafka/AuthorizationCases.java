package io.flotilla.kafka;

import static io.flotilla.common.security.Permission.DESCRIBE;
import static io.flotilla.common.security.Permission.MANAGE;
import static io.flotilla.common.security.Permission.READ;
import static io.flotilla.common.security.Permission.WRITE;

import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.security.Grant;
import io.flotilla.common.security.Permission;
import io.flotilla.common.security.ResourceType;
import io.flotilla.kafka.protocol.Api;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.EnvelopeRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.apache.kafka.common.requests.DescribeAclsRequest;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;

/**
 * The required permissions and a sample request of every API. The switches have no default, so a
 * new API does not compile until it is listed here.
 */
final class AuthorizationCases {
  static final String TOPIC = "secret-topic";
  private static final String GROUP = "secret-group";
  private static final byte TOPIC_RESOURCE = 2;

  private AuthorizationCases() {}

  static List<Grant> listRequiredGrants(Api api) {
    return switch (api) {
      case PRODUCE -> List.of(grantTopic(WRITE));
      case FETCH -> List.of(grantTopic(READ));
      case METADATA, LIST_OFFSETS, OFFSET_FOR_LEADER_EPOCH, DESCRIBE_CONFIGS, DESCRIBE_LOG_DIRS ->
          List.of(grantTopic(DESCRIBE));
      case CREATE_TOPICS -> List.of(grantTopic(Permission.CREATE));
      case DELETE_TOPICS,
          DELETE_RECORDS,
          CREATE_PARTITIONS,
          ALTER_CONFIGS,
          INCREMENTAL_ALTER_CONFIGS ->
          List.of(grantTopic(MANAGE));
      case JOIN_GROUP, SYNC_GROUP, HEARTBEAT, LEAVE_GROUP -> List.of(grantGroup(READ));
      case OFFSET_COMMIT -> List.of(grantGroup(READ), grantTopic(READ));
      case OFFSET_FETCH -> List.of(grantGroup(DESCRIBE), grantTopic(DESCRIBE));
      case FIND_COORDINATOR, LIST_GROUPS, DESCRIBE_GROUPS -> List.of(grantGroup(DESCRIBE));
      case DELETE_GROUPS, OFFSET_DELETE -> List.of(grantGroup(MANAGE));
      // No grant suffices, but only the operator role.
      case BACKUP,
          DESCRIBE_CLIENT_QUOTAS,
          ALTER_CLIENT_QUOTAS,
          DESCRIBE_ACLS,
          CREATE_ACLS,
          DELETE_ACLS,
          DESCRIBE_USER_SCRAM_CREDENTIALS,
          ALTER_USER_SCRAM_CREDENTIALS ->
          List.of();
      // These name no topic and no group.
      case INIT_PRODUCER_ID, DESCRIBE_CLUSTER, API_VERSIONS, SASL_HANDSHAKE, SASL_AUTHENTICATE ->
          List.of();
    };
  }

  /** Returns every grant on the topic and the group that does not imply {@code missing}. */
  static List<Grant> listGrantsWithout(Grant missing) {
    return Stream.of(Permission.values())
        .flatMap(permission -> Stream.of(grantTopic(permission), grantGroup(permission)))
        .filter(g -> !g.allows(missing.permission(), missing.resourceType(), missing.pattern()))
        .toList();
  }

  /** Returns a version that takes the fields of {@link #createBody}. */
  static int getVersion(Api api) {
    return switch (api) {
      case FETCH -> 12;
      case OFFSET_FETCH -> 7;
      case DELETE_TOPICS -> 5;
      case FIND_COORDINATOR -> 3;
      case LEAVE_GROUP -> 2;
      default -> api.getMaxVersion();
    };
  }

  static byte[] createBatch() {
    return TestBatches.createBatch(10);
  }

  static ApiMessage createBody(Api api) {
    return switch (api) {
      case BACKUP ->
          new EnvelopeRequestData()
              .setRequestData(
                  ByteBuffer.wrap(BackupRequest.CODEC.encode(new BackupRequest.ReadCatalog())));
      case PRODUCE -> TestRequests.createProduce(TOPIC, 0, createBatch());
      case FETCH ->
          new FetchRequestData()
              .setTopics(
                  List.of(
                      new FetchTopic()
                          .setTopic(TOPIC)
                          .setPartitions(List.of(new FetchPartition()))));
      case METADATA ->
          new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(TOPIC)));
      case LIST_OFFSETS ->
          new ListOffsetsRequestData()
              .setTopics(
                  List.of(
                      new ListOffsetsTopic()
                          .setName(TOPIC)
                          .setPartitions(List.of(new ListOffsetsPartition()))));
      case OFFSET_FOR_LEADER_EPOCH -> {
        var body = new OffsetForLeaderEpochRequestData();
        body.topics()
            .add(
                new OffsetForLeaderTopic()
                    .setTopic(TOPIC)
                    .setPartitions(List.of(new OffsetForLeaderPartition())));
        yield body;
      }
      case DESCRIBE_CONFIGS ->
          new DescribeConfigsRequestData()
              .setResources(
                  List.of(
                      new DescribeConfigsResource()
                          .setResourceType(TOPIC_RESOURCE)
                          .setResourceName(TOPIC)));
      case DESCRIBE_ACLS -> new DescribeAclsRequest.Builder(AclBindingFilter.ANY).build().data();
      case CREATE_ACLS ->
          new CreateAclsRequestData()
              .setCreations(
                  List.of(
                      CreateAclsRequest.aclCreation(
                          new AclBinding(
                              new ResourcePattern(
                                  org.apache.kafka.common.resource.ResourceType.TOPIC,
                                  TOPIC,
                                  PatternType.LITERAL),
                              new AccessControlEntry(
                                  "User:bob", "*", AclOperation.READ, AclPermissionType.ALLOW)))));
      case DELETE_ACLS ->
          new DeleteAclsRequestData()
              .setFilters(List.of(DeleteAclsRequest.deleteAclsFilter(AclBindingFilter.ANY)));
      case DESCRIBE_USER_SCRAM_CREDENTIALS -> new DescribeUserScramCredentialsRequestData();
      case ALTER_USER_SCRAM_CREDENTIALS ->
          new AlterUserScramCredentialsRequestData()
              .setDeletions(
                  List.of(
                      new AlterUserScramCredentialsRequestData.ScramCredentialDeletion()
                          .setName("bob")
                          .setMechanism((byte) 1)));
      case DESCRIBE_CLIENT_QUOTAS -> new DescribeClientQuotasRequestData();
      case ALTER_CLIENT_QUOTAS -> {
        var entry = new AlterClientQuotasRequestData.EntryData();
        entry
            .entity()
            .add(
                new AlterClientQuotasRequestData.EntityData()
                    .setEntityType("user")
                    .setEntityName("bob"));
        entry
            .ops()
            .add(new AlterClientQuotasRequestData.OpData().setKey("request_rate").setValue(1));
        yield new AlterClientQuotasRequestData().setEntries(List.of(entry));
      }
      case DESCRIBE_LOG_DIRS -> new DescribeLogDirsRequestData().setTopics(null);
      case CREATE_TOPICS -> {
        var body = new CreateTopicsRequestData();
        body.topics().add(new CreatableTopic().setName(TOPIC));
        yield body;
      }
      case DELETE_TOPICS -> new DeleteTopicsRequestData().setTopicNames(List.of(TOPIC));
      case DELETE_RECORDS ->
          new DeleteRecordsRequestData()
              .setTopics(
                  List.of(
                      new DeleteRecordsRequestData.DeleteRecordsTopic()
                          .setName(TOPIC)
                          .setPartitions(
                              List.of(new DeleteRecordsRequestData.DeleteRecordsPartition()))));
      case CREATE_PARTITIONS -> {
        var body = new CreatePartitionsRequestData();
        body.topics().add(new CreatePartitionsTopic().setName(TOPIC).setCount(2));
        yield body;
      }
      case ALTER_CONFIGS -> {
        var body = new AlterConfigsRequestData();
        body.resources()
            .add(
                new AlterConfigsRequestData.AlterConfigsResource()
                    .setResourceType(TOPIC_RESOURCE)
                    .setResourceName(TOPIC));
        yield body;
      }
      case INCREMENTAL_ALTER_CONFIGS -> {
        var body = new IncrementalAlterConfigsRequestData();
        body.resources()
            .add(
                new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                    .setResourceType(TOPIC_RESOURCE)
                    .setResourceName(TOPIC));
        yield body;
      }
      case JOIN_GROUP -> new JoinGroupRequestData().setGroupId(GROUP);
      case SYNC_GROUP -> new SyncGroupRequestData().setGroupId(GROUP);
      case HEARTBEAT -> new HeartbeatRequestData().setGroupId(GROUP);
      case LEAVE_GROUP -> new LeaveGroupRequestData().setGroupId(GROUP);
      case OFFSET_COMMIT ->
          new OffsetCommitRequestData()
              .setGroupId(GROUP)
              .setTopics(
                  List.of(
                      new OffsetCommitRequestTopic()
                          .setName(TOPIC)
                          .setPartitions(List.of(new OffsetCommitRequestPartition()))));
      case OFFSET_FETCH ->
          new OffsetFetchRequestData()
              .setGroupId(GROUP)
              .setTopics(
                  List.of(
                      new OffsetFetchRequestTopic()
                          .setName(TOPIC)
                          .setPartitionIndexes(List.of(0))));
      case OFFSET_DELETE -> new OffsetDeleteRequestData().setGroupId(GROUP);
      case FIND_COORDINATOR -> new FindCoordinatorRequestData().setKey(GROUP);
      case LIST_GROUPS -> new ListGroupsRequestData();
      case DESCRIBE_GROUPS -> new DescribeGroupsRequestData().setGroups(List.of(GROUP));
      case DELETE_GROUPS -> new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP));
      case INIT_PRODUCER_ID -> new InitProducerIdRequestData().setTransactionalId(null);
      case DESCRIBE_CLUSTER -> new DescribeClusterRequestData();
      case API_VERSIONS, SASL_HANDSHAKE, SASL_AUTHENTICATE ->
          throw new IllegalArgumentException("Needs no authentication: api=" + api);
    };
  }

  private static Grant grantTopic(Permission permission) {
    return new Grant(ResourceType.TOPIC, TOPIC, permission);
  }

  private static Grant grantGroup(Permission permission) {
    return new Grant(ResourceType.CONSUMER_GROUP, GROUP, permission);
  }
}
