//! The files in which a node notes the layouts and the eras that its checkpoints belong to. A forced recovery and a salvage use them.

use std::io;

use roundhouse_environment::{Disk, is_damage};
use roundhouse_model::{FormatVersion, Timeline};
use roundhouse_protocol::{Era, NotedLayout, Served};
use serde::Serialize;
use serde::de::DeserializeOwned;

const LAYOUTS: &str = "layouts";
const ERAS: &str = "eras";
const SERVED: &str = "timelines";
const SORTED: &str = "sorted";
/// The files without which checkpoints cannot be salvaged.
pub(crate) const NOTES: [&str; 2] = [LAYOUTS, ERAS];

/// Replaces the notes of layouts.
///
/// A layout whose cells have been stopped keeps the note that it has, as only that says who ran them. It takes only the graph's new entry.
pub fn write(disk: &dyn Disk, format: FormatVersion, history: u64, layouts: &[NotedLayout]) -> io::Result<()> {
    let earlier =
        if layouts.iter().any(|it| it.part.replica_nodes.is_empty()) { read(disk, history)? } else { Vec::new() };
    let layouts = Vec::from_iter(layouts.iter().map(|new| {
        let old = earlier.iter().find(|old| old.measure == new.measure && new.part.replica_nodes.is_empty());
        let mut note = old.filter(|old| old.part.graph.layout == new.part.graph.layout).unwrap_or(new).clone();
        note.part.graph = new.part.graph.clone();
        note
    }));
    write_note(disk, LAYOUTS, format, history, &layouts)
}

/// The layouts that have been noted.
pub fn read(disk: &dyn Disk, history: u64) -> io::Result<Vec<NotedLayout>> {
    read_note(disk, LAYOUTS, history)
}

/// Replaces the note of eras.
pub fn write_eras(disk: &dyn Disk, format: FormatVersion, history: u64, eras: &[Era]) -> io::Result<()> {
    write_note(disk, ERAS, format, history, eras)
}

/// The eras that have been noted.
pub fn read_eras(disk: &dyn Disk, history: u64) -> io::Result<Vec<Era>> {
    read_note(disk, ERAS, history)
}

/// Replaces the note of the history that the node serves.
pub fn write_served(disk: &dyn Disk, history: u64, served: Served) -> io::Result<()> {
    write_note(disk, SERVED, Timeline::FORMAT, history, &[served])
}

/// The one that has been noted.
pub(crate) fn read_served(disk: &dyn Disk, history: u64) -> io::Result<Option<Served>> {
    Ok(read_note(disk, SERVED, history)?.pop())
}

/// Notes that the checkpoints have been held against the outcome of the forced `recovery`.
pub(crate) fn write_sorted(disk: &dyn Disk, history: u64, recovery: u16) -> io::Result<()> {
    write_note(disk, SORTED, FormatVersion::OLDEST, history, &[recovery])
}

/// The last recovery of which that has been noted, or after which a node of release 0.3.0 has worked.
pub(crate) fn read_sorted(disk: &dyn Disk, history: u64) -> io::Result<u16> {
    let of_eras = read_eras(disk, history).unwrap_or_default().into_iter().map(|era| era.recovery);
    Ok(of_eras.chain(read_note(disk, SORTED, history)?).max().unwrap_or(0))
}

/// Replaces a file, so that a crash leaves the old one or the new one.
fn write_note(
    disk: &dyn Disk,
    name: &str,
    format: FormatVersion,
    history: u64,
    items: &[impl Serialize],
) -> io::Result<()> {
    let draft_name = format!("{name}.new");
    let (bytes, file) = (format.encode(&(history, items)), disk.create(&draft_name)?);
    file.append(&bytes)?;
    file.append(&crc32fast::hash(&bytes).to_le_bytes())?;
    file.sync()?;
    disk.rename(&draft_name, name)?;
    disk.sync_names()
}

/// What a file holds: nothing if it is missing, damaged or of another history.
fn read_note<T: DeserializeOwned>(disk: &dyn Disk, name: &str, history: u64) -> io::Result<Vec<T>> {
    let read = disk.open(name).and_then(|file| {
        let mut bytes = vec![0; file.len_bytes()? as usize];
        file.read_at(0, &mut bytes).map(|()| bytes)
    });
    let bytes = read.or_else(|error| if is_damage(&error) { Ok(Vec::new()) } else { Err(error) })?;
    let sound = bytes.split_last_chunk().filter(|&(body, &sum)| crc32fast::hash(body) == u32::from_le_bytes(sum));
    let noted = sound.and_then(|(body, _)| FormatVersion::decode::<(u64, Vec<T>)>(body).ok());
    Ok(noted.filter(|&(owner, _)| owner == history).map(|(_, items)| items).unwrap_or_default())
}
