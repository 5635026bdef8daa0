#!/usr/bin/env bash
# Runs the engine and then each peer on the same cores and the same generator, one at a time.
#
#     peers/compare.sh [EDGES [NODES [SECONDS]]]
set -euo pipefail
cd "$(dirname "$0")/.."
edges=${1:-50000000} nodes=${2:-128} seconds=${3:-30}

cargo build -q --release
cargo build -q --release --manifest-path peers/Cargo.toml
peer() { peers/target/release/roundhouse-peers "$@" --edges "$edges" --seconds "$seconds"; }

target/release/roundhouse bench dense --edges "$edges" --nodes "$nodes" --rate 500k --duration "${seconds}s" | tail -n 6
peer differential --threads "$(nproc)" --rates 5000,20000,100000,500000
peer greedy --rates 500000,1500000
peer exact --rates 500000
