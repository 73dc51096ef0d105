"""Records clients of secure clusters during faults, and checks the record against the promises."""

import gc
import logging

from checker import History, check_history
from harness.promise import check_equal, mark_slow, mark_timed
from history import Recorder, load_events
from main import log_longest_latencies, print_verdicts
from release.promises.checks import PROMISES
from release.promises.events import EVENT_TYPES
from release.promises.scenario import Scenario


@mark_slow
@mark_timed
def test_recorded_run(cluster, create_arguments):
    arguments = create_arguments(seed=1, s3=0)
    logging.basicConfig(level=logging.INFO, format="%(created).3f %(message)s")
    logging.getLogger("kafka").disabled = True
    history_directory = arguments.directory / "history"
    history_directory.mkdir()
    with Recorder(history_directory, "driver") as recorder:
        scenario = Scenario(
            cluster, history_directory, recorder, arguments.seed, bool(arguments.s3)
        )
        scenario.run_scenario()
    gc.disable()  # The history has millions of objects and no reference cycles.
    history = History(load_events(history_directory, EVENT_TYPES))
    log_longest_latencies(history)
    verdicts = check_history(history, PROMISES)
    print_verdicts(verdicts)
    check_equal([verdict.promise for verdict in verdicts if verdict.get_status() != "PASS"], [])
