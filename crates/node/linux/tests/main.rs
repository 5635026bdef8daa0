//! Real sockets and threads.

mod tcp;
mod threads;
