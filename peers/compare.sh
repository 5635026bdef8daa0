#!/usr/bin/env bash
# Runs the engine, its baseline commit and each peer on the same cores and the same generator, one at a time.
#
#     peers/compare.sh [EDGES [NODES [SECONDS]]]
#
# The rates suit 32 cores. BASELINE names a `roundhouse` that was built from the baseline commit; without it, one is
# built here. Every figure comes from a run whose answers were checked, and a wrong answer ends the script.
set -euo pipefail
cd "$(dirname "$0")/.."
edges=${1:-50000000} nodes=${2:-128} seconds=${3:-10}
baseline_commit=a88f6ba

cargo build -q --release
cargo build -q --release --manifest-path peers/Cargo.toml
if [ -z "${BASELINE:-}" ]; then
    mkdir -p target/baseline
    git archive $baseline_commit | tar -x -C target/baseline
    (cd target/baseline && cargo build -q --release)
    BASELINE=target/baseline/target/release/roundhouse
fi

# cluster NAME PROGRAM RATE...: a new cluster of PROGRAM's nodes for each rate, under this commit's benchmark.
cluster() {
    echo "$1 on $nodes nodes"
    for rate in "${@:3}"; do (
        program=$2 dir=$(mktemp -d)
        trap '"$program" down --dir "$dir" >/dev/null; rm -rf "$dir"' EXIT
        "$program" up --nodes "$nodes" --dir "$dir" --seed 1 >/dev/null
        target/release/roundhouse bench dense --edges "$edges" --rate "$rate" --duration "${seconds}s" --settle 3s \
            --quality-samples 1 --nice 19 --cluster "$dir" --json | summarise "$rate"
    ) done
}

summarise() {
    jq -r --arg rate "$1" 'def to(n): . * n | round / n; .load.published_s as $load | .stream |
        "\($rate)/s: p50 \(.freshness_ms.p50 | round) ms, p99 \(.freshness_ms.p99 | round) ms; " +
        "churn \(.churn_percent | to(100))%, quality \(.quality_min | to(1000)); " +
        "generator \(.generator_lag_max_ms | round) ms late; loaded in \($load | to(10)) s"'
}

# peer NAME THREADS RATES. Its allocator keeps the pages that it has once had, which spares it page faults.
peer() {
    MIMALLOC_PURGE_DELAY=-1 peers/target/release/roundhouse-peers "$1" --threads "$2" --rates "$3" \
        --edges "$edges" --seconds "$seconds"
}

cluster Roundhouse target/release/roundhouse 500k 1500k 3M
cluster Baseline "$BASELINE" 500k 1M
peer differential "$(nproc)" 5000,10000,20000,30000,50000,70000,100000,150000
peer feedback "$(nproc)" 500000,2000000,4000000,6000000
peer greedy 1 500000,1000000,1500000
peer exact 1 500000
