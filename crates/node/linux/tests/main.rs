//! Real sockets and threads.

mod channels;
mod tcp;
mod threads;
