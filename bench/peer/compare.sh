#!/usr/bin/env bash
# Usage: compare.sh WORK_DIRECTORY [prepare|measure]
# Builds and starts JanusGraph and Stratagraph, loads the same graph into both, finds each one's peak, and drives them
# alternately at those rates. JanusGraph's peak allows a p99 of 2 s and wrong answers; ours allows neither.
# `prepare` ends after the loads and leaves both running; `measure` continues from there and stops them.
# Environment: EDGES, ROUNDS, DURATION and WARM_UP (seconds), BASE_PORT (ours), those of peer.sh, and
#   PEER_RATE and OWN_RATE, which skip the search for that system's peak.
# Needs a Java 17 runtime beside the JDK 25, Maven, python3 and about 50 GiB of memory.
set -euo pipefail
source_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=${1:?WORK_DIRECTORY is required}
edge_count=${EDGES:-2000000}
base_port=${BASE_PORT:-19600}
peer=("$source_directory/peer.sh" "$work_directory/janusgraph")
stratagraph=$source_directory/../../bin/stratagraph
own_endpoints=$(seq -s, -f '127.0.0.1:%.0f' "$base_port" $((base_port + 3)))

stop_systems() {
  "${peer[@]}" stop || true
  "$stratagraph" cluster stop --directory "$work_directory/stratagraph" >&2 || true
}

start_peer() {
  "${peer[@]}" build
  "${peer[@]}" start-storage
  "${peer[@]}" create-schema
  GRAPH_PROPERTIES=storage.batch-loading=true "${peer[@]}" start-server 1 2
  "$stratagraph" bench load --endpoints "$("${peer[@]}" list-endpoints)" --edges "$edge_count" --ids janusgraph \
    --through-gremlin --concurrency 64
  "${peer[@]}" stop janusgraph1 janusgraph2
  "${peer[@]}" start-server 1 2
}

start_own() {
  "$stratagraph" cluster start --directory "$work_directory/stratagraph" --front 4 --storage 6 --index 4 \
    --base-port "$base_port" --memory-mib 24000 >&2
  "$stratagraph" bench load --endpoints "$own_endpoints" --edges "$edge_count"
}

# Both functions take the name of a result file and further options of `bench run`.
run_peer() {
  "$stratagraph" bench run --json --endpoints "$("${peer[@]}" list-endpoints)" --pids "$("${peer[@]}" list-pids)" \
    --latency-limit-ms 2000 --timeout-ms 10000 --ignore-wrong-answers --final-checks 200 "${@:2}" > "$work_directory/$1.json"
}

run_own() {
  "$stratagraph" bench run --json --endpoints "$own_endpoints" "${@:2}" > "$work_directory/$1.json"
}

get_best_rate() {
  python3 -c 'import json, sys; print(json.load(sys.stdin)["best"]["offered_rate"])' < "$work_directory/$1.json"
}

phase=${2:-all}
[[ $phase =~ ^(all|prepare|measure)$ ]] || { echo "unknown phase: $phase" >&2; exit 2; }
[ "$phase" = measure ] || mkdir "$work_directory"
trap stop_systems EXIT
if [ "$phase" != measure ]; then
  start_peer
  start_own
fi
if [ "$phase" = prepare ]; then
  trap - EXIT
  exit
fi
run_peer janusgraph-warm-up --rate "${PEER_RATE:-500}" --warm-up 0 --duration 30
run_own stratagraph-warm-up --rate "${OWN_RATE:-15000}" --warm-up 0 --duration 20
if [ -z "${PEER_RATE:-}" ]; then
  run_peer janusgraph-search --find-max-rate --rate 1200 --warm-up 3 --duration 12
  PEER_RATE=$(get_best_rate janusgraph-search)
fi
if [ -z "${OWN_RATE:-}" ]; then
  run_own stratagraph-search --find-max-rate --rate 40000 --warm-up 4 --duration 8 --final-checks 200
  OWN_RATE=$(get_best_rate stratagraph-search)
fi
for round in $(seq "${ROUNDS:-3}"); do
  run_peer "janusgraph-run-$round" --rate "$PEER_RATE" --warm-up "${WARM_UP:-5}" --duration "${DURATION:-20}"
  run_own "stratagraph-run-$round" --rate "$OWN_RATE" --warm-up "${WARM_UP:-5}" --duration "${DURATION:-20}"
done
python3 "$source_directory/summarize.py" "$work_directory"
