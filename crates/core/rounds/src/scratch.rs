//! Disk space for a job whose working data does not fit in memory.

/// The disk failed, or the job is no longer wanted. The runtime knows which, and throws away the cell and whatever its step returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScratchFailed;

/// Makes temporary files. They only give back what was put in, so a cell that uses them is still deterministic.
pub trait Scratch: Send + Sync {
    /// An empty file, which is gone when it is dropped. None of its pages will be longer than `page_bytes`.
    fn create(&self, page_bytes: usize) -> Result<Box<dyn ScratchFile>, ScratchFailed>;

    /// Fails once the job's cell has been stopped. A step that can take seconds must ask often, and then end, or call
    /// [`end_if_unwanted`](crate::end_if_unwanted): its memory may have been given to another cell.
    fn ensure_wanted(&self) -> Result<(), ScratchFailed> {
        Ok(())
    }
}

/// Numbered pages.
pub trait ScratchFile: Send + Sync {
    /// Sets a page. All pages before it have been written already.
    fn write(&mut self, page: usize, bytes: &[u8]) -> Result<(), ScratchFailed>;

    /// Gets a page back. `bytes` is as long as what was written.
    fn read(&mut self, page: usize, bytes: &mut [u8]) -> Result<(), ScratchFailed>;
}

/// Keeps the files in memory, for cells that run outside a node.
pub struct MemoryScratch;

impl Scratch for MemoryScratch {
    fn create(&self, _: usize) -> Result<Box<dyn ScratchFile>, ScratchFailed> {
        Ok(Box::new(Vec::new()))
    }
}

impl ScratchFile for Vec<Vec<u8>> {
    fn write(&mut self, page: usize, bytes: &[u8]) -> Result<(), ScratchFailed> {
        self.resize(self.len().max(page + 1), Vec::new());
        bytes.clone_into(&mut self[page]);
        Ok(())
    }

    fn read(&mut self, page: usize, bytes: &mut [u8]) -> Result<(), ScratchFailed> {
        bytes.copy_from_slice(&self[page]);
        Ok(())
    }
}
