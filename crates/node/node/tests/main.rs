//! The tests of the measures as a node builds them, as one program.

mod capacity;
mod targets;
mod text_ids;
