//! What the commands print.
//!
//! `println!` panics if its reader has gone or its disk is full. These commands are run for what they do, so they go on
//! without their words, and their status says whether they did it.

/// A line on standard output.
#[macro_export]
macro_rules! say {
    ($($words:tt)*) => {
        drop(std::io::Write::write_fmt(&mut std::io::stdout(), format_args!("{}\n", format_args!($($words)*))))
    };
}

/// A line on standard error.
#[macro_export]
macro_rules! remark {
    ($($words:tt)*) => {
        drop(std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{}\n", format_args!($($words)*))))
    };
}
