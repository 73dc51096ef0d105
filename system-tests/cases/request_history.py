"""Records the requests and responses of stock and direct clients, and checks that record.

A driver prints `append PARTITION VALUE START_TIME END_TIME OFFSET ERROR`, `record PARTITION VALUE
OFFSET` and `error TEXT`. A value is CLIENT-NUMBER, and all times are those of CLOCK_MONOTONIC.
"""

import bisect
import collections
import contextlib
import itertools
import random
import struct
import time

from confluent_kafka import TopicPartition
from kafka.record.default_records import DefaultRecordBatchBuilder
from kafka.record.memory_records import MemoryRecords

from harness import drivers, wire
from harness.librdkafka import create_consumer, create_producer, read_partitions
from harness.support import RepeatingTask, log_event, start_thread

PARTITION_COUNT = 6
IDLE_CONNECTION_COUNT = 600
OFFSET_FETCH = 9
CLOSED = "closed"
UNKNOWN_OUTCOMES = (wire.REQUEST_TIMED_OUT, -1, CLOSED)
RETRIABLE_OUTCOMES = (0, 5, 6, 7, 19, CLOSED)
ORDERED_CLIENTS = ("java", "librdkafka", "kafkajs", "sequenced")

Append = collections.namedtuple("Append", "partition value start_time end_time offset error")


def encode_sequenced_batch(producer_id, sequence, value):
    builder = DefaultRecordBatchBuilder(2, 0, False, producer_id, 0, sequence, 1 << 20)
    builder.append(0, 1, None, value.encode(), [])
    return bytes(builder.build())


class DirectClient:
    """Keeps one connection per node. Half of them are treated as those of kafkajs."""

    def __init__(self, cluster):
        self._cluster, self._connections = cluster, {}

    def call_api(self, node_id, api_key, version, body):
        """Returns None if the connection fails."""
        try:
            if node_id not in self._connections:
                client_id = random.choice(["forwarded", "redirected"])
                connection = wire.KafkaConnection(self._cluster.nodes[node_id], 6, None, client_id)
                self._connections[node_id] = connection
                if client_id == "forwarded":
                    topics = wire.encode_array([wire.encode_string("auth")])
                    connection.call_api(wire.METADATA, 6, topics + b"\0")
            return self._connections[node_id].call_api(api_key, version, body)
        except OSError:
            if connection := self._connections.pop(node_id, None):
                connection.__exit__()
            time.sleep(0.1)
            return None

    def append_batch(self, node_id, topic, partition, batch):
        body = wire.encode_produce(topic, [partition], batch)
        response = self.call_api(node_id, wire.PRODUCE, 3, body)
        return struct.unpack_from(">hq", response, 14 + len(topic)) if response else (CLOSED, -1)


class RequestHistory:
    def __init__(self, cluster):
        self.cluster = cluster
        self.appends, self.end_offsets, self.fetches = [], [], []
        self.commits, self.commit_reads, self.key_appends = [], [], []
        self.recreations, self.client_errors = [], []
        self.deliveries = collections.defaultdict(list)
        self.recreates_topics = False
        self._tasks, self._drivers = [], []
        self._numbers = itertools.count()

    def select_node_id(self):
        return random.choice(
            [i for i, node in list(self.cluster.nodes.items()) if node.process] or [1]
        )

    def start_clients(self):
        cluster = self.cluster
        cluster.create_topic("auth", PARTITION_COUNT)
        settings = {
            "cleanup.policy": "compact",
            "segment.ms": "2000",
            "delete.retention.ms": "5000",
        }
        settings |= {"min.compaction.lag.ms": "0", "min.cleanable.dirty.ratio": "0.01"}
        body = {"names": ["keys"], "partition_count": 1, "settings": settings}
        cluster.require_admin("/v1/topics", body)
        wire.create_consumer_group(cluster, "register", "auth")
        wire.create_consumer_group(cluster, "idle", "auth")
        body = {"names": ["aged"], "partition_count": 1, "retention_ms": 1_000_000}
        cluster.require_admin("/v1/topics", body | {"settings": {"segment.ms": "2000"}})
        wire.append_values(cluster, 0, [b"young"], topic="aged")
        arguments = cluster.get_bootstrap(), PARTITION_COUNT
        for name, driver in (
            ("java", drivers.start_java("HistoryClient.java", *arguments)),
            ("kafkajs", drivers.start_kafkajs("kafkajs_history_client.js", *arguments)),
        ):
            cluster.before_kill.callback(driver.kill)
            self._drivers.append((driver, start_thread(self._read_output, name, driver)))
        generators = [self._produce_with_librdkafka(), self._consume_with_librdkafka()]
        generators += [self._produce_sequences(), self._commit_offsets(), self._recreate_topic()]
        generators += [self._hold_idle_connections()]
        generators += [self._probe_nodes() for _ in range(5)]
        self._tasks = [RepeatingTask(steps.__name__, steps.__next__) for steps in generators]

    def stop_clients(self):
        for driver, _ in self._drivers:
            with contextlib.suppress(OSError):
                driver.write_line()
        for task in self._tasks:
            task.request_stop()
        for task in self._tasks:
            try:
                task.wait_for_stop(30)
            except Exception as error:
                self.client_errors.append(f"recorder: {error!r}")
        if self._producer.flush(60):
            self.client_errors.append("librdkafka has unanswered records")
        for driver, thread in self._drivers:
            thread.join(60)
            if thread.is_alive():
                self.client_errors.append(f"{driver.args[-3]} is blocked")

    def _read_output(self, name, driver):
        for line in driver.stdout:
            kind, *fields = line.split()
            if kind == "append":
                partition, value, start, end, offset, error = fields
                error = 0 if error == "0" else error
                append = Append(int(partition), value, float(start), float(end), int(offset), error)
                self.appends.append(append)
            elif kind == "record":
                self.deliveries[name, int(fields[0])].append((int(fields[2]), fields[1]))
            else:
                self.client_errors.append(f"{name}: {line}")

    def _produce_with_librdkafka(self):
        self._producer = producer = create_producer(self.cluster)

        def send_record(results, topic, partition, key, value):
            start_time = time.monotonic()

            def record_result(error, message):
                offset = -1 if message.offset() is None else message.offset()
                label = (key, value) if key else value
                error = error.name() if error else 0
                results.append(
                    Append(partition, label, start_time, time.monotonic(), offset, error)
                )

            producer.produce(topic, value, key, partition, on_delivery=record_result)

        for number in itertools.count():
            send_record(
                self.appends, "auth", number % PARTITION_COUNT, None, f"librdkafka-{number}"
            )
            if number % 4 == 0:
                # The range of keys moves, so that a deleted key stays deleted.
                key = f"key{number // 200 + random.randrange(20)}"
                send_record(self.key_appends, "keys", 0, key, random.choice([None, f"v{number}"]))
            producer.poll(0)
            time.sleep(0.008)
            yield

    def _consume_with_librdkafka(self):
        settings = {"auto.offset.reset": "error", "enable.auto.commit": False}
        consumer = create_consumer(self.cluster, "tail", settings | {"fetch.min.bytes": 500})
        consumer.assign([TopicPartition("auth", index, 0) for index in range(PARTITION_COUNT)])
        while True:
            for message in consumer.consume(500, 0.2):
                if message.error():
                    self.client_errors.append(f"librdkafka consumer: {message.error()}")
                else:
                    record = message.offset(), message.value().decode()
                    self.deliveries["librdkafka", message.partition()].append(record)
            yield

    def _produce_sequences(self):
        """Sends each batch to random nodes until one acknowledges it, and repeats earlier ones."""
        client, sent = DirectClient(self.cluster), []
        with wire.KafkaConnection(self.cluster.nodes[1]) as connection:
            producer_id = connection.allocate_producer_id()

        def try_append(partition, value, batch):
            start_time = time.monotonic()
            error, offset = client.append_batch(self.select_node_id(), "auth", partition, batch)
            self.appends.append(
                Append(partition, value, start_time, time.monotonic(), offset, error)
            )
            time.sleep(0.02)
            return not error

        for number in itertools.count():
            value = f"sequenced-{number}"
            sent.append(
                (number % 2, value, encode_sequenced_batch(producer_id, number // 2, value))
            )
            while not try_append(*sent[-1]):
                yield
            try_append(*random.choice(sent[-16:]))
            yield

    def start_short_lived_producers(self):
        """Lets most of them expire, and leaves too little memory for their entries."""
        self.cluster.run_command("config set producer_expiry 1s")
        self.cluster.create_topic("padding", 1500)
        self._tasks.append(RepeatingTask("short", self._produce_with_short_lives().__next__))

    def _produce_with_short_lives(self):
        """Each producer appends once. Much later, some repeat that batch and send their second."""
        client, sent, node_id, partition = DirectClient(self.cluster), [], 1, PARTITION_COUNT - 1

        def append_until_acknowledged(producer_id, sequence, value):
            nonlocal node_id
            batch = encode_sequenced_batch(producer_id, sequence, value)
            while True:
                start_time = time.monotonic()
                error, offset = client.append_batch(node_id, "auth", partition, batch)
                append = Append(partition, value, start_time, time.monotonic(), offset, error)
                self.appends.append(append)
                if error not in RETRIABLE_OUTCOMES or not error:
                    return
                node_id = self.select_node_id()
                time.sleep(0.02)
                yield

        leader = self.cluster.get_leader(self.cluster.list_partitions("auth")[partition]["group"])
        with wire.KafkaConnection(leader, 30) as connection:
            while len(sent) < 11_000:
                connection.send_request(wire.INIT_PRODUCER_ID, 0, struct.pack(">hi", -1, 1), 250)
                results = [
                    struct.unpack_from(">hq", connection.read_response(), 4) for _ in range(250)
                ]
                producer_ids, start_time = (
                    [i for error, i in results if not error],
                    time.monotonic(),
                )
                for producer_id in producer_ids:
                    batch = encode_sequenced_batch(producer_id, 0, f"short-{producer_id}")
                    connection.send_request(
                        wire.PRODUCE, 3, wire.encode_produce("auth", [partition], batch)
                    )
                for producer_id in producer_ids:
                    error, offset = connection.read_produce_response("auth")
                    value = f"short-{producer_id}"
                    self.appends.append(
                        Append(partition, value, start_time, time.monotonic(), offset, error)
                    )
                sent += producer_ids
        while True:
            response = client.call_api(node_id, wire.INIT_PRODUCER_ID, 0, struct.pack(">hi", -1, 1))
            error, producer_id = struct.unpack_from(">hq", response, 4) if response else (1, -1)
            if error:
                node_id = self.select_node_id()
                yield
                continue
            sent.append(producer_id)
            yield from append_until_acknowledged(producer_id, 0, f"short-{producer_id}")
            if len(sent) % 2 == 0:
                producer_id = random.choice(sent[: len(sent) - 8192])
                yield from append_until_acknowledged(producer_id, 0, f"short-{producer_id}")
                yield from append_until_acknowledged(producer_id, 1, f"second-{producer_id}")
            yield

    def _hold_idle_connections(self):
        """The period of forwarding after a failover grows with a node's connections."""
        connections_by_process = collections.defaultdict(list)
        while True:
            for node in list(self.cluster.nodes.values()):
                connections = connections_by_process[node.process]
                with contextlib.suppress(OSError):
                    while node.process and len(connections) < IDLE_CONNECTION_COUNT:
                        connections.append(wire.KafkaConnection(node, 1))
                        connections[-1].call_api(wire.API_VERSIONS, 0, b"")
            for process in [p for p in connections_by_process if not p or p.returncode is not None]:
                del connections_by_process[process]
            time.sleep(1)
            yield

    def _commit_offsets(self):
        client, node_id = DirectClient(self.cluster), 1
        header = wire.encode_string("register") + struct.pack(">ihh", -1, 0, -1)
        for number in itertools.count(1):
            body = wire.encode_topic("auth", [struct.pack(">iqih", 0, number, -1, 0)])
            start_time = time.monotonic()
            response = client.call_api(node_id, wire.OFFSET_COMMIT, 7, header + body)
            error = struct.unpack_from(">h", response, 22)[0] if response else CLOSED
            self.commits.append(Append(0, number, start_time, time.monotonic(), number, error))
            node_id = self.select_node_id() if error else node_id
            time.sleep(0.03 if error else 0.15)
            yield

    def _recreate_topic(self):
        client = DirectClient(self.cluster)

        def call_admin(path, body=None):
            return self.cluster.nodes[self.select_node_id()].call_admin(path, body, 8)

        while True:
            time.sleep(1)
            yield
            if not self.recreates_topics:
                continue
            call_admin("/v1/topics", {"names": ["temporary"], "partition_count": 2})
            for _ in range(10):
                batch = wire.encode_batch([b"value"], -1)
                error, offset = client.append_batch(self.select_node_id(), "temporary", 0, batch)
                self.recreations += [] if error else [offset]
            http_status, topic = call_admin("/v1/topics/temporary")
            if http_status == 200:
                call_admin(
                    "/v1/topics/delete", {"name": "temporary", "topic_id": topic["topic_id"]}
                )

    def _probe_nodes(self):
        client = DirectClient(self.cluster)
        while True:
            node_id, partition = self.select_node_id(), random.randrange(PARTITION_COUNT)
            value, start_time = f"direct-{next(self._numbers)}", time.monotonic()
            kind = random.randrange(4)
            if kind == 0:
                batch = wire.encode_batch([value.encode()], -1)
                error, offset = client.append_batch(node_id, "auth", partition, batch)
                append = Append(partition, value, start_time, time.monotonic(), offset, error)
                self.appends.append(append)
            elif kind == 1:
                body = wire.encode_topic("auth", [struct.pack(">iq", partition, -1)])
                response = client.call_api(node_id, wire.LIST_OFFSETS, 1, b"\xff" * 4 + body)
                error, _, offset = (
                    struct.unpack_from(">hqq", response, 18) if response else (1, 0, 0)
                )
                self.end_offsets += [] if error else [(partition, start_time, offset, node_id)]
            elif kind == 2:
                self._fetch_latest_append(client, node_id)
            else:
                body = wire.encode_string("register") + wire.encode_topic("auth", [bytes(4)])
                if response := client.call_api(node_id, OFFSET_FETCH, 1, body):
                    (offset,), (error,) = (
                        struct.unpack_from(">q", response, 18),
                        struct.unpack(">h", response[-2:]),
                    )
                    self.commit_reads += [] if error else [(start_time, offset, node_id)]
            time.sleep(0.03)
            yield

    def _fetch_latest_append(self, client, node_id):
        append = next(
            (a for a in reversed(self.appends[-50:]) if not a.error and a.offset >= 0), None
        )
        if append:
            body = wire.encode_fetch("auth", [append.partition], append.offset, 0)
            if response := client.call_api(node_id, wire.FETCH, 4, body):
                (error,), values = struct.unpack_from(">h", response, 22), {}
                batches = MemoryRecords(response[48:])
                while not error and batches.has_next():
                    values |= {r.offset: bytes(r.value).decode() for r in batches.next_batch()}
                self.fetches.append((append, node_id, error, values))


def read_topic(cluster, topic, partition_count):
    """Returns the key and the value by offset, for each partition."""
    logs = [{} for _ in range(partition_count)]
    for message in read_partitions(cluster, topic, range(partition_count), 30):
        if not message.error():
            fields = (field and field.decode() for field in (message.key(), message.value()))
            logs[message.partition()][message.offset()] = tuple(fields)
    return logs


def create_floor_function(appends):
    """Returns a function of a time: the highest offset that was acknowledged before it."""
    ordered = sorted((a.end_time, a.offset) for a in appends if not a.error)
    floors = [-1, *itertools.accumulate((offset for _, offset in ordered), max)]
    return lambda moment: floors[bisect.bisect_left(ordered, (moment,))]


def get_latest_values(records):
    return {key: value for key, value in dict(records).items() if value}


def find_violations(history):
    """Returns the violations by the ID of the promise."""
    violations = collections.defaultdict(list)
    logs = read_topic(history.cluster, "auth", PARTITION_COUNT)
    logs = [{offset: value for offset, (_, value) in log.items()} for log in logs]
    positions = collections.defaultdict(list)
    for partition, log in enumerate(logs):
        if list(log) != list(range(len(log))):
            violations["B2 dense"].append(partition)
        last_numbers = {}
        for offset, value in log.items():
            positions[value].append((partition, offset))
            client, number = value.split("-")
            if client in ORDERED_CLIENTS and int(number) <= last_numbers.get(client, -1):
                violations[f"IDM1 order {client}"].append((partition, offset, value))
            last_numbers[client] = int(number)
    violations["IDM1 once"] = [item for item in positions.items() if len(item[1]) > 1]
    sent_values = {append.value for append in history.appends}
    violations["RD1 never sent"] = [value for value in positions if value not in sent_values]
    get_floors = [
        create_floor_function(append for append in history.appends if append.partition == index)
        for index in range(PARTITION_COUNT)
    ]
    for append in history.appends:
        client, stored = append.value.split("-")[0], positions.get(append.value)
        if not append.error and not stored:
            violations[f"B1 lost {client}"].append(append)
        elif not append.error and (append.partition, append.offset) not in stored:
            violations[f"B1 offset {client}"].append((append, stored))
        elif client == "direct" and not append.error:
            if append.offset <= get_floors[append.partition](append.start_time):
                violations["B2 real-time order"].append(append)
        elif client == "direct" and stored and append.error not in UNKNOWN_OUTCOMES:
            violations["DUR4"].append(append)
        # kafkajs gives up by itself while all nodes are down.
        if append.error not in RETRIABLE_OUTCOMES and "ECONNREFUSED" not in str(append.error):
            violations[f"AV3 {client}"].append(append)
    for read in history.end_offsets:
        partition, start_time, offset, _ = read
        if not get_floors[partition](start_time) < offset <= len(logs[partition]):
            violations["B3 end offset"].append(read)
    for append, node_id, error, values in history.fetches:
        if error == 1 or (not error and append.offset not in values):
            violations["B3 RD2 fetch"].append((append, node_id, error))
        if any(logs[append.partition].get(offset) != value for offset, value in values.items()):
            violations["RD1 fetch"].append((append, node_id))
    for (client, partition), records in list(history.deliveries.items()):
        expected = list(logs[partition].items())
        if records != expected[: len(records)]:
            violations["RD2 consumer"].append((client, partition))
        log_event(f"{client} has consumed {len(records)} of {len(expected)} records")
    get_commit_floor = create_floor_function(history.commits)
    violations["CG1 CG2"] = [r for r in history.commit_reads if r[1] < get_commit_floor(r[0])]
    pairs = itertools.pairwise(history.recreations)
    violations["P2 recreated topic"] = [pair for pair in pairs if pair[1] <= pair[0]]
    (key_log,) = read_topic(history.cluster, "keys", 1)
    expected = get_latest_values(append.value for append in history.key_appends)
    violations["CMP1"] = list(expected.items() ^ get_latest_values(key_log.values()).items())
    violations["CMP1 offset"] = [
        append
        for append in history.key_appends
        if append.error or key_log.get(append.offset, append.value) != append.value
    ]
    if read_topic(history.cluster, "aged", 1) != [{0: (None, "young")}]:
        violations["RET1 DUR5"].append("aged:0")
    (commit,) = create_consumer(history.cluster, "idle").committed([TopicPartition("auth", 0)], 30)
    violations["CG6 DUR5"] = [commit.offset] if commit.offset else []
    violations["client errors"] = history.client_errors
    outcomes = collections.Counter((a.value.split("-")[0], a.error) for a in history.appends)
    log_event(
        f"appends={dict(outcomes)} end_offsets={len(history.end_offsets)}"
        f" fetches={collections.Counter(fetch[2] for fetch in history.fetches)}"
        f" commits={collections.Counter(commit.error for commit in history.commits)}"
        f" commit_reads={len(history.commit_reads)} recreations={len(history.recreations)}"
        f" compacted={len(key_log)}/{len(history.key_appends)}"
    )
    return {promise: (len(found), found[:4]) for promise, found in violations.items() if found}
