#!/usr/bin/env bash
# Runs `bench stress` against seven nodes with small heaps on three cores. Exits with 1 if a front server completes no small write for 10 s.
set -euo pipefail
port=${REPRO_BASE_PORT:-18182}
directory=$(mktemp -d)
trap 'bin/stratagraph cluster stop --directory "$directory"; rm -rf "$directory"' EXIT
STRATAGRAPH_NODE_JAVA_OPTIONS="-Xmx512m -XX:ActiveProcessorCount=1" \
  taskset -c 0-2 bin/stratagraph cluster start --directory "$directory" --base-port "$port" --memory-mib 7000
taskset -c 0-2 bin/stratagraph bench stress --endpoints "127.0.0.1:$port,127.0.0.1:$((port + 1))" --seed 1 --duration 200
