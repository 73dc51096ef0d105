# shellcheck shell=bash
# The BASH_ENV of the launcher. Gives each node process a wall clock whose offset libfaketime reads
# once per second from the file $AUDIT_CLOCK_DIRECTORY/NODE_ID. The monotonic clock is unchanged.
if [[ $* =~ ^server.*--node-id[=\ ]([0-9]+) ]]; then
  export FAKETIME_TIMESTAMP_FILE=$AUDIT_CLOCK_DIRECTORY/${BASH_REMATCH[1]}
  [[ -e $FAKETIME_TIMESTAMP_FILE ]] || echo +0 >"$FAKETIME_TIMESTAMP_FILE"
  export LD_PRELOAD=$AUDIT_FAKETIME_LIBRARY FAKETIME_CACHE_DURATION=1
  # With the "monotonic fix", every timed wait of the JVM would return immediately.
  export FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1
fi
