#!/usr/bin/env bash
# Usage: compare.sh NEW_DIRECTORY
# Builds, loads and warms JanusGraph, and then drives it and Stratagraph alternately on 2 million edges.
# JanusGraph's peak is a round's best step, at any latency and with wrong answers.
# It stays up, so that it stays warm. Stratagraph gets a fresh load in each round,
# because one of its rounds writes more than all of JanusGraph's.
# Environment: ROUNDS, PEER_RATE (JanusGraph's first rate), OWN_STEPS (measured steps of fresh-run.sh), BASE_PORT (ours), and
#   those of peer.sh.
# Needs a Java 17 runtime beside the JDK 25, Maven, jq, python3 and about 60 GiB of memory.
set -euo pipefail
source_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=${1:?NEW_DIRECTORY is required}
checkout=$source_directory/../..
peer=("$source_directory/peer.sh" "$work_directory/janusgraph")
stratagraph=$checkout/bin/stratagraph
read -r -a own_steps <<<"${OWN_STEPS:-46000:10:30}"
export BASE_PORT=${BASE_PORT:-19600}

start_peer() {
  "${peer[@]}" build
  "${peer[@]}" start-storage
  "${peer[@]}" create-schema
  GRAPH_PROPERTIES=storage.batch-loading=true "${peer[@]}" start-server 1 2
  "$stratagraph" bench load --endpoints "$("${peer[@]}" list-endpoints)" --edges 2000000 --ids janusgraph \
    --through-gremlin --concurrency 64
  "${peer[@]}" stop janusgraph1 janusgraph2
  "${peer[@]}" start-server 1 2
}

# Arguments: the report's name, the rate, and the seconds of warm-up and of measurement.
run_peer() {
  "$stratagraph" bench run --json --endpoints "$("${peer[@]}" list-endpoints)" --pids "$("${peer[@]}" list-pids)" \
    --latency-limit-ms 2000 --timeout-ms 10000 --ignore-wrong-answers --final-checks 200 \
    --rate "$2" --warm-up "$3" --duration "$4" >"$work_directory/janusgraph-$1.json"
}

# Raises peer_rate by an eighth until the traversal p99 exceeds 2 s, then steps back for the next round. Every round
# searches, because JanusGraph keeps getting faster for minutes.
run_peer_round() {
  local step_number=0 name
  while true; do
    name=run-$1-step-$((++step_number))
    run_peer "$name" "$peer_rate" 3 15
    jq -e '.categories.traversal.p99_ms <= 2000' "$work_directory/janusgraph-$name.json" >/dev/null || break
    peer_rate=$((peer_rate * 9 / 8))
  done
  peer_rate=$((peer_rate * 8 / 9))
}

mkdir "$work_directory"
trap '"${peer[@]}" stop' EXIT
start_peer
run_peer warm-up-1 500 0 25
run_peer warm-up-2 800 0 90
peer_rate=${PEER_RATE:-1000}
for round in $(seq "${ROUNDS:-3}"); do
  run_peer_round "$round"
  "$source_directory/../scripts/fresh-run.sh" "$checkout" "$work_directory/stratagraph-run-$round" \
    25000:0:20 "${own_steps[@]}" >&2
done
python3 "$source_directory/summarize.py" "$work_directory"
