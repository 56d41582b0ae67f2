#!/bin/bash
# Prints the writers' latency in a local group of four, beside each number of subscribers at replica 0.
# Usage: subscriber_benchmark.sh STOCKADE SUBSCRIBER_BENCHMARK BASE_PORT RATE_PER_S DURATION_S SUBSCRIBER_COUNT...
set -euo pipefail
stockade=$1 subscribers=$2 base_port=$3 rate_per_s=$4 duration_s=$5
shift 5
directory=$(mktemp -d -p "${TMPDIR:-/var/tmp}")
replica_ids=()
trap 'kill -9 "${replica_ids[@]}"; wait 2>/dev/null; rm -rf "$directory"' EXIT
ulimit -n "$(ulimit -Hn)"
# All subscribers have one address, so they count as one client.
"$stockade" init --replicas 4 --output-directory "$directory/group" --base-port "$base_port" \
    --set api.max_subscriptions=4096 --set api.client_max_subscriptions=4096 --set max_memory_bytes=4000000000 \
    --set api.max_unsent_bytes=536870912 --set api.client_max_unsent_bytes=536870912 \
    --set api.max_in_flight_bytes=268435456 --set api.client_max_in_flight_bytes=268435456 >/dev/null 2>&1
for replica in 0 1 2 3; do
    "$stockade" run --config "$directory/group/replica-$replica/config.toml" 2>"$directory/$replica.log" &
    replica_ids+=($!)
done
run_load() {
    "$stockade" load --group "$directory/group/group.toml" --rate "$rate_per_s" --zipf-exponent 0 --duration-s "$1" --json
}
sleep 2
run_load 2 >/dev/null 2>&1
for count in "$@"; do
    "$subscribers" "$count" $((duration_s + 3)) "127.0.0.1:$base_port" >"$directory/subscribers.txt" 2>&1 &
    subscribers_id=$!
    sleep 2
    report=$(run_load "$duration_s" 2>/dev/null) || true
    wait "$subscribers_id" || true
    echo "rate_per_s=$rate_per_s subscribers=$count $(tr -d ' \n' <<<"$report" | grep -oE '"(p50|p99|busy|failed)[a-z_]*":[0-9.]+' | tr -d '"' | xargs)"
    head -c 200 "$directory/subscribers.txt"
done
