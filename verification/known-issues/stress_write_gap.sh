#!/usr/bin/env bash
# Runs `bench stress` against seven nodes with small heaps on two cores, beside ten busy loops.
# Exits with 1 if a front server completes no small write for 10 s.
set -euo pipefail
port=${REPRO_BASE_PORT:-18182}
directory=$(mktemp -d)
busy_pids=()
trap 'kill "${busy_pids[@]}" || true; bin/stratagraph cluster stop --directory "$directory"; rm -rf "$directory"' EXIT
STRATAGRAPH_NODE_JAVA_OPTIONS="-Xmx512m -XX:ActiveProcessorCount=1" \
  taskset -c 0-1 bin/stratagraph cluster start --directory "$directory" --base-port "$port" --memory-mib 7000
run_stress() {
  taskset -c 0-1 bin/stratagraph bench stress --endpoints "127.0.0.1:$port,127.0.0.1:$((port + 1))" --seed 1 --duration "$1"
}

# Loads the graph.
run_stress 1
for _ in {1..10}; do
  taskset -c 0-1 sh -c 'while :; do :; done' &
  busy_pids+=($!)
done
run_stress 200
