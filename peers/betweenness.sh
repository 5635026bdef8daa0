#!/bin/sh
# One refresh of `roads` with 3M vertices beside NetworKit's EstimateBetweenness, in CPU and in recall.
#
#     pip install networkit
#     peers/betweenness.sh FOLDER [SEED [THREADS]]
#
# FOLDER keeps the graph and the two halves of the truth, which the first run takes some minutes to make.
set -eu
folder=$1 seed=${2:-1} threads=${3:-8}
cargo build --quiet --release -p roundhouse-betweenness --example accuracy
accuracy() { target/release/examples/accuracy roads --vertices 3000000 "$@"; }

if [ ! -e "$folder/roads.csv" ]; then
    mkdir -p "$folder"
    accuracy --grid 1x1 --make-truth 32768 --first-seed 101 > "$folder/roads-1.csv" &
    accuracy --grid 1x1 --make-truth 32768 --first-seed 102 > "$folder/roads-2.csv"
    wait $!
    accuracy --print-graph > "$folder/roads.csv"
fi
python3 peers/estimate_betweenness.py "$folder/roads.csv" "$folder/roads-1.csv" "$folder/roads-2.csv" 512 "$seed" "$threads" &
accuracy --grid 4x5 --own-nodes --first-seed "$seed" --truth "$folder/roads-1.csv,$folder/roads-2.csv" --updates 100,25000
wait $!
