"""Requests around the move of an authenticated connection to its serving event loop."""

import base64
import collections
import hashlib
import hmac
import random
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from harness import wire
from harness.promise import check_equal, check_no_exit
from harness.users import create_certified_user, encode_creation, encode_grants

SASL_HANDSHAKE, SASL_AUTHENTICATE = 17, 36
PASSWORD = "a-password-of-the-test"


def encode_frame(api_key, version, body):
    request = struct.pack(">hhi", api_key, version, 1) + wire.encode_string("test") + body
    return struct.pack(">i", len(request)) + request


def encode_token(text):
    return encode_frame(SASL_AUTHENTICATE, 0, struct.pack(">i", len(text)) + text.encode())


def encode_append(value, topic="auth", acks=-1):
    body = wire.encode_produce(topic, [0], wire.encode_batch([value], -1))
    return encode_frame(wire.PRODUCE, 3, body[:2] + struct.pack(">h", acks) + body[4:])


def start_scram(connection, user):
    """Returns the frame that finishes the exchange."""
    connection.call_api(SASL_HANDSHAKE, 1, wire.encode_string("SCRAM-SHA-256"))
    client_first = f"n={user},r=nonce{random.getrandbits(64)}"
    connection.socket.sendall(encode_token(f"n,,{client_first}"))
    response = connection.read_response()
    server_first = response[response.index(b"r=nonce") :].decode()
    fields = dict(field.split("=", 1) for field in server_first.split(","))
    salt = base64.b64decode(fields["s"])
    salted_key = hashlib.pbkdf2_hmac("sha256", PASSWORD.encode(), salt, int(fields["i"]))
    client_key = hmac.digest(salted_key, b"Client Key", "sha256")
    client_final = f"c=biws,r={fields['r']}"
    message = f"{client_first},{server_first},{client_final}".encode()
    signature = hmac.digest(hashlib.sha256(client_key).digest(), message, "sha256")
    proof = bytes(left ^ right for left, right in zip(client_key, signature, strict=True))
    return encode_token(f"{client_final},p={base64.b64encode(proof).decode()}")


def create_cluster(cluster):
    """Returns the TLS context of alice. bob has a password. Both may write only to auth."""
    cluster.enable_tls()
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    cluster.create_topic("denied")
    cluster.require_admin("/v1/users", encode_creation("bob", password=PASSWORD))
    cluster.require_admin("/v1/users", encode_grants("bob", "write", ["auth"]))
    return create_certified_user(cluster, "alice", "read,write", "auth")


def read_log(cluster, context):
    values = {}
    with wire.KafkaConnection(cluster.nodes[1], 30, context) as connection:
        while fetched := connection.fetch_values("auth", 0, len(values)):
            values |= fetched
    return values


def test_pipelined_appends_after_authentication(cluster):
    """The bytes are split at random, and some clients disconnect without reading."""
    context, acknowledged = create_cluster(cluster), {}
    contexts = [context, cluster.create_tls_context()]

    def run_client(index):
        generator, uses_scram = random.Random(index), index % 2
        # A connection may send only 15 KiB before it has authenticated.
        sizes = generator.choices([10, 1500] if uses_scram else [10, 3000, 20_000, 100_000], k=6)
        values = [f"{index} {number}".encode().ljust(size) for number, size in enumerate(sizes)]
        with wire.KafkaConnection(cluster.nodes[1], 30, contexts[uses_scram]) as connection:
            prefix = start_scram(connection, "bob") if uses_scram else b""
            if index % 4 == 0:
                prefix = encode_frame(wire.API_VERSIONS, 0, b"")
            data = prefix + b"".join(map(encode_append, values)) + encode_append(b"x", "denied")
            split_index = generator.randrange(len(prefix) + 40)
            connection.socket.sendall(data[:split_index])
            time.sleep(generator.choice([0, 0, 0.001, 0.02]))
            connection.socket.sendall(data[split_index:])
            if index % 7 == 0:
                return "disconnected"
            if prefix:
                connection.read_response()
            results = [connection.read_produce_response("auth") for _ in values]
            acknowledged.update(zip((offset for _, offset in results), values, strict=True))
            is_ordered = results == sorted(results)
            errors = {error for error, _ in results}
            return f"{errors} {is_ordered} {connection.read_produce_response('denied')[0]}"

    with ThreadPoolExecutor(16) as executor:
        outcomes = set(executor.map(run_client, range(1200)))
    check_equal(outcomes, {"disconnected", "{0} True 29"})
    check_equal(wire.count_lost_values(acknowledged, read_log(cluster, context)), 0)
    check_equal(cluster.nodes[1].find_log_lines("ERROR")[:3], [])
    check_no_exit(cluster)


def test_unacknowledged_append_before_disconnection(cluster):
    """A producer with acks=0 sends one record, and closes its connection in an orderly way."""
    context = create_cluster(cluster)
    for index in range(100):
        with wire.KafkaConnection(cluster.nodes[1], 30, context) as connection:
            connection.call_api(wire.API_VERSIONS, 0, b"")
            connection.socket.sendall(encode_append(b"%d" % index, acks=0))
    time.sleep(2)
    check_equal(f"record_count={len(read_log(cluster, context))}", "record_count=100")


def test_deletion_before_first_request(cluster):
    """Connections that stay on the handshake loop lose their access with the user."""
    context = create_cluster(cluster)
    prepared = []
    for index in range(20):
        tls_context = cluster.create_tls_context() if index % 2 else context
        connection = wire.KafkaConnection(cluster.nodes[1], 30, tls_context)
        connection.call_api(wire.API_VERSIONS, 0, b"")
        prepared.append((connection, start_scram(connection, "bob") if index % 2 else b""))
    for user in ("alice", "bob"):
        cluster.require_admin("/v1/users", {"change": {"type": "delete_user", "user": user}})
    outcomes = collections.Counter()
    for connection, prefix in prepared:
        try:
            connection.socket.sendall(prefix + encode_append(b"x"))
            for _ in range(2):
                connection.read_response()
        except OSError as error:
            outcomes[isinstance(error, TimeoutError)] += 1
    check_equal(f"record_count={cluster.count_records('auth')}", "record_count=0")
    check_equal(dict(outcomes), {False: 20})
