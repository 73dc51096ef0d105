# shellcheck shell=bash
# Runs checks on separate CPUs, and collects their results. Sourced with the checkout in $root.

readonly MIN_PARALLEL_CPU_COUNT=24
output_directory=$root/target/ci
mapfile -t cpu_ids < <(
  sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status | tr , '\n' |
    while IFS=- read -r first_id last_id; do seq "$first_id" "${last_id:-$first_id}"; done
)

reset_results() {
  rm -rf "$output_directory"
  mkdir -p "$output_directory"
}

# Runs the command that follows the name $1, and prints its output when it has ended. A check
# counts as failed from its start until its command has succeeded.
run_check() {
  local start_seconds=$SECONDS outcome=passed prefix=$output_directory/$1
  echo "FAILED $1: it has not finished" >"$prefix.result"
  # A background job ignores these signals, and the processes that tests interrupt would inherit that.
  env --default-signal=INT,QUIT "${@:2}" >"$prefix.log" 2>&1 </dev/null || outcome=FAILED
  printf '%s %-20s %5d s\n' $outcome "$1" $((SECONDS - start_seconds)) >"$prefix.result"
  flock "$output_directory" cat "$prefix.log" "$prefix.result"
}

# Starts the command that follows in the background, on the CPUs from $1 to $2 eighths of all.
# With fewer than MIN_PARALLEL_CPU_COUNT, it runs the command in the foreground on all of them.
start_on_cpus() {
  local cpu_count=${#cpu_ids[@]}
  local first_index=$((cpu_count * $1 / 8)) end_index=$((cpu_count * $2 / 8))
  local selected_ids=${cpu_ids[*]:first_index:end_index-first_index}
  if ((cpu_count < MIN_PARALLEL_CPU_COUNT)); then
    "${@:3}"
  else
    (
      taskset --cpu-list --pid "${selected_ids// /,}" $BASHPID >/dev/null ||
        echo "FAILED taskset: cpu_ids=$selected_ids" >"$output_directory/taskset.result"
      "${@:3}"
    ) &
  fi
}

have_all_checks_passed() {
  [[ -z $(grep --files-without-match ^passed "$output_directory"/*.result) ]]
}

print_summary() {
  echo
  grep --no-filename --extended-regexp '^(XPASS|FAILED|ERROR) .*::' "$output_directory"/*.log || true
  cat "$output_directory"/*.result
  echo "Total: $SECONDS s. The logs are in $output_directory."
  awk '/^passed/ { count++ } END { printf "%d passed, %d failed\n", count, ARGC - 1 - count }' \
    "$output_directory"/*.result
}
