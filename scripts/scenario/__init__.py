"""The cluster, the load and the reporting that the load scenarios in scripts/ share."""

import sys
from pathlib import Path

# The admin client and the polling functions are those of the fault tests.
sys.path.append(str(Path(__file__).resolve().parents[2] / "system-tests"))
