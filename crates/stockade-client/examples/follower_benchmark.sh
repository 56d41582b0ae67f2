#!/bin/bash
# Measures followers of a local group of four: a replay of the log, or the writers' latency beside subscribers.
# Usage: follower_benchmark.sh STOCKADE BASE_PORT replay PAYLOAD_BYTES RATE_PER_S DURATION_S
#        follower_benchmark.sh STOCKADE BASE_PORT subscribe SUBSCRIBER_BENCHMARK RATE_PER_S DURATION_S SUBSCRIBER_COUNT...
# The members and the writers get the first half of the cores, and the followers and the subscribers the second.
set -euo pipefail
stockade=$1 base_port=$2 mode=$3
shift 3
directory=$(mktemp -d -p "${TMPDIR:-/var/tmp}")
process_ids=()
trap 'kill -9 "${process_ids[@]}"; wait 2>/dev/null; rm -rf "$directory"' EXIT
ulimit -n "$(ulimit -Hn)"
member_cores=0-$(($(nproc) / 2 - 1)) follower_cores=$(($(nproc) / 2))-$(($(nproc) - 1))
export STOCKADE_GROUP=$directory/group/group.toml

run_load() {
    taskset -c "$member_cores" "$stockade" load --zipf-exponent 0 --json "$@" 2>/dev/null || true
}

start_follower() {
    taskset -c "$follower_cores" "$stockade" follow --data-directory "$directory/follower-$1" \
        --listen "127.0.0.1:$1" "${@:2}" 2>"$directory/follower-$1.log" &
    process_ids+=($!)
}

get_message_count() {
    curl -s "http://127.0.0.1:$1/v1/status" | grep -oE '"message_count":[0-9]+' | head -1 | cut -d: -f2 || echo 0
}

measure_replay() {
    local payload_bytes=$1 port=$((base_port + 20)) message_count started_ns
    run_load --payload-bytes "$1" --rate "$2" --duration-s "$3" >/dev/null
    message_count=$(get_message_count "$base_port") started_ns=$(date +%s%N)
    start_follower "$port"
    while (($(get_message_count "$port") < message_count)); do
        kill -0 "${process_ids[-1]}"
        sleep 0.02
    done
    local elapsed_us=$((($(date +%s%N) - started_ns) / 1000)) total_bytes=$((message_count * payload_bytes))
    echo "replay payload_bytes=$1 mb=$((total_bytes / 1000000)) mb_per_s=$((total_bytes / elapsed_us))" \
        "cpu_s=$(awk '{print ($14 + $15) / 100}' "/proc/${process_ids[-1]}/stat")"
}

measure_subscribers() {
    local subscribers=$1 rate_per_s=$2 duration_s=$3 addresses=() count report
    for port in $((base_port + 20)) $((base_port + 21)); do
        start_follower "$port"
        addresses+=("127.0.0.1:$port")
    done
    run_load --rate "$rate_per_s" --duration-s 2 >/dev/null
    for count in "${@:4}"; do
        taskset -c "$follower_cores" "$subscribers" "$count" $((duration_s + 2)) "${addresses[@]}" \
            >"$directory/subscribers.txt" 2>&1 &
        sleep 1.5
        report=$(run_load --rate "$rate_per_s" --duration-s "$duration_s")
        wait $! || true
        echo "$(tr -d ' \n' <<<"$report" | grep -oE '"p(50|99)[a-z_]*":[0-9.]+' | tr -d '"' | xargs)" \
            "$(head -c 100 "$directory/subscribers.txt")"
    done
}

"$stockade" init --replicas 4 --output-directory "$directory/group" --base-port "$base_port" >/dev/null 2>&1
for replica in 0 1 2 3; do
    taskset -c "$member_cores" "$stockade" run --config "$directory/group/replica-$replica/config.toml" \
        2>"$directory/$replica.log" &
    process_ids+=($!)
done
sleep 2
case $mode in
replay) measure_replay "$@" ;;
subscribe) measure_subscribers "$@" ;;
*) echo "mode must be replay or subscribe, not $mode" >&2 && exit 2 ;;
esac
