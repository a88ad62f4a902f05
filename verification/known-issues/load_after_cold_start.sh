#!/usr/bin/env bash
# Restarts seven nodes on eight cores without a warm-up, and sends traffic at once. Exits with 1 if requests fail at a rate that the warm cluster serves.
set -euo pipefail
port=${REPRO_BASE_PORT:-18182}
endpoints=127.0.0.1:$port,127.0.0.1:$((port + 1))
directory=$(mktemp -d)
trap 'bin/stratagraph cluster stop --directory "$directory"; rm -rf "$directory"' EXIT
run_command() { taskset -c 0-7 bin/stratagraph "$@"; }
count_failures() {
  run_command bench run --json --endpoints "$endpoints" --rate 6000 --warm-up "$1" --duration 20 --final-checks 100 |
    python3 -c 'import json, sys; print(json.load(sys.stdin)["failure_count"])'
}

run_command cluster start --directory "$directory" --base-port "$port" --memory-mib 7000 --node-option=--warm-up=0
run_command bench load --endpoints "$endpoints" --edges 1000000
run_command cluster stop --directory "$directory"
run_command cluster start --directory "$directory"
cold_failure_count=$(count_failures 0)
warm_failure_count=$(count_failures 30)
echo "cold_failure_count=$cold_failure_count warm_failure_count=$warm_failure_count"
[ "$warm_failure_count" = 0 ] || exit 2
[ "$cold_failure_count" = 0 ]
