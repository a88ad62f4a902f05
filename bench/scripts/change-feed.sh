#!/usr/bin/env bash
# Usage: change-feed.sh DIRECTORY reader RATE | DIRECTORY capacity [OPTION...]
# Measures the change feed on temporary clusters in DIRECTORY, and prints one line per result. Needs jq and Python 3.
#   reader    follows `bench run --rate RATE` with `changes tail`, and prints the delay from each commit_time, which precedes the
#             acknowledgement. It then reads all of those changes again, beside the same traffic and without it
#   capacity  runs `bench capacity OPTION...` without the feed, and with the feed and one reader, alternately
# Environment: SHAPE (options of `cluster start`), EDGES, BASE_PORT, DURATION (seconds), WRITE_PERCENT, REPEATS, STRATAGRAPH, and
# SERVER_CORES and CLIENT_CORES (lists for taskset).
set -euo pipefail
scripts=$(dirname "$(readlink -f "$0")")
stratagraph=${STRATAGRAPH:-$scripts/../../bin/stratagraph}
directory=${1:?DIRECTORY is required} mode=${2:?reader or capacity is required}
edge_count=${EDGES:-2000000} base_port=${BASE_PORT:-8182} duration=${DURATION:-60}
allowed_cores=$(taskset -pc $$ | sed 's/.*: //')
server_cores=${SERVER_CORES:-$allowed_cores} client_cores=${CLIENT_CORES:-$allowed_cores}
read -r -a shape <<<"${SHAPE:---front 4 --storage 6 --index 4}"
client=(taskset -c "$client_cores" "$stratagraph")
tail_command=("${client[@]}" changes tail --endpoint "127.0.0.1:$base_port")

get_millis() { date +%s%3N; }

run_traffic() {
  "${client[@]}" bench run --json --endpoints "$endpoints" --rate "$rate" --warm-up 0 --duration "$1" \
    ${WRITE_PERCENT:+--write-percent "$WRITE_PERCENT"} 2>>"$directory/traffic.log" |
    jq -r --arg name "$2" '"\($name): completed=\(.operations_per_second | round) failed=\(.failure_count) wrong=\(.wrong_answer_count)"
      + " p99_ms=\([.categories[].p99_ms | round] | join("/")) server_cores=\(.server_cores * 100 | round / 100)"' || true
}

time_catch_up() {
  local start_millis line_count
  start_millis=$(get_millis)
  line_count=$("${tail_command[@]}" --from "$first_cursor" --until-current 2>/dev/null | wc -l)
  echo "$1: transactions=$line_count per_second=$((line_count * 1000 / ($(get_millis) - start_millis)))"
}

measure_reader() {
  rate=${1:?RATE is required}
  if [ -e "$directory/cluster" ]; then echo "$directory/cluster exists" >&2; exit 2; fi
  trap '"$stratagraph" cluster stop --directory "$directory/cluster" >&2; rm -r "$directory/cluster"' EXIT
  taskset -c "$server_cores" "$stratagraph" cluster start --directory "$directory/cluster" "${shape[@]}" --base-port "$base_port" >&2
  endpoints=$(jq -r '[.nodes[] | select(.role == "front") | "127.0.0.1:\(.port)"] | join(",")' "$directory/cluster/cluster.json")
  "${client[@]}" bench load --endpoints "$endpoints" --edges "$edge_count" >&2
  run_traffic 40 warm-up >&2
  run_traffic "$duration" "traffic without the feed"
  "${client[@]}" schema apply --endpoint "127.0.0.1:$base_port" --keep-existing "$directory/feed.yaml" >&2
  first_cursor=$("${tail_command[@]}" --until-current 2>&1 | sed -n 's/.*cursor=//p')
  for _ in $(seq "${REPEATS:-3}"); do
    run_traffic "$duration" "traffic without a reader"
    "${tail_command[@]}" 2>/dev/null > >(python3 "$scripts/feed_delay.py") &
    local reader_pid=$!
    run_traffic "$duration" "traffic with a reader"
    kill "$reader_pid"
  done
  run_traffic 15 "traffic beside a catch-up" &
  sleep 5
  time_catch_up "catch-up beside traffic"
  wait $!
  for _ in 1 2 3; do time_catch_up "catch-up"; done
}

# The reader starts with the first line about a trial, and ends with the cluster.
search_capacity() {
  local name=$1 log=$directory/$1.log reader_pid=
  "$stratagraph" bench capacity "${shape[@]}" --edges "$edge_count" --base-port "$base_port" --directory "$directory" \
    ${SERVER_CORES:+--server-cores "$SERVER_CORES"} ${CLIENT_CORES:+--generator-cores "$CLIENT_CORES"} "${@:2}" \
    >"$directory/$name.txt" 2>"$log" &
  local search_pid=$!
  if [ "$name" = feed ]; then
    until grep -qs 'per core, p99' "$log"; do kill -0 $search_pid; sleep 0.2; done
    "${tail_command[@]}" 2>/dev/null > >(python3 "$scripts/feed_delay.py") &
    reader_pid=$!
  fi
  wait $search_pid || tail -n 3 "$log"
  grep -E '^capacity=' "$directory/$name.txt" | sed "s/^/$name: /" || true
  if [ -n "$reader_pid" ]; then kill "$reader_pid"; sleep 1; fi
  rm "$log"
}

mkdir -p "$directory"
echo 'change_feed: {retention: 1h}' >"$directory/feed.yaml"
case $mode in
  reader) measure_reader "${@:3}" ;;
  capacity)
    for _ in $(seq "${REPEATS:-3}"); do
      search_capacity plain "${@:3}"
      search_capacity feed "--cluster-option=--schema=$directory/feed.yaml" "${@:3}"
    done
    ;;
  *) echo "Unknown mode=$mode" >&2; exit 2 ;;
esac
