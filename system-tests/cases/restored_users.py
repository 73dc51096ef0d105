"""A restore undoes no removal of access, and prints what it skips."""

import json
import re

import pytest

from harness import backups, releases, users
from harness.promise import check_equal, mark_ci

PASSWORD = "correct-horse-battery"
NAMES = ["deleted", "demoted", "kept", "new-password", "recreated", "ungranted"]


def create_saved_users(cluster):
    cluster.enable_tls()
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    cluster.require_admin("/v1/users", users.encode_creation("recreated"))
    cluster.run_command("user delete recreated --yes")
    for name in NAMES:
        cluster.require_admin("/v1/users", users.encode_creation(name, "operator", PASSWORD))
        cluster.require_admin("/v1/users", users.encode_grants(name, "read", ["auth"]))
    cluster.run_command(f"tls issue --directory {cluster.tls_directory} --operator revoked")
    cluster.require_admin("/v1/settings", {"key": "dead_node_delay", "value": 1_800_000})
    backups.create_backup(cluster)


def remove_access(cluster):
    cluster.run_command("user delete deleted --yes")
    cluster.run_command("user alter demoted --role none")
    cluster.run_command("user alter new-password --generate-password")
    cluster.run_command("acl revoke ungranted read --topic auth")
    cluster.run_command(f"tls revoke {cluster.tls_directory}/revoked.crt --yes")


def describe_access(cluster):
    def get_http_status(certificate_name, headers):
        context = cluster.create_tls_context(certificate_name)
        return cluster.nodes[1].call_admin("/v1/users", None, 30, context, headers)[0]

    statuses = {n: get_http_status(None, users.create_basic_headers(n, PASSWORD)) for n in NAMES}
    acls = json.loads(cluster.run_command("acl list --json"))["acls"]
    return statuses | {"revoked": get_http_status("revoked", None), "acls": acls}


def get_dead_node_delay(cluster):
    settings = cluster.require_admin("/v1/settings")["settings"]
    return next(entry["value"] for entry in settings if entry["key"] == "dead_node_delay")


def check_restore(cluster, expected_access, flags=""):
    result = cluster.try_command(f"restore {backups.get_target(cluster)} {flags}")
    check_equal((result.returncode, describe_access(cluster)), (0, expected_access))
    skipped_names = re.findall(r"skipped .*user '(.*)'", result.stderr)
    check_equal(skipped_names, ["deleted", "demoted", "new-password", "ungranted"])


@mark_ci
def test_restore_of_deleted_topic(cluster):
    create_saved_users(cluster)
    remove_access(cluster)
    cluster.require_admin("/v1/settings", {"key": "dead_node_delay", "value": None})
    default_delay = get_dead_node_delay(cluster)
    cluster.run_command("topic delete auth --yes")
    check_restore(cluster, describe_access(cluster))
    check_equal(get_dead_node_delay(cluster), default_delay)


@pytest.mark.parametrize("format_version", [4, 5])
def test_repetition_of_finished_restore(cluster, format_version):
    create_saved_users(cluster)
    saved_access = describe_access(cluster)
    if format_version == 4:
        releases.select_previous_release(cluster, [1], format_version)
    backups.replace_cluster(cluster, 1, 1)
    backups.restore_backup(cluster)
    check_equal((describe_access(cluster), get_dead_node_delay(cluster)), (saved_access, 1_800_000))
    remove_access(cluster)
    check_restore(cluster, describe_access(cluster))


def test_restore_of_earlier_backup(cluster):
    """Only the second backup knows the removals, and the first is restored into a new cluster."""
    create_saved_users(cluster)
    remove_access(cluster)
    backups.create_backup(cluster)
    latest_access = describe_access(cluster)
    backups.replace_cluster(cluster, 1, 1)
    check_restore(cluster, latest_access, "--number 1")
