"""A certificate ends with its user, or with `tls revoke`, and no other certificate ends with it."""

import shutil
import time

from harness import backups, releases, wire
from harness.certificates import (
    AUTHORITY_EXTENSIONS,
    concatenate_files,
    create_authority,
    get_certificate_status,
    sign_certificate,
)
from harness.promise import check_equal, mark_ci
from harness.support import check_condition, poll_until, wait_until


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


def start_secure_cluster(cluster, node_count=1):
    cluster.enable_tls()
    cluster.initialize(node_count, 1)


@mark_ci
def test_deleted_user_with_signed_request(cluster):
    """openssl signs with the authority of `tls init`. In a control run, `tls issue` does."""
    start_secure_cluster(cluster)
    cluster.run_command("user create alice")
    if cluster.is_control:
        cluster.run_command(f"tls issue --directory {cluster.tls_directory} --operator alice")
    else:
        sign_certificate(cluster, "ca", "alice", "/OU=flotilla-operator/CN=alice", "1000")
    check_condition(get_certificate_status(cluster, "alice") == 200, "alice has no access")
    time.sleep(3)
    cluster.run_command("user delete alice --yes")
    check_equal(f"http_status={get_certificate_status(cluster, 'alice')}", "http_status=401")


@mark_ci
def test_files_with_several_blocks(cluster):
    """One file has two certificates, and one has its key first, as a client's key store does."""
    start_secure_cluster(cluster)
    directory, names = cluster.tls_directory, ["first", "second", "third"]
    cluster.run_command(
        f"tls issue --directory {directory} --operator " + " --operator ".join(names)
    )
    concatenate_files(cluster, "leaked.pem", "first.crt", "second.crt", "ca.crt")
    concatenate_files(cluster, "third.pem", "third.key", "third.crt")
    for file_name in ("leaked.pem", "third.pem"):
        cluster.try_command(f"tls revoke {directory / file_name} --yes")
    statuses = [get_certificate_status(cluster, name) for name in [*names, "admin"]]
    root_status = cluster.try_command(f"tls revoke {directory}/ca.crt --yes").returncode
    check_equal((statuses, root_status), ([401, 401, 401, 200], 2))


def test_revoked_intermediate_authority(cluster):
    """alice and carol present their issuer. That of bob is only in the nodes' ca.crt."""

    def list_accepted_names():
        return [name for name in issuers if list_accepting_ports(cluster, name)]

    cluster.enable_tls()
    create_authority(cluster, "root")
    issuers = {"alice": "presented", "bob": "trusted", "carol": "presented"}
    for issuer, serial_number in (("presented", "1000"), ("trusted", "1001")):
        subject = f"/CN={issuer}"
        sign_certificate(cluster, "root", issuer, subject, serial_number, AUTHORITY_EXTENSIONS)
    for index, (name, issuer) in enumerate(issuers.items()):
        sign_certificate(cluster, issuer, name, f"/OU=flotilla-operator/CN={name}", 1000 + index)
        if issuer == "presented":
            concatenate_files(cluster, f"{name}.crt", f"{name}.crt", "presented.crt")
    concatenate_files(cluster, "ca.crt", "ca.crt", "root.crt", "trusted.crt")
    cluster.initialize(1, 1)
    cluster.create_topic("ledger")
    # The number of alice's certificate is also that of carol's issuer.
    cluster.run_command("tls revoke --serial 1000 --yes")
    accepted_names = [list_accepted_names()]
    for name in ("alice", "trusted", "presented"):
        cluster.run_command(f"tls revoke {cluster.tls_directory}/{name}.crt --yes")
        accepted_names.append(list_accepted_names())
    check_equal(accepted_names, [["bob", "carol"], ["bob", "carol"], ["carol"], []])


def sign_node_certificates(cluster, authority, first_serial_number):
    for node_id in (1, 2, 3):
        host = cluster.get_node(node_id).host
        extensions = f"subjectAltName=IP:{host}\nextendedKeyUsage=serverAuth,clientAuth"
        subject, serial_number = f"/OU=flotilla-node/CN={host}", first_serial_number + node_id
        sign_certificate(cluster, authority, host, subject, serial_number - 1, extensions)


def test_serial_numbers_of_replaced_authority(cluster):
    """The authority is replaced as docs/security.md says. Both have one name, and count from 1000.

    The first three certificates of the old one are revoked. In a control run, the new one counts
    from 2000.
    """
    cluster.enable_tls()
    create_authority(cluster, "old")
    create_authority(cluster, "new", common_name="old")
    concatenate_files(cluster, "ca.crt", "ca.crt", "old.crt")
    for serial_number in (1000, 1001, 1002):
        subject = f"/OU=flotilla-node/CN=retired-{serial_number}"
        sign_certificate(cluster, "old", f"retired-{serial_number}", subject, serial_number)
    sign_node_certificates(cluster, "old", 1003)
    cluster.initialize(3, 1)
    paths = " ".join(map(str, cluster.tls_directory.glob("retired-*.crt")))
    cluster.run_command(f"tls revoke {paths} --yes")

    concatenate_files(cluster, "ca.crt", "ca.crt", "new.crt")
    for node in cluster.nodes.values():
        node.tls_context = cluster.create_tls_context("admin")
    time.sleep(2)
    sign_node_certificates(cluster, "new", 2000 if cluster.is_control else 1000)
    time.sleep(2)
    check_condition(cluster.is_healthy(), "The cluster is unhealthy before its restart")
    cluster.stop_nodes([3])
    cluster.start_nodes([3])
    time.sleep(5)
    poll_until(cluster.is_healthy, 30)
    refusals = cluster.nodes[1].find_log_lines("its certificate is revoked")
    check_equal((cluster.is_healthy(), refusals[:1]), (True, []))


@mark_ci
def test_reload_of_revoked_certificate(cluster):
    start_secure_cluster(cluster)
    node, directory = cluster.nodes[1], cluster.tls_directory
    extensions = f"subjectAltName=IP:{node.host}\nextendedKeyUsage=serverAuth,clientAuth"
    sign_certificate(cluster, "ca", "next", f"/OU=flotilla-node/CN={node.host}", "1000", extensions)
    cluster.run_command(f"tls revoke {directory}/next.crt --yes")
    for suffix in ("crt", "key"):
        shutil.copy(directory / f"next.{suffix}", directory / f"{node.host}.{suffix}")
    wait_until(
        "the node has read the files",
        lambda: node.find_log_lines("serialNumber=1000 ") or node.find_log_lines("is revoked"),
        20,
    )
    check_equal(node.find_log_lines("serialNumber=1000 "), [])


def test_revocations_across_upgrade(cluster):
    """Release 0.4 revokes one certificate, and has a user whose name it had deleted before."""
    cluster.enable_tls()
    releases.select_previous_release(cluster, [1, 2, 3], format_version=4)
    cluster.initialize(3, 1)
    cluster.run_command("user create alice")
    cluster.run_command("user delete alice --yes")
    cluster.run_command("user create alice --role read-only")
    directory, names = cluster.tls_directory, ["before", "pending", "finished"]
    flags = "--user alice --operator " + " --operator ".join(names)
    cluster.run_command(f"tls issue --directory {directory} {flags}")
    cluster.run_command(f"tls revoke {directory}/before.crt --yes")
    releases.upgrade_nodes(cluster, [1, 2])
    cluster.run_command(f"tls revoke {directory}/pending.crt --yes")
    releases.upgrade_nodes(cluster, [3])
    cluster.run_command("upgrade finish --yes")
    cluster.run_command(f"tls revoke {directory}/finished.crt --yes")
    statuses = [get_certificate_status(cluster, name) for name in [*names, "alice"]]
    check_equal(statuses, [401, 401, 401, 200])


def test_continuous_backup_after_renewal(cluster):
    """The backup runs as a service that restarts. Its certificate is renewed.

    The old one is then revoked, except in a control run.
    """

    def start_backup():
        flags = f"--tls-cert {directory}/backup.crt --tls-key {directory}/backup.key"
        with (cluster.directory / "backup.log").open("a") as log:
            command_line = f"backup {backups.get_target(cluster)} --follow --interval 1s {flags}"
            processes.append(cluster.start_command(command_line, stdout=log, stderr=log))
        cluster.before_kill.callback(processes[-1].kill)

    def count_backups():
        if processes[-1].poll() is not None:
            start_backup()
        return len(list(backups.get_target(cluster).glob("manifests/*")))

    start_secure_cluster(cluster)
    directory, processes = cluster.tls_directory, []
    cluster.run_command(f"tls issue --directory {directory} --operator backup")
    concatenate_files(cluster, "old.crt", "backup.crt")
    start_backup()
    wait_until("the first backup exists", count_backups, 60)
    cluster.run_command(f"tls issue --directory {directory} --operator backup")
    if not cluster.is_control:
        cluster.run_command(f"tls revoke {directory}/old.crt --yes")
    time.sleep(3)
    earlier_count = count_backups()
    cluster.create_topic("auth")
    poll_until(lambda: count_backups() > earlier_count, 90, 1)
    check_equal(f"new_backup_count={count_backups() - earlier_count}", "new_backup_count=1")
