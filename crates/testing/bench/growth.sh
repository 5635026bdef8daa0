#!/usr/bin/env bash
# Measures a cluster that grows. It needs curl and jq.
#
#   growth.sh room FROM TO               the edges that fit FROM nodes, the same cluster grown to TO, and a new one of TO
#   growth.sh gap FROM TO EDGES RATE     the benchmark's report for a stream during which FROM nodes become TO
#
# ROUNDHOUSE names the program, TMPDIR where the clusters go, and MEMORY another cap than 64MiB.
set -euo pipefail
program=${ROUNDHOUSE:-target/release/roundhouse}
dir=$(mktemp -d)
trap '"$program" down --dir "$dir" >/dev/null; rm -rf "$dir"' EXIT

start() {
    [ ! -e "$dir/config.json" ] || { "$program" down --dir "$dir" >/dev/null; rm -rf "${dir:?}"/*; }
    "$program" up --nodes "$1" --dir "$dir" --memory "${MEMORY:-64MiB}" --seed 1 >/dev/null
}
get() { curl -s "http://$(jq -r 'first(.nodes[].http // empty)' "$dir/cluster.json")/v1/$1"; }
grid() { get nodes | jq -r '.grids.compat | "\(length) x \(.[0] | length)"'; }
peak_mib() { jq '.nodes[].pid' "$dir/cluster.json" | xargs -I{} grep VmHWM /proc/{}/status | sort -nk2 | awk 'END { print $2 / 1024 }'; }
add() { "$program" add --dir "$dir" --count "$1" >/dev/null 2>&1; }

# Loads the planted graph from the part `next` on, until an insert is refused as full.
fill() {
    while "$program" bench planted --edges 400M --load-part "$next/200" --cluster "$dir" >"$dir/load.txt" 2>&1; do
        next=$((next + 1))
    done
    grep -q 507 "$dir/load.txt" || { cat "$dir/load.txt"; exit 1; }
    sleep 3
    echo "$1: $(get graphs/compat/matching | jq .edges) edges on a grid of $(grid), and no node over $(peak_mib) MiB"
}

room() {
    start "$1"; next=1; fill "$1 nodes"
    add $(($2 - $1)); sleep 3; fill "grown to $2"
    start "$2"; next=1; fill "$2 new nodes"
}

gap() {
    start "$1"
    "$program" bench dense --edges "$3" --rate "$4" --duration 60s --cluster "$dir" 2>"$dir/bench.txt" &
    until grep -q streaming "$dir/bench.txt"; do kill -0 $! && sleep 0.2; done
    sleep 10
    local before began=$SECONDS
    before=$(grid)
    add $(($2 - $1))
    until [ "$(grid)" != "$before" ] && [ "$(get status | jq .healthy)" = true ]; do kill -0 $! && sleep 0.5; done
    echo "from a grid of $before to one of $(grid), and healthy, $((SECONDS - began)) s after \`add\` began"
    wait $! || { cat "$dir/bench.txt"; exit 1; }
    echo "no node over $(peak_mib) MiB, the added ones included"
}

"$@"
