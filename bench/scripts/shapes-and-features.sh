#!/usr/bin/env bash
# Runs `bench shapes` and `bench features` of one build, and adds their JSON reports to OUTPUT_DIRECTORY for compare_timings.py.
# Usage: shapes-and-features.sh LAUNCHER OUTPUT_DIRECTORY [BASE_PORT]. The three parts run at once, each on a third of the cores, and on at most 8.
set -euo pipefail
stratagraph=$1 output_directory=$2 base_port=${3:-18182}
mkdir -p "$output_directory"
report_prefix=$output_directory/$(date +%s)
cluster_directory=$(mktemp -d)
trap '"$stratagraph" cluster stop --directory "$cluster_directory" >&2; rm -rf "$cluster_directory"' EXIT

read -r -a cores <<<"$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')"
core_count=$((${#cores[@]} >= 24 ? 8 : ${#cores[@]} / 3))
run_part() {
  local part_cores="${cores[*]:$(($1 * core_count)):core_count}"
  taskset -c "${part_cores// /,}" "$stratagraph" "${@:2}"
}

run_part 0 cluster start --directory "$cluster_directory" --front 1 --base-port "$base_port" --memory-mib 12000 >&2
run_part 1 bench features --only '^tx' --base-port $((base_port + 100)) --json >"$report_prefix-transactions.json" &
transactions_pid=$!
run_part 2 bench features --only '^(?!tx)' --sample-ms 1000 --base-port $((base_port + 200)) --json >"$report_prefix-features.json" &
features_pid=$!
run_part 0 bench shapes --endpoint "127.0.0.1:$base_port" --sample-ms 200 --json >"$report_prefix-shapes.json"
wait "$transactions_pid"
wait "$features_pid"
