//! Plain records as they lie in a checkpoint. Loading allocates exactly what was saved, where serde would double it.

use std::io::{self, Read, Write};

use bytemuck::{Pod, bytes_of, bytes_of_mut, cast_slice, cast_slice_mut};

#[cfg(target_endian = "big")]
compile_error!("checkpoints and messages hold records as they lie in little-endian memory");

/// A list is read in pieces of this size, so that a false length cannot claim more memory than there are bytes.
const PIECE_BYTES: usize = 1 << 16;

pub(crate) fn write<T: Pod>(out: &mut dyn Write, record: &T) -> io::Result<()> {
    out.write_all(bytes_of(record))
}

pub(crate) fn read<T: Pod>(saved: &mut dyn Read) -> io::Result<T> {
    let mut record = T::zeroed();
    saved.read_exact(bytes_of_mut(&mut record))?;
    Ok(record)
}

pub(crate) fn write_list<T: Pod>(out: &mut dyn Write, list: &[T]) -> io::Result<()> {
    write(out, &(list.len() as u32))?;
    out.write_all(cast_slice(list))
}

pub(crate) fn read_list<T: Pod>(saved: &mut dyn Read) -> io::Result<Vec<T>> {
    let length = read::<u32>(saved)? as usize;
    let mut list = Vec::new();
    while list.len() < length {
        let (start, piece) = (list.len(), (length - list.len()).min(PIECE_BYTES / size_of::<T>()));
        list.reserve_exact(piece);
        list.resize(start + piece, T::zeroed());
        saved.read_exact(cast_slice_mut(&mut list[start..]))?;
    }
    Ok(list)
}
