"""Unpacks the release archive outside the checkout, and runs a cluster from it without a JDK.

On that cluster it checks the metrics with promtool, and the status page in headless Chromium
during a resize. Needs chromium and promtool on PATH.
"""

import json
import os
import re
import subprocess
import sys
import urllib.request
from pathlib import Path
from unittest.mock import patch

from harness.promise import mark_ci
from harness.s3_server import BUCKET, S3Server, select_base_port
from harness.support import ROOT_DIRECTORY, check_condition, wait_until
from release import status_page
from release.archive import format_configuration, install_archive
from release.browser import Browser
from release.installation import PEER_PORT_OFFSET
from release.large_cluster import MARKUP, serve_large_cluster

TIMEOUT_SECONDS = 120
RECORDS = "".join(f"record {index}\n" for index in range(100))
PARTITIONS = ("audit.log:0", "audit.log:1")


def check_files(installation, root):
    # With this flag, the JVM fails instead of ignoring a cache that does not match.
    with patch.dict(installation.launcher.environment, FLOTILLA_JAVA_OPTIONS="-XX:AOTMode=on"):
        for arguments in ("--version", "verify --help"):
            installation.run_command(arguments)
    script = (
        'source "$1"; COMP_WORDS=(flotilla resize --gr); COMP_CWORD=2; '
        'COMP_LINE="flotilla resize --gr"; _complete_flotilla; echo "${COMPREPLY[@]}"'
    )
    command = ["bash", "-c", script, "bash", root / "share/flotilla.bash"]
    completions = subprocess.run(command, text=True, capture_output=True).stdout.split()
    check_condition(completions == ["--groups"], f"Unexpected completions: {completions}")
    for name in ("etc/flotilla.service", "monitoring/alerts.yml", "docs/installation.md"):
        check_condition((root / name).is_file(), f"The archive lacks {name}")


def fetch_text(url):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, timeout=TIMEOUT_SECONDS) as response:
        return response.read().decode()


def check_resize(installation, browser):
    """A group adopts history only when every voter has it, so a stopped node holds the resize."""
    url = installation.get_admin_url(1)
    browser.open_page(url)
    status_page.expect_texts(browser, "#health", ["Healthy"])
    installation.cluster.stop_node(3)
    for partition in PARTITIONS:
        installation.run_command(f"append {partition}", RECORDS)
    installation.run_command("resize --groups 1 --yes")
    moves = wait_until(
        "a partition moves",
        lambda: json.loads(fetch_text(url + "v1/activity"))["moves"],
        TIMEOUT_SECONDS,
    )
    check_condition(moves[0]["partition"] in PARTITIONS, f"Unexpected moves: {moves}")
    status_page.check_blocked_resize(browser, 3, [moves[0]["partition"]])
    records = installation.run_command(f"read {moves[0]['partition']}")
    check_condition(records == RECORDS, f"Unexpected records: {records}")
    check_metrics(installation)
    installation.cluster.start_node(3)
    status_page.check_finished_resize(browser)
    status_page.check_page_is_self_contained(browser, url)


def check_metrics(installation):
    def fetch_scrapes():
        scrapes = [fetch_text(installation.get_admin_url(id) + "metrics") for id in (1, 2)]
        catalog_series = ('flotilla_cluster_operations{state="running"} 1', "cluster_healthy 0")
        complete = [text for text in scrapes if all(line in text for line in catalog_series)]
        return complete and (complete[0], "".join(scrapes))

    leader_scrape, all_scrapes = wait_until(
        "a node leads the catalog", fetch_scrapes, TIMEOUT_SECONDS
    )
    metrics_file = installation.directory / "metrics.txt"
    metrics_file.write_text(leader_scrape)
    result = subprocess.run([ROOT_DIRECTORY / "monitoring/check", metrics_file], stdout=sys.stderr)
    check_condition(result.returncode == 0, "monitoring/check rejects the metrics")
    check_condition("audit.log" not in all_scrapes, "A series names a topic")
    for name in ("append_latency", "read_latency", "seal_duration", "fsync_latency"):
        counts = re.findall(rf"^flotilla_{name}_seconds_count (\d+)", all_scrapes, re.MULTILINE)
        check_condition(sum(map(int, counts)) > 0, f"flotilla_{name}_seconds is empty: {counts}")


def check_configured_node(installation, root, browser):
    """A fourth node joins with the archive's configuration file, as saved on Windows."""
    join_address = f"127.0.0.1:{installation.base_port + PEER_PORT_OFFSET}"
    template = format_configuration(installation, root, 4, join=join_address, host=MARKUP)
    config_file = installation.directory / "server.properties"
    config_file.write_text(template + "kafka-prot=1\n")
    errors = installation.run_command("server --config server.properties", exit_status=2)
    check_condition("unknown key 'kafka-prot'" in errors, f"Unexpected error: {errors}")

    config_file.write_text(template, encoding="utf-8-sig", newline="\r\n")
    server = installation.start_command("server --config server.properties")
    status_page.expect_substring(browser, ".host h4", MARKUP)
    executable = Path(f"/proc/{server.pid}/exe").resolve()
    check_condition(executable.is_relative_to(root), f"The node runs on {executable}")
    server.terminate()
    check_condition(server.wait(TIMEOUT_SECONDS) == 0, f"SIGTERM gave status {server.returncode}")


@mark_ci
def test_archive(create_arguments):
    arguments = create_arguments(archive="")
    with install_archive(arguments) as (installation, root), Browser() as browser:
        check_files(installation, root)
        installation.cluster.start_cluster(
            node_count=3, group_count=2, base_port=installation.base_port
        )
        installation.run_command("topic create audit.log --partitions 2")
        check_resize(installation, browser)
        check_configured_node(installation, root, browser)
        with serve_large_cluster() as url:
            status_page.check_large_cluster(browser, url)


def check_s3_backup(installation):
    """The runtime has only the modules that jdeps has found, and the AWS SDK uses reflection."""
    target = f"s3://{BUCKET}/archive"
    installation.cluster.start_cluster(
        node_count=3, group_count=1, base_port=installation.base_port
    )
    installation.run_command("topic create audit.log")
    installation.run_command("append audit.log", RECORDS)
    server_directory = installation.directory / "s3"
    with S3Server(os.environ["SEAWEEDFS_PATH"], server_directory, select_base_port()) as server:
        server.create_bucket()
        installation.launcher.environment |= {
            name: value for name, value in os.environ.items() if name.startswith("AWS_")
        }
        installation.run_command(f"backup {target}")
        installation.run_command("topic delete audit.log --yes")
        installation.run_command(f"restore {target} --topic audit.log")
    records = installation.run_command("read audit.log")
    check_condition(records == RECORDS, f"Unexpected records: {records}")


def test_demo_and_s3_backup(create_arguments):
    with install_archive(create_arguments(archive="")) as (installation, _):
        for flags in ("", "--secure"):
            # The demo exits with 1 if its verification fails.
            installation.run_command(
                f"demo --nodes 4 --rate 200 --clients 8 --partitions 50 --phase-duration 2s {flags}"
            )
        check_s3_backup(installation)
