#!/usr/bin/env bash
# Coverage-guided fuzzing with libFuzzer, on stable Rust: guide.sh SECONDS [TARGET]...
# The targets, by default all, run side by side. Their corpora, output and findings are kept in target/guided/.
# A finding that has been fixed belongs in corpus/TARGET/, as bad-SOMETHING.
set -euo pipefail
cd "$(dirname "$0")"
seconds=$1
shift
# shellcheck disable=SC2046
[ $# -gt 0 ] || set -- $(sed -n '/^targets! {/,/^}/s/^    \(\w*\) =>.*/\1/p' src/targets/mod.rs)

work=$(realpath -m "${CARGO_TARGET_DIR:-../../../target}/guided")
host=$(rustc --print host-tuple)
coverage=(level=4 inline-8bit-counters pc-table trace-compares)
RUSTFLAGS="--cfg tokio_unstable -Cpasses=sancov-module ${coverage[*]/#/-Cllvm-args=-sanitizer-coverage-}" \
    CARGO_INCREMENTAL=0 cargo build --locked -p roundhouse-fuzz --features guided --target "$host" --target-dir "$work"

# Rust's own `main` would do this.
trap '' PIPE
fuzz() {
    mkdir -p "$work/corpus/$1"
    FUZZ_TARGET=$1 FUZZ_CORPUS=$work/corpus/$1 "$work/$host/debug/guided" "$work/corpus/$1" \
        -max_total_time="$seconds" -timeout=60 -artifact_prefix="$work/$1-" >"$work/$1.txt" 2>&1 ||
        { echo "$1 FAILED: see $work/$1.txt"; return 1; }
    echo "$1: $(grep DONE "$work/$1.txt")"
}
jobs=()
for target; do
    fuzz "$target" &
    jobs+=($!)
done
status=0
for job in "${jobs[@]}"; do wait "$job" || status=1; done
exit $status
