#!/bin/sh
# Runs the benchmark on a weighted graph, and then NetworKit's dynamic b-Suitor and OR-Tools on the very same writes.
#
#     pip install networkit ortools
#     peers/weighted.sh [FLAGS OF roundhouse bench]
#
# The default is `weighted-dense --edges 2M --rate 50k --duration 20s`. ROUNDHOUSE names a program that is built already.
set -eu
cd "$(dirname "$0")/.."
[ -n "${ROUNDHOUSE:-}" ] || cargo build --quiet --release
[ $# -gt 0 ] || set -- weighted-dense --edges 2M --rate 50k --duration 20s
folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT
"${ROUNDHOUSE:-target/release/roundhouse}" bench "$@" --json --writes "$folder/writes" > "$folder/report.json"
python3 peers/weighted.py "$folder/report.json" "$folder/writes"
