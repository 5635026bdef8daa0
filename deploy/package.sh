#!/usr/bin/env bash
# Builds dist/roundhouse, one static program with every connector, and the wheel that carries it.
#
# It needs Rust, Python 3.11 with pip, a C and a C++ compiler, make, Perl, and the static form of glibc 2.34 or later (libc6-dev
# on Debian). The results run on any Linux of the same architecture.
set -euo pipefail
cd "$(dirname "$0")/.."
profile=${PROFILE:-release}
# Naming the target keeps the flag away from build scripts and macros, which cannot be static.
triple=$(rustc --print host-tuple)
cargo build --locked --profile "$profile" --features kafka --target "$triple" \
    --config 'build.rustflags = ["-C", "target-feature=+crt-static"]'

rm -rf dist
mkdir dist
# The symbols stay, for backtraces.
strip --strip-debug -o dist/roundhouse "${CARGO_TARGET_DIR:-target}/$triple/$profile/roundhouse"
ROUNDHOUSE_PACKAGED_PROGRAM=$PWD/dist/roundhouse python3 -m pip wheel --quiet --no-deps --wheel-dir dist .
ls dist/*
