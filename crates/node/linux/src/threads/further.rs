//! The loops that a large node has beside its main one: one for each other [`Channel`].

use std::io;
use std::sync::mpsc;

use roundhouse_environment::Channel;
use tokio::runtime::Handle;

use super::{EventLoop, Thrift};

impl EventLoop {
    /// Gives this loop a companion for each further [`Channel`], on a node with so many `cores`.
    ///
    /// They stand still until the task that calls [`start`](crate::start) next waits. So a node is set up in one piece, as it is with one loop.
    pub fn with_channels(mut self, cores: usize) -> io::Result<Self> {
        for channel in &Channel::ALL[1..] {
            let (companion, (go, gate)) = (Self::prompt(cores)?, mpsc::channel::<()>());
            self.thrift.further.push(companion.thrift.clone());
            std::thread::Builder::new().name(format!("{channel:?}").to_lowercase()).spawn(move || {
                let _dropped = gate.recv();
                companion.run(std::future::pending::<()>());
            })?;
            self.thrift.gates.lock().push(go);
        }
        Ok(self)
    }
}

impl Thrift {
    /// The loop of each channel, if there are several. They begin once the caller has given way to other tasks.
    pub(crate) fn start_channels(&self) -> Option<[Handle; Channel::ALL.len()]> {
        let handles = Vec::from_iter([self].into_iter().chain(&self.further).map(|it| it.handle.clone()));
        let (handles, gates) = (handles.try_into().ok()?, std::mem::take(&mut *self.gates.lock()));
        tokio::spawn(async move { drop(gates) });
        Some(handles)
    }

    /// That of the current loop. A gateway's lanes have none.
    pub(super) fn current(&self) -> Option<&Self> {
        if self.further.is_empty() {
            return Some(self);
        }
        let current = Handle::current().id();
        [self].into_iter().chain(&self.further).find(|it| it.handle.id() == current)
    }
}
