"""A mirror that may no longer read a mirrored topic or group does not report success."""

import json
import time

from cases.mirrors import commit_offset, create_standby
from harness.promise import check_promise, mark_ci
from harness.support import poll_until, wait_until

PASSWORD = "correct-horse-battery"


def create_clusters(cluster):
    """Returns the standby, and the command that mirrors the source as the user mirror."""
    cluster.enable_tls()
    cluster.initialize(1, 1)
    cluster.run_command("topic create auth refunds")
    cluster.run_command("user create admin")
    cluster.run_command("acl grant admin write --topic auth")
    cluster.run_command("append auth", input_text="before\n" * 10)
    (cluster.directory / "password").write_text(PASSWORD)
    cluster.run_command(f"user create mirror --new-password-file {cluster.directory / 'password'}")
    cluster.run_command("acl grant mirror read --topic auth --topic refunds --consumer-group '*'")
    config_path = cluster.directory / "source.properties"
    module = "org.apache.kafka.common.security.scram.ScramLoginModule"
    config_path.write_text(
        "security.protocol=SASL_SSL\nsasl.mechanism=SCRAM-SHA-512\n"
        f'sasl.jaas.config={module} required username="mirror" password="{PASSWORD}";\n'
        f"ssl.truststore.type=PEM\nssl.truststore.location={cluster.tls_directory}/ca.crt\n"
    )
    standby = create_standby(cluster, node_count=1)
    return standby, f"mirror --source {cluster.get_bootstrap()} --source-config {config_path}"


def revoke_and_append(cluster):
    if not cluster.is_control:
        cluster.run_command("acl revoke mirror read --topic auth")
    cluster.run_command("append auth", input_text="after\n" * 10)


def test_lag_after_revoked_grant(cluster):
    """The mirror runs as a service that restarts. A control run revokes nothing."""

    def start_mirror():
        with report_path.open("a") as reports, warning_path.open("a") as warnings:
            flags = "--json --report-interval 1s"
            process = standby.start_command(
                f"{command_line} {flags}", stdout=reports, stderr=warnings
            )
        standby.before_kill.callback(process.kill)
        return process

    standby, command_line = create_clusters(cluster)
    report_path, warning_path = standby.directory / "reports", standby.directory / "warnings"
    process = start_mirror()
    wait_until("the mirror has caught up", lambda: standby.count_records("auth") == 10, 60)
    revoke_and_append(cluster)
    append_time = time.monotonic()
    if poll_until(lambda: process.poll() is not None, 5):
        process = start_mirror()
    time.sleep(10)
    report = json.loads(report_path.read_text().splitlines()[-1])
    # The report is up to 1 s old.
    min_lag_ms = int(1000 * (time.monotonic() - append_time)) - 2000
    record_count = standby.count_records("auth")
    check_promise(
        record_count == 20
        or process.poll() is not None
        or report["lag_ms"] is None
        or report["lag_ms"] >= min_lag_ms,
        f"record_count=20, a failure, or lag_ms of at least {min_lag_ms}",
        f"record_count={record_count} report={report} warnings={warning_path.read_text()!r}",
    )


@mark_ci
def test_last_copy_after_revoked_grant(cluster):
    """`mirror --once` precedes a promotion. A control run revokes nothing."""
    standby, command_line = create_clusters(cluster)
    standby.run_command(f"{command_line} --once")
    revoke_and_append(cluster)
    result = standby.try_command(f"{command_line} --once")
    record_count = standby.count_records("auth")
    check_promise(
        record_count == 20 or result.returncode != 0,
        "record_count=20, or a failure",
        f"record_count={record_count} stdout={result.stdout!r} stderr={result.stderr!r}",
    )


def test_last_copy_after_revoked_group(cluster):
    """The target's own group is hidden at the source too, and causes no failure."""
    standby, command_line = create_clusters(cluster)
    cluster.run_command("acl revoke mirror read --consumer-group '*'")
    cluster.run_command("acl grant mirror read --consumer-group settlement")
    settings = {"security.protocol": "SASL_SSL", "sasl.mechanism": "SCRAM-SHA-512"}
    settings |= {"sasl.username": "mirror", "sasl.password": PASSWORD}
    settings |= {"ssl.ca.location": str(cluster.tls_directory / "ca.crt")}
    commit_offset(cluster, "settlement", 5, settings)
    standby.run_command(f"{command_line} --once")
    commit_offset(standby, "reporting", 5)
    standby.run_command(f"{command_line} --once")
    commit_offset(cluster, "settlement", 8, settings)
    cluster.run_command("acl revoke mirror read --consumer-group settlement")
    result = standby.try_command(f"{command_line} --once")
    is_reported = "offsets of group 'settlement'" in result.stderr
    check_promise(result.returncode == 1 and is_reported, "an error for the group", result)
