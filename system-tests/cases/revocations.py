"""A certificate ends with its user, or with `tls revoke`. A control run ends none."""

import shutil

from harness import wire
from harness.promise import check_equal, mark_ci
from harness.support import poll_until


def issue_certificate(cluster, kind, name):
    """Returns the name of a copy, which a renewal does not replace."""
    cluster.run_command(f"tls issue --directory {cluster.tls_directory} --{kind} {name}")
    copy_name = f"copy-{len(list(cluster.tls_directory.iterdir()))}"
    for suffix in ("crt", "key"):
        source = cluster.tls_directory / f"{name}.{suffix}"
        shutil.copy(source, source.with_stem(copy_name))
    return copy_name


def list_accepting_ports(cluster, name):
    prefix = cluster.tls_directory / name
    result = cluster.try_command(f"topic list --tls-cert {prefix}.crt --tls-key {prefix}.key")
    ports = ["admin"] if result.returncode == 0 else []
    context = cluster.create_tls_context(name)
    try:
        with wire.KafkaConnection(cluster.nodes[1], tls_context=context) as connection:
            response = connection.call_api(wire.METADATA, 2, b"\xff" * 4)
    except (OSError, EOFError):
        return ports
    return [*ports, "kafka"] if b"ledger" in response else ports


@mark_ci
def test_certificates_of_deleted_user(cluster):
    cluster.enable_tls()
    cluster.initialize(1, 1)
    cluster.create_topic("ledger")
    cluster.run_command("user create alice --role read-only")
    names = [issue_certificate(cluster, kind, "alice") for kind in ("user", "operator")]
    names.append(issue_certificate(cluster, "operator", "leaked"))
    both = ["admin", "kafka"]
    check_equal([list_accepting_ports(cluster, name) for name in names], [both] * 3)
    if cluster.is_control:
        return
    cluster.run_command(f"tls revoke {cluster.tls_directory}/leaked.crt --yes")
    cluster.run_command("user delete alice --yes")
    names.append(issue_certificate(cluster, "user", "alice"))
    cluster.run_command("user create alice --role read-only")
    cluster.stop_nodes([1])
    cluster.start_nodes([1])
    cluster.wait_until_healthy()
    check_equal([list_accepting_ports(cluster, name) for name in names], [[], [], [], both])


@mark_ci
def test_certificate_of_retired_node(cluster):
    def reaches_catalog():
        return cluster.call_admin("/v1/status", node_ids=[4]).get("stale") is False

    cluster.enable_tls()
    cluster.initialize(4, 1)
    cluster.run_command("node retire 4 --wait --yes")
    check_equal(bool(poll_until(reaches_catalog, 10)), True)
    if cluster.is_control:
        return
    cluster.run_command(f"tls revoke {cluster.tls_directory}/{cluster.nodes[4].host}.crt --yes")
    check_equal(bool(poll_until(lambda: not reaches_catalog(), 10)), True)
    check_equal(bool(poll_until(reaches_catalog, 5)), False)
    cluster.run_command("topic create later", node_ids=[1, 2, 3])
