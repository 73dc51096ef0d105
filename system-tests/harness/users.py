"""Users of a cluster with TLS."""

import base64
import hashlib
import hmac
import os

from confluent_kafka.admin import AdminClient

ITERATION_COUNT = 4096


def create_verifier(bit_count, password):
    """Returns a SCRAM verifier as `flotilla user create` sends it, with random keys for None."""
    digest, salt = f"sha{bit_count}", os.urandom(24)
    key = os.urandom(32)
    if password:
        key = hashlib.pbkdf2_hmac(digest, password.encode(), salt, ITERATION_COUNT)
    fields = {
        "salt": salt,
        "stored_key": hashlib.new(digest, hmac.digest(key, b"Client Key", digest)).digest(),
        "server_key": hmac.digest(key, b"Server Key", digest),
    }
    return {"mechanism": f"SCRAM-SHA-{bit_count}", "iteration_count": ITERATION_COUNT} | {
        name: base64.b64encode(value).decode() for name, value in fields.items()
    }


def encode_creation(user, role="none", password=None):
    verifiers = [create_verifier(bit_count, password) for bit_count in (256, 512)]
    return {"change": {"type": "create_user", "user": user, "role": role, "verifiers": verifiers}}


def encode_grants(user, permission, patterns):
    grants = [
        {"resource_type": "topic", "pattern": pattern, "permission": permission}
        for pattern in patterns
    ]
    return {"change": {"type": "add_grants", "user": user, "grants": grants}}


def create_certified_user(cluster, user, permission, pattern):
    """Returns a TLS context with the user's certificate."""
    cluster.run_command(f"user create {user} --generate-password")
    cluster.run_command(f"acl grant {user} {permission} --topic {pattern}")
    cluster.run_command(f"tls issue --directory {cluster.tls_directory} --user {user}")
    return cluster.create_tls_context(user)


def create_basic_headers(user, password):
    return {"Authorization": "Basic " + base64.b64encode(f"{user}:{password}".encode()).decode()}


def create_kafka_admin(cluster, node_ids=None):
    """Returns librdkafka's admin client with the certificate of the operator 'admin'."""
    settings = {"bootstrap.servers": cluster.get_bootstrap(node_ids), "security.protocol": "SSL"}
    for name, file_name in {"ca": "ca.crt", "certificate": "admin.crt", "key": "admin.key"}.items():
        settings[f"ssl.{name}.location"] = str(cluster.tls_directory / file_name)
    return AdminClient(settings | {"log_level": 0})
