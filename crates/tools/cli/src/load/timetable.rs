//! A transit feed's `stop_times.txt` (GTFS) as a table of edges: the stops that follow each other on some trip, with the fastest time between them.

use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;

use anyhow::{Context, Result, ensure};

use super::input::{Field, Heading, Place, Table};
use super::layout::Layout;
use super::numbers::whole;

pub const FILE_NAME: &str = "stop_times.txt";
const COLUMNS: [&str; 5] = ["trip_id", "stop_id", "stop_sequence", "arrival_time", "departure_time"];

type Name = Rc<[u8]>;

pub struct Timetable {
    heading: Heading,
    links: Vec<([Name; 2], u64)>,
    /// The current one's place, from 1.
    number: usize,
}

/// One row of the file.
struct Call {
    sequence: u64,
    stop: Name,
    /// Of the arrival and the departure. A feed may give them for only some stops of a trip.
    seconds: Option<[u64; 2]>,
}

impl Timetable {
    /// Where a file has its [`COLUMNS`], if it is a timetable.
    pub fn columns_in(heading: &Heading) -> Option<[usize; 5]> {
        let Heading::Names(names) = heading else { return None };
        Vec::from_iter(COLUMNS.iter().filter_map(|column| names.iter().position(|name| name == column))).try_into().ok()
    }

    /// Reads all of `file`, whose rows may have any order.
    pub fn read(file: &mut dyn Table, columns: [usize; 5], is_undirected: bool) -> Result<Self> {
        let (mut trips, mut links) = (HashMap::<Name, Vec<Call>>::new(), BTreeMap::new());
        while file.advance()? {
            let (trip, call) = call_in(file, columns).with_context(|| file.place())?;
            trips.entry(trip).or_default().push(call);
        }
        for (trip, mut calls) in trips {
            calls.sort_unstable_by_key(|call| call.sequence);
            let times = times_between(&calls).with_context(|| format!("the trip {}", Field::Text(&trip)))?;
            for (pair, seconds) in calls.windows(2).zip(times) {
                let mut ends = [pair[0].stop.clone(), pair[1].stop.clone()];
                if is_undirected {
                    ends.sort();
                }
                links.entry(ends).and_modify(|least| *least = seconds.min(*least)).or_insert(seconds);
            }
        }
        let heading = Heading::Names(["from_stop_id", "to_stop_id", "seconds (fastest trip)"].map(String::from).into());
        Ok(Self { heading, links: links.into_iter().collect(), number: 0 })
    }
}

impl Table for Timetable {
    fn heading(&self) -> &Heading {
        &self.heading
    }

    fn sample(&self, _: usize) -> Option<String> {
        None
    }

    fn select(&mut self, _: &Layout) -> Result<()> {
        Ok(())
    }

    fn advance(&mut self) -> Result<bool> {
        self.number += 1;
        Ok(self.number <= self.links.len())
    }

    fn check_width(&self) -> Result<()> {
        Ok(())
    }

    fn field(&self, column: usize) -> Option<Field<'_>> {
        let (ends, seconds) = &self.links[self.number - 1];
        Some(ends.get(column).map_or(Field::Integer((*seconds).into()), |stop| Field::Text(stop)))
    }

    fn place(&self) -> Place {
        Place("edge", self.number as u64)
    }
}

/// The current row's trip, and the rest of it.
fn call_in(file: &dyn Table, columns: [usize; 5]) -> Result<(Name, Call)> {
    file.check_width()?;
    let [trip, stop, sequence, arrival, departure] = columns.map(|at| file.field(at).unwrap_or(Field::Missing));
    let name = |role, field| match field {
        Field::Text(text) => Ok(Name::from(text)),
        other => super::ids::name(role, other).map(|name| name.as_bytes().into()),
    };
    let (arrival, departure) = (seconds_in(arrival)?, seconds_in(departure)?);
    let seconds = arrival.or(departure).zip(departure.or(arrival)).map(Into::into);
    Ok((
        name("trip_id", trip)?,
        Call { sequence: whole("stop_sequence", sequence, true)?, stop: name("stop_id", stop)?, seconds },
    ))
}

/// A time such as 25:10:00, which is after midnight.
fn seconds_in(field: Field) -> Result<Option<u64>> {
    let parts = match field {
        Field::Missing => return Ok(None),
        Field::Text(text) => String::from_utf8_lossy(text).split(':').map(|part| part.parse::<u16>().ok()).collect(),
        _ => None,
    };
    let parts: Vec<u16> =
        parts.filter(|it: &Vec<_>| it.len() == 3).with_context(|| format!("{field} is no time like 08:30:00"))?;
    Ok(Some(parts.into_iter().fold(0, |seconds, part| 60 * seconds + u64::from(part))))
}

/// From each stop of a trip to the next. Stops without times share that around them evenly, and no link takes under a second.
fn times_between(calls: &[Call]) -> Result<Vec<u64>> {
    let timed = Vec::from_iter(calls.iter().enumerate().filter_map(|(at, call)| Some((at, call.seconds?))));
    let mut times = Vec::new();
    for (&(from, [_, departure]), &(to, [arrival, _])) in timed.iter().zip(timed.iter().skip(1)) {
        let seconds = arrival.checked_sub(departure).context("it reaches a stop before it has left the last")?;
        times.resize(times.len() + to - from, (seconds / (to - from) as u64).max(1));
    }
    ensure!(times.len() + 1 == calls.len(), "its first and its last stop need times");
    Ok(times)
}
