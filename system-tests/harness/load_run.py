"""The part of a random fault test that does not depend on how faults are injected."""

import time

from harness.support import RepeatingTask, check_condition, log_event
from harness.workload import summarize_load

RECOVERY_TIMEOUT_SECONDS = 120
FINAL_LOAD_SECONDS = 3


def start_operations(operation_driver):
    return RepeatingTask("current operation", operation_driver.run_next_operation)


def check_recovery(admin, operation_task, workload, list_bootstrap_addresses):
    """After the last fault: operations finish, the cluster heals, and the history verifies."""
    log_event("waiting for recovery")
    start_time = time.monotonic()
    operation_task.wait_for_stop(RECOVERY_TIMEOUT_SECONDS)
    admin.wait_until_healthy(RECOVERY_TIMEOUT_SECONDS)
    recovery_seconds = round(time.monotonic() - start_time, 1)
    time.sleep(FINAL_LOAD_SECONDS)
    report = workload.stop_load()
    verification = workload.verify_history(list_bootstrap_addresses())
    final_seconds = report["timeline"][-FINAL_LOAD_SECONDS + 1 :]
    check_condition(
        not any(second["error_count"] for second in final_seconds),
        f"Appends fail on a healthy cluster: {final_seconds}",
    )
    return {
        "load": summarize_load(report),
        "recovery_seconds": recovery_seconds,
        "verification": verification,
    }
