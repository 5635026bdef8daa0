//! Dividing a cell's room between a stage of a job and its messages, before anything is allocated.

/// No inbox or outbox is larger, however much room there is.
const WINDOW_BYTES_MAX: usize = 7 << 20;

/// What is left of the room at some point of a job.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Allowance {
    quota_bytes: usize,
    free_bytes: usize,
}

impl Allowance {
    /// The job's own frames, and the lists that have an entry for each cell.
    pub const BOOKKEEPING_BYTES: usize = 96 << 10;

    pub fn new(quota_bytes: usize) -> Self {
        Self { quota_bytes, free_bytes: quota_bytes.saturating_sub(Self::BOOKKEEPING_BYTES) }
    }

    /// What is left once `bytes` are taken.
    pub fn less(self, bytes: usize) -> Self {
        Self { free_bytes: self.free_bytes.saturating_sub(bytes), ..self }
    }

    pub fn free_bytes(self) -> usize {
        self.free_bytes
    }

    /// Whether `bytes` fit while no messages are about.
    pub fn fits(self, bytes: usize) -> bool {
        bytes <= self.free_bytes && self.free_bytes > 0
    }

    /// The least that an inbox or an outbox is given. A narrower window would cost too many rounds.
    pub fn narrowest_window_bytes(self) -> usize {
        self.quota_bytes / 32
    }

    /// What is free besides an inbox and an outbox at their narrowest.
    fn spare_bytes(self) -> usize {
        self.free_bytes.saturating_sub(2 * self.narrowest_window_bytes())
    }

    /// The widest window that leaves `bytes` for other uses, if any does.
    pub fn window_beside(self, bytes: usize) -> Option<usize> {
        (bytes < self.spare_bytes()).then(|| ((self.free_bytes - bytes) / 2).min(WINDOW_BYTES_MAX))
    }

    /// The same where each of `cells` sends one message, to all or to one. Then the inbox can have nearly all the room.
    pub fn inbox_beside(self, bytes: usize, cells: usize) -> Option<usize> {
        (bytes < self.spare_bytes()).then(|| ((self.free_bytes - bytes) / (cells + 1) * cells).min(WINDOW_BYTES_MAX))
    }

    /// The same for work that cannot be skipped, and that [`crate::room`] has provided for.
    pub fn window_beside_vital(self, bytes: usize) -> usize {
        self.window_beside(bytes).unwrap_or(self.narrowest_window_bytes())
    }
}
