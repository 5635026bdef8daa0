//! Checks Roundhouse's promises from outside, knowing nothing but its contract.
//!
//! Many clients load a real cluster and [`record`] all that they send and get back, while a seeded nemesis kills,
//! pauses and cuts off nodes and harms their disks. The [`judge`] then holds the record against each promise, with the
//! plain algorithms of [`reference`](mod@reference). The [`stories`] put these together. This crate shares no code with
//! the engine.
//!
//! ```
//! use roundhouse_checker::judge::{Rule, judge};
//! use roundhouse_checker::record::{Answer, At, Event, Exchange, Request, Route};
//!
//! let read = |sent_us, batch| {
//!     let outcome = Ok(Answer { status: 200, batch: Some(batch), ..Answer::default() });
//!     let request = Request::Read(Route::Pairs, At::Plain);
//!     Event::Exchange(Exchange { gateway: 0, sent_us, done_us: sent_us + 10, request, outcome })
//! };
//! // Batch 4 after batch 5 is a step backward, unless the two reads overlapped.
//! assert!(judge(&[read(0, 5), read(20, 4)]).breaches.contains_key(&Rule::P3Forward));
//! assert!(!judge(&[read(0, 5), read(5, 4)]).breaches.contains_key(&Rule::P3Forward));
//! ```

mod answers;
mod clients;
pub mod judge;
mod nemesis;
mod numbered;
pub mod record;
pub mod reference;
pub mod stories;
