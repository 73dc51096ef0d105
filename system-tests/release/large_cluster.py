"""The status page's files, served with the admin API's responses of a made-up 180-node cluster."""

import contextlib
import functools
import http.server
import json
import threading
from pathlib import Path

PAGE_DIRECTORY = (
    Path(__file__).resolve().parents[2]
    / "service/server/src/main/resources/io/flotilla/server/monitoring"
)
NODE_COUNT = 180
GROUP_COUNT = 60
MARKUP = "<b>bold</b>&amp;"
NOW_MS = 1_800_000_000_000


def create_status():
    """Group 4 has a learner, group 9 a joint configuration, and group 20 no leader."""
    states = {58: "down", 59: "down", 100: "degraded", 131: "maintenance"}
    nodes = [
        {
            "id": node_id,
            "state": states.get(node_id, "up"),
            "host": MARKUP if node_id == NODE_COUNT else f"log-{node_id}.example",
            "zone": "abc"[node_id % 3],
            "admin_address": f"log-{node_id}.example:9640",
        }
        for node_id in range(1, NODE_COUNT + 1)
    ]
    groups = [
        {
            "id": group_id,
            "leader": None if group_id == 20 else 3 * group_id - group_id % 3,
            "term": 2,
            "voters": [3 * group_id - 2, 3 * group_id - 1, 3 * group_id],
            "outgoing_voters": [25, 27, 170] if group_id == 9 else [],
            "learners": [175] if group_id == 4 else [],
            "partition_count": 1000,
        }
        for group_id in range(1, GROUP_COUNT + 1)
    ]
    catalog = {"leader": 1, "term": 2, "voters": [1, 5, 9], "learners": []}
    return {"healthy": False, "stale": False, "catalog": catalog, "nodes": nodes, "groups": groups}


def create_operations():
    running = {
        "operation_id": 2,
        "description": f"move {MARKUP}:0 to group 60",
        "state": "running",
        "partition_count": 20_000,
        "partitions_moved": 20_000,
        "bytes_total": 9 * 10**12,
        "bytes_copied": 4 * 10**12,
        "blocked_reason": "Waiting for group 20: it has no leader; nodes 58, 59 are down",
        "handoff_ms": 6200,
        "duration_ms": 200_000,
        "submitted_at_ms": NOW_MS - 200_000,
    }
    finished = {
        **running,
        "operation_id": 1,
        "description": "rebalance",
        "state": "succeeded",
        "bytes_copied": running["bytes_total"],
        "blocked_reason": None,
        "duration_ms": 60_000,
        "submitted_at_ms": NOW_MS - 450_000,
    }
    return {"operations": [finished, running]}


def create_activity():
    return {
        "now_ms": NOW_MS,
        "answering_node_count": NODE_COUNT - 2,
        "latency": [
            {
                "time_ms": NOW_MS - 1000 * age,
                "append_count": 400_000,
                "p50_ms": 1.2,
                "p99_ms": 4 + age % 3,
            }
            for age in range(599, 0, -1)
        ],
        "groups": [
            {
                "id": group_id,
                "stored_bytes": 5 * 10**11,
                "appends_per_second": 6700,
                "incoming_partition_count": 1000 if group_id > 40 else 0,
            }
            for group_id in range(1, GROUP_COUNT + 1)
        ],
        "moves": [
            {
                "partition": f"{MARKUP}:0" if index == 0 else f"{'long-name-' * 20}:{index}",
                "source_group": index + 1,
                "destination_group": 60 - index,
                "bytes_total": 10**10,
                "bytes_remaining": 10**10 // (index + 2),
            }
            for index in range(12)
        ],
        "disks": [
            {"node": node_id, "total_bytes": 10**12, "free_bytes": 10**11 + node_id * 10**9}
            for node_id in range(1, NODE_COUNT + 1)
        ],
    }


def create_problems():
    problem = {
        "cause": f"Group 20 has no leader, because nodes 58 and 59 are down. Topic {MARKUP} waits.",
        "partition_count": 67,
        "next_command": "flotilla node confirm-disk 58 59",
    }
    return {"problems": [problem] * 9}


def create_lags():
    lags = [{"group": MARKUP, "topic": "auth", "lag": lag} for lag in (None, *range(9000, 0, -500))]
    return {"lags": lags, "complete": True}


def create_clients():
    usage = {
        "client": {"user": "payments", "client_id": MARKUP, "address": "192.0.2.1"},
        "produced_bytes_per_second": 3e6,
        "fetched_bytes_per_second": 0,
    }
    return {"clients": [usage] * 20}


class RequestHandler(http.server.SimpleHTTPRequestHandler):
    RESPONSES = {
        "/v1/status": create_status(),
        "/v1/operations": create_operations(),
        "/v1/activity": create_activity(),
        "/v1/problems": create_problems(),
        "/v1/consumers": create_lags(),
        "/v1/clients": create_clients(),
    }

    def do_GET(self):
        response = self.RESPONSES.get(self.path.partition("?")[0])
        with contextlib.suppress(ConnectionError):  # The browser has left the page.
            if response is None:
                super().do_GET()
            else:
                self.send_response(200)
                self.end_headers()
                self.wfile.write(json.dumps(response).encode())

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def serve_large_cluster():
    """Yields the URL of the page."""
    handler = functools.partial(RequestHandler, directory=PAGE_DIRECTORY)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/"
        finally:
            server.shutdown()
