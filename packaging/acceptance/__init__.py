"""The parts of packaging/check and packaging/operator-trial."""
