"""Single Kafka requests to one node, without retries or routing."""

import contextlib
import socket
import struct

from kafka.protocol.metadata import MetadataResponse
from kafka.record.default_records import DefaultRecordBatchBuilder
from kafka.record.memory_records import MemoryRecords

from harness.support import poll_until, wait_until

PRODUCE, FETCH, LIST_OFFSETS, METADATA = range(4)
OFFSET_COMMIT, FIND_COORDINATOR, API_VERSIONS, INIT_PRODUCER_ID = 8, 10, 18, 22
REQUEST_TIMED_OUT = 7
OFFSETS_PARTITIONS = [f"__consumer_offsets:{index}" for index in range(16)]


def encode_string(text):
    return struct.pack(">h", len(text.encode())) + text.encode()


def encode_array(elements):
    return struct.pack(">i", len(elements)) + b"".join(elements)


def encode_topic(topic, partitions):
    """Returns an array of one topic with its encoded partitions."""
    return encode_array([encode_string(topic) + encode_array(partitions)])


def encode_fetch(topic, partition_indexes, offset, max_wait_ms):
    """Returns the body of a Fetch request of version 4."""
    partitions = [struct.pack(">iqi", index, offset, 1 << 20) for index in partition_indexes]
    return struct.pack(">iiiib", -1, max_wait_ms, 1, 50 << 20, 0) + encode_topic(topic, partitions)


def encode_batch(values, producer_id, is_kafkajs=False):
    """Returns a producer's first batch, or one without idempotence if producer_id is -1."""
    sequence = -1 if producer_id < 0 else 0
    epoch = 0 if is_kafkajs else sequence
    builder = DefaultRecordBatchBuilder(2, 0, False, producer_id, epoch, sequence, 1 << 20)
    for index, value in enumerate(values):
        builder.append(index, None, None, value, [])
    return bytes(builder.build())


def encode_produce(topic, partition_indexes, batch):
    """Returns the body of a Produce request of versions 3 to 7, with batch for each partition."""
    partitions = [struct.pack(">ii", index, len(batch)) + batch for index in partition_indexes]
    return struct.pack(">hhi", -1, -1, 5000) + encode_topic(topic, partitions)


class KafkaConnection:
    def __init__(self, node, timeout_seconds=8, tls_context=None, client_id="test"):
        self._client_id = encode_string(client_id)
        self.socket = socket.create_connection((node.host, node.ports["kafka"]), timeout_seconds)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_hostname=node.host)
        self._input = self.socket.makefile("rb")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._input.close()
        self.socket.close()

    def send_request(self, api_key, version, body, count=1):
        request = struct.pack(">hhi", api_key, version, 1) + self._client_id + body
        self.socket.sendall(count * (struct.pack(">i", len(request)) + request))

    def read_response(self):
        """Returns the response without its length and correlation ID."""
        size_bytes = int.from_bytes(self._input.read(4), "big")
        response = self._input.read(size_bytes)
        if not response or len(response) < size_bytes:
            raise ConnectionError("The node closed the connection")
        return response[4:]

    def call_api(self, api_key, version, body):
        self.send_request(api_key, version, body)
        return self.read_response()

    def allocate_producer_id(self):
        def request_id():
            response = self.call_api(INIT_PRODUCER_ID, 0, struct.pack(">hi", -1, 60_000))
            error_code, producer_id = struct.unpack_from(">hq", response, 4)
            return not error_code and [producer_id]

        return wait_until("InitProducerId succeeds", request_id, 10)[0]

    def send_batch(self, topic, partition, values, producer_id=-1):
        batch = encode_batch(values, producer_id)
        self.send_request(PRODUCE, 3, encode_produce(topic, [partition], batch))

    def read_produce_response(self, topic):
        """Returns the error code and the base offset."""
        return struct.unpack_from(">hq", self.read_response(), 14 + len(topic))

    def get_end_offset(self, topic, partition):
        """Returns None after an error."""
        body = struct.pack(">i", -1) + encode_topic(topic, [struct.pack(">iq", partition, -1)])
        response = self.call_api(LIST_OFFSETS, 1, body)
        error_code, _, offset = struct.unpack_from(">hqq", response, 14 + len(topic))
        return None if error_code else offset

    def fetch_values(self, topic, partition, offset):
        """Returns the values by offset, or None after an error."""
        response = self.call_api(FETCH, 4, encode_fetch(topic, [partition], offset, 200))
        if struct.unpack_from(">h", response, 18 + len(topic))[0]:
            return None
        batches, values = MemoryRecords(response[44 + len(topic) :]), {}
        while batches.has_next():
            values |= {record.offset: bytes(record.value) for record in batches.next_batch()}
        return values

    def find_coordinator(self, group):
        """Returns the coordinator's node ID, or None."""
        response = self.call_api(FIND_COORDINATOR, 0, encode_string(group))
        error_code, node_id = struct.unpack_from(">hi", response)
        return None if error_code else node_id

    def commit_offsets(self, group, topic, partition_count):
        """Commits offset 0 for each partition, and returns whether all succeeded."""
        return not any(self.call_offset_commit(group, topic, partition_count))

    def call_offset_commit(self, group, topic, partition_count):
        """Returns the set of the partitions' error codes."""
        partitions = [struct.pack(">iqih", index, 0, -1, 0) for index in range(partition_count)]
        body = encode_string(group) + struct.pack(">ihh", -1, 0, -1)
        response = self.call_api(OFFSET_COMMIT, 7, body + encode_topic(topic, partitions))
        return {error for _, error in struct.iter_unpack(">ih", response[14 + len(topic) :])}


def try_nodes(cluster, node_ids, timeout_seconds, use_connection):
    """Calls use_connection for one node after another, and returns its first true result."""

    def try_each_node():
        for node_id in node_ids or cluster.list_running_ids():
            with (
                contextlib.suppress(OSError),
                KafkaConnection(cluster.nodes[node_id]) as connection,
            ):
                if result := use_connection(connection):
                    return result
        return None

    return poll_until(try_each_node, timeout_seconds)


def list_topics(node):
    """Returns the sorted names in a Metadata response of version 1."""
    with KafkaConnection(node) as connection:
        response = connection.call_api(METADATA, 1, struct.pack(">i", -1))
    return sorted(name for _, name, *_ in MetadataResponse[1].decode(response).topics)


def create_values(prefix, count, size_bytes=0):
    return [f"{prefix}-{index}".encode().ljust(size_bytes, b".") for index in range(count)]


def append_values(
    cluster, partition, values, timeout_seconds=20, node_ids=None, topic="auth", uncertain=None
):
    """Appends one batch. Returns the acknowledged values by offset, or {} after the timeout.

    Attempts are not idempotent. Each one with an unknown outcome adds values to the list uncertain.
    """
    uncertain = [] if uncertain is None else uncertain

    def append_batch(connection):
        try:
            connection.send_batch(topic, partition, values)
            error_code, offset = connection.read_produce_response(topic)
        except OSError:
            uncertain.extend(values)
            raise
        if error_code == REQUEST_TIMED_OUT:
            uncertain.extend(values)
        return not error_code and dict(enumerate(values, offset))

    return try_nodes(cluster, node_ids, timeout_seconds, append_batch) or {}


def read_values(cluster, partition, timeout_seconds=20, start_offset=0, topic="auth"):
    """Returns the values by offset, up to the end offset or the timeout."""
    values = {}

    def read_to_end(connection):
        end_offset = connection.get_end_offset(topic, partition)
        while end_offset and (offset := max(values, default=start_offset - 1) + 1) < end_offset:
            if not (fetched := connection.fetch_values(topic, partition, offset)):
                # The log can end with a gap.
                return fetched is not None
            values.update(fetched)
        return end_offset is not None

    try_nodes(cluster, None, timeout_seconds, read_to_end)
    return values


def count_lost_values(acknowledged, stored):
    return sum(stored.get(offset) != value for offset, value in acknowledged.items())


def create_consumer_group(cluster, group, topic, partition_count=1):
    def commit_at_coordinator():
        with KafkaConnection(cluster.nodes[1], 30) as connection:
            node_id = connection.find_coordinator(group)
        if node_id is None:
            return False
        with KafkaConnection(cluster.nodes[node_id], 30) as connection:
            return connection.commit_offsets(group, topic, partition_count)

    wait_until(f"group {group} has committed", commit_at_coordinator, 60)
