"""The shipped alerts fire in a secure cluster that Prometheus scrapes as its configuration says."""

import json
import subprocess
import time
import urllib.request

from harness import users
from harness.promise import check_promise, mark_slow
from harness.support import ROOT_DIRECTORY, poll_until, wait_until

PASSWORD = "correct-horse-battery"
PROMETHEUS_ADDRESS = "127.0.0.1:18090"


def start_prometheus(cluster):
    """Uses the intervals of monitoring/prometheus.yml."""
    job = {"job_name": "flotilla", "static_configs": [{"targets": cluster.list_addresses("admin")}]}
    if cluster.tls_directory:
        job["scheme"] = "https"
        job["tls_config"] = {"ca_file": str(cluster.tls_directory / "ca.crt")}
        job["basic_auth"] = {"username": "prometheus", "password": PASSWORD}
    configuration = {
        "global": {"scrape_interval": "15s", "evaluation_interval": "15s"},
        "rule_files": [str(ROOT_DIRECTORY / "monitoring" / "alerts.yml")],
        "scrape_configs": [job],
    }
    path = cluster.directory / "prometheus.yml"
    path.write_text(json.dumps(configuration))
    command = ["prometheus", f"--config.file={path}", f"--web.listen-address={PROMETHEUS_ADDRESS}"]
    command.append(f"--storage.tsdb.path={cluster.directory / 'prometheus'}")
    with (cluster.directory / "prometheus.log").open("w") as log:
        cluster.before_kill.callback(subprocess.Popen(command, stderr=log).kill)


def call_prometheus(path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{PROMETHEUS_ADDRESS}/api/v1/{path}", timeout=10) as response:
            return json.load(response)["data"]
    except OSError:
        return {}


def count_scraped_nodes():
    targets = call_prometheus("targets").get("activeTargets", [])
    return sum(target["health"] == "up" for target in targets)


@mark_slow
def test_lost_majority(cluster):
    """Two of three nodes are killed. A control run has no TLS."""

    def has_leaderless_alert():
        alerts = call_prometheus("alerts").get("alerts", [])
        names.update(alert["labels"]["alertname"] for alert in alerts if alert["state"] == "firing")
        return "FlotillaGroupLeaderless" in names

    if not cluster.is_control:
        cluster.enable_tls()
    cluster.initialize(3, 1)
    cluster.require_admin("/v1/users", users.encode_creation("prometheus", "read_only", PASSWORD))
    start_prometheus(cluster)
    wait_until("all nodes are scraped", lambda: count_scraped_nodes() == 3, 60)
    cluster.kill_nodes([2, 3])
    names, start_time = set(), time.monotonic()
    check_promise(
        poll_until(has_leaderless_alert, 120, 1),
        "FlotillaGroupLeaderless fires within 120 s",
        f"fired_alerts={sorted(names)} scraped_node_count={count_scraped_nodes()}"
        f" elapsed_seconds={time.monotonic() - start_time:.0f}",
    )
