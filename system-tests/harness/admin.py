"""A client of the admin HTTP API that retries across nodes."""

import http.client
import json
import time
import uuid

from harness.support import TestFailure, check_condition, wait_until

REQUEST_TIMEOUT_SECONDS = 3
FINAL_STATES = ("succeeded", "failed", "cancelled")


class RequestRefused(TestFailure):
    """The request conflicts with the state of the cluster, such as a missing quorum."""


def send_request(
    address, method, path, body=None, tls_context=None, timeout_seconds=REQUEST_TIMEOUT_SECONDS
):
    """Returns the HTTP status and the document, or (503, None) if address does not answer."""
    connection = (
        http.client.HTTPSConnection(address, timeout=timeout_seconds, context=tls_context)
        if tls_context
        else http.client.HTTPConnection(address, timeout=timeout_seconds)
    )
    try:
        connection.request(method, path, None if body is None else json.dumps(body))
        response = connection.getresponse()
        return response.status, json.load(response)
    except (OSError, http.client.HTTPException):
        return 503, None
    finally:
        connection.close()


class AdminClient:
    def __init__(self, list_addresses, timeout_seconds=180, tls_context=None):
        self._tls_context = tls_context
        self._list_addresses = list_addresses
        self._timeout_seconds = timeout_seconds
        self._address_index = 0

    def execute_request(self, method, path, body=None, attempt_seconds=REQUEST_TIMEOUT_SECONDS):
        """Retries until the catalog answers, so the result is never a stale status."""
        deadline = time.monotonic() + self._timeout_seconds
        while time.monotonic() < deadline:
            addresses = self._list_addresses()
            address = addresses[self._address_index % len(addresses)]
            http_status, document = send_request(
                address, method, path, body, self._tls_context, attempt_seconds
            )
            if http_status == 409:
                raise RequestRefused(document["message"])
            if http_status != 503 and not document.get("stale"):
                check_condition(
                    http_status < 300, f"{method} {path}: http_status={http_status} {document}"
                )
                return document
            self._address_index += 1
            time.sleep(0.1)
        raise TestFailure(f"No answer to {method} {path}: timeout_seconds={self._timeout_seconds}")

    def get_status(self):
        return self.execute_request("GET", "/v1/status")

    def get_operation(self, operation_id):
        return self.execute_request("GET", f"/v1/operations/{operation_id}")

    def submit_operation(self, spec, attempt_seconds=REQUEST_TIMEOUT_SECONDS):
        body = {"spec": spec, "request_id": str(uuid.uuid4())}
        return self.execute_request("POST", "/v1/operations", body, attempt_seconds)["operation_id"]

    def wait_for_operation(self, operation_id, timeout_seconds):
        def find_result():
            operation = self.get_operation(operation_id)
            return operation if operation["state"] in FINAL_STATES else None

        return wait_until(f"operation {operation_id} is finished", find_result, timeout_seconds)

    def run_operation(self, spec, timeout_seconds=60):
        """Submits spec and requires that it succeeds."""
        operation = self.wait_for_operation(self.submit_operation(spec), timeout_seconds)
        check_condition(operation["state"] == "succeeded", f"Expected success: {operation}")

    def wait_until_healthy(self, timeout_seconds):
        """Returns a healthy status in which no node is down and no membership is changing."""

        def find_healthy_status():
            status = self.get_status()
            settled = all(node["state"] != "down" for node in status["nodes"]) and not any(
                group["learners"] or group.get("outgoing_voters")
                for group in [status["catalog"], *status["groups"]]
            )
            return status if status["healthy"] and settled else None

        return wait_until("the cluster is healthy", find_healthy_status, timeout_seconds)
