#!/usr/bin/env bash
# Runs the engine, its baseline commit and each peer on the same cores and the same generator, one at a time.
#
#     peers/compare.sh [roundhouse] [baseline] [differential] [feedback] [greedy] [exact]
#
# Without names it runs them all, in a quarter of an hour. It needs jq, and the rates suit 32 cores. EDGES and NODES set
# the size. BASELINE names a `roundhouse` that was built from the baseline commit; without it, one is built here.
# Every answer is checked, and a wrong one ends the script.
set -euo pipefail
cd "$(dirname "$0")/.."
edges=${EDGES:-50000000} nodes=${NODES:-128}
baseline_commit=a88f6ba

cargo build -q --release
cargo build -q --release --manifest-path peers/Cargo.toml

build_baseline() {
    mkdir -p target/baseline
    git archive $baseline_commit | tar -x -C target/baseline
    (cd target/baseline && cargo build -q --release)
    BASELINE=target/baseline/target/release/roundhouse
}

# cluster NAME PROGRAM RATE...: a new cluster of PROGRAM's nodes for each rate, under this commit's benchmark.
cluster() {
    echo "$1 on $nodes nodes"
    for rate in "${@:3}"; do (
        program=$2 dir=$(mktemp -d)
        trap '"$program" down --dir "$dir" >/dev/null; rm -rf "$dir"' EXIT
        "$program" up --nodes "$nodes" --dir "$dir" --seed 1 --memory 64MiB >/dev/null
        target/release/roundhouse bench dense --edges "$edges" --rate "$rate" --duration 10s --settle 3s \
            --quality-samples 1 --nice 19 --cluster "$dir" --json | summarise "$rate"
    ) done
}

summarise() {
    jq -r --arg rate "$1" 'def to(n): . * n | round / n; .load.published_s as $load | .stream |
        "\($rate)/s: p50 \(.freshness_ms.p50 | round) ms, p99 \(.freshness_ms.p99 | round) ms; " +
        "churn \(.churn_percent | to(100))%, quality \(.quality_min | to(1000)); " +
        "generator \(.generator_lag_max_ms | round) ms late; loaded in \($load | to(10)) s"'
}

# peer NAME SECONDS RATES. Its allocator keeps the pages that it has once had, which spares it page faults.
peer() {
    MIMALLOC_PURGE_DELAY=-1 peers/target/release/roundhouse-peers "$1" --threads "$(nproc)" --rates "$3" \
        --edges "$edges" --seconds "$2"
}

[ $# -gt 0 ] || set -- roundhouse baseline differential feedback greedy exact
for name; do
    case $name in
    roundhouse) cluster Roundhouse target/release/roundhouse 500k 1500k 3M ;;
    baseline)
        [ -n "${BASELINE:-}" ] || build_baseline
        cluster Baseline "$BASELINE" 500k
        ;;
    differential) peer differential 10 10000,15000,20000,30000,40000,50000 ;;
    # Generating these rates takes several times as long as the peer does.
    feedback) peer feedback 3 500000,4000000,8000000,16000000 ;;
    greedy) peer greedy 10 500000,1500000 ;;
    exact) peer exact 10 500000 ;;
    *) echo "there is no contender called $name" >&2 && exit 2 ;;
    esac
done
