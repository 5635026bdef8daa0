//! The `roundhouse` program.
//!
//! Its code is a library, because Cargo starts to compile a program only once all other crates are finished. See journal/build.md.

fn main() -> std::process::ExitCode {
    roundhouse::run()
}
