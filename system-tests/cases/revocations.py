"""A certificate ends with its user, or with `tls revoke`, and no other certificate ends with it."""

import shutil
import time

from harness import backups, releases, users, wire
from harness.certificates import (
    AUTHORITY_EXTENSIONS,
    concatenate_files,
    create_authority,
    get_certificate_status,
    issue_operator_certificate,
    sign_certificate,
)
from harness.promise import check_equal, mark_ci, mark_expected_failure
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
    def is_connected():
        return reaches_catalog(cluster, 4)

    cluster.enable_tls()
    cluster.initialize(4, 1)
    cluster.run_command("node retire 4 --wait --yes")
    check_equal(bool(poll_until(is_connected, 10)), True)
    if cluster.is_control:
        return
    cluster.run_command(f"tls revoke {cluster.tls_directory}/{cluster.nodes[4].host}.crt --yes")
    check_equal(bool(poll_until(lambda: not is_connected(), 10)), True)
    check_equal(bool(poll_until(is_connected, 5)), False)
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


def reaches_catalog(cluster, node_id):
    return cluster.call_admin("/v1/status", node_ids=[node_id]).get("stale") is False


def test_certificate_of_stopped_retired_node(cluster):
    """Node 5 shares the certificate of node 3, and node 6 keeps running."""

    def list_connected_ids():
        return [node_id for node_id in range(1, 7) if reaches_catalog(cluster, node_id)]

    cluster.enable_tls(6)
    directory, hosts = cluster.tls_directory, {n: cluster.get_node(n).host for n in range(1, 7)}
    cluster.run_command(f"tls issue --directory {directory} --node {hosts[3]},{hosts[5]}")
    for suffix in ("crt", "key"):
        shutil.copy(directory / f"{hosts[3]}.{suffix}", directory / f"{hosts[5]}.{suffix}")
    cluster.initialize(3, 1)
    cluster.add_nodes([4, 5, 6])
    cluster.run_command("node retire 4 5 6 --wait --yes")
    cluster.stop_nodes([4, 5])
    time.sleep(25)
    cluster.start_nodes([4, 5])
    wait_until("node 5 has joined", lambda: reaches_catalog(cluster, 5), 30)
    time.sleep(3)
    cluster.call_admin("/v1/users", users.encode_creation("intruder", "operator"), node_ids=[4])
    user_list = cluster.require_admin("/v1/users", node_id=1)["users"]
    check_equal((list_connected_ids(), user_list), ([1, 2, 3, 5, 6], []))
    cluster.run_command("node reinstate 4", node_ids=[1])
    check_equal(bool(poll_until(lambda: reaches_catalog(cluster, 4), 30)), True)


def test_new_certificate_of_retired_host(cluster):
    """It is issued between the retirement and the stop of the host's node."""
    start_secure_cluster(cluster, 3)
    cluster.add_nodes([4])
    cluster.run_command("node retire 4 --wait --yes")
    time.sleep(3)
    node, directory = cluster.nodes[4], cluster.tls_directory
    cluster.run_command(f"tls issue --directory {directory} --node {node.host}")
    cluster.stop_nodes([4])
    wait_until(
        "the host is revoked",
        lambda: any(cluster.nodes[n].find_log_lines(f"hosts=[{node.host}]") for n in (1, 2, 3)),
        60,
    )
    cluster.start_nodes([4])
    check_equal(bool(poll_until(lambda: reaches_catalog(cluster, 4), 30)), True)


def test_connection_of_removed_authority(cluster):
    """The connection of the operator 'admin', whose authority stays, is open for as long."""

    def is_open(connection):
        try:
            return bool(connection.call_api(wire.METADATA, 2, wire.encode_array([])))
        except (OSError, EOFError):
            return False

    cluster.enable_tls()
    create_authority(cluster, "old")
    sign_certificate(cluster, "old", "alice", "/OU=flotilla-operator/CN=alice", "1000")
    concatenate_files(cluster, "remaining.crt", "ca.crt")
    concatenate_files(cluster, "ca.crt", "ca.crt", "old.crt")
    cluster.initialize(1, 1)
    node = cluster.nodes[1]
    with (
        wire.KafkaConnection(node, tls_context=cluster.create_tls_context("alice")) as removed,
        wire.KafkaConnection(node, tls_context=cluster.create_tls_context("admin")) as remaining,
    ):
        check_condition(is_open(removed) and is_open(remaining), "A certificate is refused")
        concatenate_files(cluster, "ca.crt", "remaining.crt")
        time.sleep(15)
        check_equal((is_open(removed), is_open(remaining)), (False, True))


@mark_expected_failure
def test_issuer_with_clock_ahead(cluster):
    """The validity of a certificate from before `user delete` begins 15 s after its issue."""
    start_secure_cluster(cluster)
    cluster.run_command("user create alice")
    start_time = time.time() + 15
    issue_operator_certificate(cluster.tls_directory, "alice", start_time + 3600, start_time)
    cluster.run_command("user delete alice --yes")
    time.sleep(max(0, start_time + 2 - time.time()))
    check_equal(f"http_status={get_certificate_status(cluster, 'alice')}", "http_status=401")


def test_retired_majority_reaches_catalog(cluster):
    """Nodes 2 and 3 are lost, recovered and retired. Only the catalog can stop them."""
    start_secure_cluster(cluster, 3)
    cluster.add_nodes([4, 5])
    cluster.kill_nodes([2, 3])
    for group in ("catalog", 1):
        cluster.recover_group(group, [1])
    cluster.run_command("node retire 2 3 --wait --yes")
    time.sleep(25)
    cluster.start_nodes([2, 3])
    cluster.require_admin("/v1/topics", {"names": ["later"]}, node_id=1)
    has_topic = poll_until(lambda: "later" in str(cluster.call_admin("/v1/topics", None, [2])), 60)
    check_equal(bool(has_topic), True)


def test_client_file_with_authority_bundle(cluster):
    """One root has an intermediate for nodes and one for clients. alice's file has all three."""
    cluster.enable_tls()
    create_authority(cluster, "root")
    for name, serial_number in (("nodes", "1000"), ("clients", "1001")):
        sign_certificate(cluster, "root", name, f"/CN={name}", serial_number, AUTHORITY_EXTENSIONS)
    for node_id in (1, 2, 3):
        host = cluster.get_node(node_id).host
        extensions = f"subjectAltName=IP:{host}\nextendedKeyUsage=serverAuth,clientAuth"
        subject = f"/OU=flotilla-node/CN={host}"
        sign_certificate(cluster, "nodes", host, subject, 2000 + node_id, extensions)
    sign_certificate(cluster, "clients", "alice", "/CN=alice", "3000")
    concatenate_files(cluster, "ca.crt", "ca.crt", "clients.crt", "nodes.crt", "root.crt")
    bundle = ["clients.crt", "root.crt", "nodes.crt"]
    concatenate_files(cluster, "alice.pem", "alice.crt", *bundle, "alice.key")
    cluster.initialize(3, 1)
    exit_statuses = [
        cluster.try_command(f"tls revoke {cluster.tls_directory / name} --yes").returncode
        for name in ("alice.pem", "ca.crt", "nodes.crt")
    ]
    time.sleep(3)
    http_status = cluster.nodes[1].call_admin("/v1/topics", {"names": ["later"]})[0]
    check_equal((exit_statuses, http_status), ([0, 2, 1], 200))


@mark_expected_failure
def test_shared_certificate_of_retired_node(cluster):
    """The retired node 4 returns with the certificate of node 3, or in a control with its own."""
    cluster.enable_tls(4)
    directory, hosts = cluster.tls_directory, [cluster.get_node(n).host for n in (3, 4)]
    if not cluster.is_control:
        cluster.run_command(f"tls issue --directory {directory} --node {','.join(hosts)}")
        for suffix in ("crt", "key"):
            shutil.copy(directory / f"{hosts[0]}.{suffix}", directory / f"{hosts[1]}.{suffix}")
    cluster.initialize(3, 1)
    cluster.add_nodes([4])
    cluster.run_command("node retire 4 --wait --yes")
    cluster.stop_nodes([4])
    time.sleep(25)
    cluster.start_nodes([4])
    check_equal(bool(poll_until(lambda: reaches_catalog(cluster, 4), 15)), False)
