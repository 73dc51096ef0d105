"""A SCRAM challenge does not tell a client whether a user exists."""

import base64
import hmac
import struct

from confluent_kafka import admin

from harness import releases, users, wire
from harness.promise import check_equal, mark_ci, mark_slow
from harness.support import check_condition

SASL_HANDSHAKE, SASL_AUTHENTICATE = 17, 36
MODULUS = 1 << 64
# The increment of java.util.SplittableRandom, and the shifts and factors of its output function.
STATE_INCREMENT = 0x9E3779B97F4A7C15
MIX_STEPS = (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1)


def compute_output(state):
    for shift, factor in MIX_STEPS:
        state = (state ^ state >> shift) * factor % MODULUS
    return state


def compute_state(output):
    for shift, factor in reversed(MIX_STEPS):
        output = output * pow(factor, -1, MODULUS) % MODULUS
        output ^= output >> shift ^ output >> 2 * shift
    return output


def list_earlier_ids(cluster_id):
    """Returns what `nextLong(1, Long.MAX_VALUE)` can have drawn in the 1,000 preceding steps."""
    states = [compute_state((cluster_id - 1) << 1 | low_bit) for low_bit in (0, 1)]
    return [
        (compute_output((state - step_count * STATE_INCREMENT) % MODULUS) >> 1) + 1
        for state in states
        for step_count in range(1, 1001)
    ]


def request_cluster_id(node, tls_context):
    with wire.KafkaConnection(node, tls_context=tls_context) as connection:
        response = connection.call_api(wire.METADATA, 2, wire.encode_array([]))
    # The controller ID and the empty array of topics follow the 16 digits.
    return int(response[-24:-8], 16)


def request_salt(cluster, user):
    message = f"n,,n={user},r=nonce".encode()
    with wire.KafkaConnection(cluster.nodes[1], 8, cluster.create_tls_context()) as connection:
        connection.call_api(SASL_HANDSHAKE, 1, wire.encode_string("SCRAM-SHA-256"))
        body = struct.pack(">i", len(message)) + message
        challenge = connection.call_api(SASL_AUTHENTICATE, 0, body)
    return base64.b64decode(challenge.split(b",s=")[1].split(b",")[0])


@mark_slow
def test_cluster_of_previous_release(cluster):
    """A user derives the key from the cluster ID. In a control run, this release runs `init`."""

    def is_known_decoy(user):
        salt, subject = request_salt(cluster, user), f"SCRAM-SHA-256:{user}".encode()
        return any(hmac.digest(key, subject, "sha256").startswith(salt) for key in keys)

    cluster.enable_tls()
    if not cluster.is_control:
        releases.select_previous_release(cluster, [1])
    cluster.initialize(1, 1)
    if not cluster.is_control:
        releases.upgrade_nodes(cluster, [1])
        cluster.run_command("upgrade finish --yes")
    cluster.run_command("user create payments --generate-password")
    context = users.create_certified_user(cluster, "tenant", "read", "tenant-*")
    cluster_id = request_cluster_id(cluster.nodes[1], context)
    keys = [struct.pack(">Q", directory_id) for directory_id in list_earlier_ids(cluster_id)]
    check_condition(not is_known_decoy("payments"), "The salt of user payments matches a decoy")
    check_equal(f"is_known_decoy={is_known_decoy('absent')}", "is_known_decoy=False")


@mark_ci
def test_passwords_of_admin_clients(cluster):
    """librdkafka sends salts of 64 bytes, and the Java client 130 bits in base 36."""

    def describe_salt(user):
        salt = request_salt(cluster, user)
        return "text" if salt.isalnum() else len(salt)

    cluster.enable_tls()
    cluster.initialize(1, 1)
    cluster.run_command("user create command --generate-password")
    client = users.create_kafka_admin(cluster)
    information = admin.ScramCredentialInfo(admin.ScramMechanism.SCRAM_SHA_256, 4096)
    for user, salt in (("librdkafka", None), ("java", b"1k3x9q0zj7w2m5c8b4v6n1d0fh")):
        upsertion = admin.UserScramCredentialUpsertion(user, information, b"x" * 12, salt)
        client.alter_user_scram_credentials([upsertion])[user].result(30)
    check_equal(
        {describe_salt(f"unknown-{index}") for index in range(60)},
        {describe_salt(user) for user in ("command", "librdkafka", "java")},
    )
