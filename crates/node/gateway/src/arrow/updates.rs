//! Updates as the columns `src`, and where needed `op` (else all are inserts), `dst`, `weight`, `capacity` and `owner`.

use std::borrow::Cow;

use arrow_ipc::{Endianness, Field, Message, Precision, RecordBatch, Type, root_as_message_with_opts};
use flatbuffers::VerifierOptions;
use roundhouse_model::{Decimal, Fields, Op, Rules, Update, op_named};
use roundhouse_rounds::Namer;

use super::CONTINUATION;
use crate::write::{BAD_NUMBER, BAD_WEIGHT, Fault, STAND_INS, decimal, written_weight};

const NAMES: [&str; 8] = ["op", "src", "dst", "weight", "capacity", "owner", "ttl_ms", "until_ms"];
const DAMAGED: Fault = "this is not a whole, sound Arrow IPC stream";
/// About as many as the densest CSV has, so that a request is no larger in the log for being written in Arrow.
const ROWS_MAX: usize = 100_000;
/// Views may overlap, so without a cap every row could name the same megabyte of digits.
const VIEW_BYTES_MAX: usize = 128;
/// Writers fill 8 KiB or more of each, so a body has far fewer.
const TEXT_BUFFERS_MAX: i64 = 1024;

#[derive(Clone, Copy)]
enum Kind {
    Integer {
        width: usize,
        is_signed: bool,
    },
    Text {
        offset_width: usize,
    },
    /// Polars' strings. Each has 16 bytes: its length, and then its text or where that is.
    TextView,
    Real {
        width: usize,
    },
    Decimal {
        width: usize,
        places: u8,
    },
}

struct Column<'a> {
    kind: Kind,
    /// A bit for each row that has a value, unless all have.
    present: Option<&'a [u8]>,
    offsets: &'a [u8],
    values: &'a [u8],
    /// What the views of long texts point into.
    texts: Vec<&'a [u8]>,
}

/// In the order of [`NAMES`].
type Columns<'a> = [Option<Column<'a>>; NAMES.len()];

pub(crate) fn parse(
    rules: Rules,
    mut stream: &[u8],
    mut namer: Option<Namer>,
    mut sink: impl FnMut(Update),
) -> Result<(), String> {
    // A sound row takes eight bytes at least. Columns that overlap must not make a small body into a large request.
    let sound_rows_max = stream.len() / 8;
    let schema = next_message(&mut stream)?.and_then(|(message, _)| message.header_as_schema());
    let fields = schema.filter(|schema| schema.endianness() == Endianness::Little).and_then(|schema| schema.fields());
    let fields = fields.ok_or(DAMAGED)?.iter().take(NAMES.len() + 1).map(describe).collect::<Result<Vec<_>, _>>()?;
    let mut row_count = 0;
    while let Some((message, body)) = next_message(&mut stream)? {
        let batch = message.header_as_record_batch().ok_or(DAMAGED)?;
        let columns = columns(&fields, batch, body)?;
        for row in 0..usize::try_from(batch.length()).map_err(|_| DAMAGED)? {
            row_count += 1;
            if row_count > ROWS_MAX.min(sound_rows_max) {
                return Err(format!("row {row_count}: a request has at most {ROWS_MAX} rows, of 8 bytes or more"));
            }
            let taken = match &mut namer {
                Some(namer) => names(&columns, row).and_then(|[src, dst]| {
                    let update = update(
                        rules,
                        &columns,
                        row,
                        [src.as_ref().map(|_| STAND_INS[0]), dst.as_ref().map(|_| STAND_INS[1])],
                    )?;
                    namer.push(update, [&src.unwrap_or_default(), &dst.unwrap_or_default()], &mut sink)
                }),
                None => numbers(&columns, row).and_then(|ends| update(rules, &columns, row, ends)).map(&mut sink),
            };
            taken.map_err(|fault| format!("row {row_count}: {fault}"))?;
        }
    }
    if stream.is_empty() { Ok(()) } else { Err(DAMAGED.into()) }
}

/// Takes the next message and its body off `stream`, unless the stream has ended.
fn next_message<'a>(stream: &mut &'a [u8]) -> Result<Option<(Message<'a>, &'a [u8])>, Fault> {
    if stream.is_empty() {
        return Ok(None);
    }
    let mut take = |count: i64| stream.split_off(..usize::try_from(count).map_err(|_| DAMAGED)?).ok_or(DAMAGED);
    let length = take(8)?.strip_prefix(&CONTINUATION).and_then(|length| word(length, 4, 0)).ok_or(DAMAGED)?;
    if length == 0 {
        return Ok(None);
    }
    // Tables may refer to the same bytes again and again, and by default the verifier would go through 2 GiB of that.
    let limits = VerifierOptions { max_tables: 256, max_apparent_size: 16 * length as usize, ..Default::default() };
    let message = root_as_message_with_opts(&limits, take(length as i64)?).map_err(|_| DAMAGED)?;
    Ok(Some((message, take(message.bodyLength())?)))
}

/// A field's place in [`NAMES`], and its kind.
fn describe(field: Field) -> Result<(usize, Kind), Fault> {
    let place = NAMES.iter().position(|&name| field.name() == Some(name));
    let place = place.ok_or("the columns are op, src, dst, weight, capacity, owner, ttl_ms and until_ms")?;
    let kind = match (NAMES[place], field.type_type(), field.type_as_int()) {
        _ if field.dictionary().is_some() => None,
        (_, Type::Utf8, _) => Some(Kind::Text { offset_width: 4 }),
        (_, Type::LargeUtf8, _) => Some(Kind::Text { offset_width: 8 }),
        (_, Type::Utf8View, _) => Some(Kind::TextView),
        ("op", ..) => None,
        ("weight", Type::FloatingPoint, _) => match field.type_as_floating_point().map(|real| real.precision()) {
            Some(Precision::SINGLE) => Some(Kind::Real { width: 4 }),
            Some(Precision::DOUBLE) => Some(Kind::Real { width: 8 }),
            _ => None,
        },
        (.., None) => field.type_as_decimal().and_then(|decimal| {
            let (width, places) = (decimal.bitWidth() as usize / 8, decimal.scale().try_into().ok()?);
            matches!(decimal.bitWidth(), 32 | 64 | 128 | 256).then_some(Kind::Decimal { width, places })
        }),
        (.., Some(int)) => matches!(int.bitWidth(), 32 | 64)
            .then(|| Kind::Integer { width: int.bitWidth() as usize / 8, is_signed: int.is_signed() }),
    };
    Ok((place, kind.ok_or("a column has strings or, unless it is op, decimals or integers of 32 or 64 bits")?))
}

fn columns<'a>(fields: &[(usize, Kind)], batch: RecordBatch, body: &'a [u8]) -> Result<Columns<'a>, Fault> {
    if batch.compression().is_some() {
        return Err("the stream must not be compressed");
    }
    let (mut nodes, mut buffers) = (batch.nodes().ok_or(DAMAGED)?.iter(), batch.buffers().ok_or(DAMAGED)?.iter());
    let mut next_buffer = || {
        let buffer = buffers.next()?;
        body.get(usize::try_from(buffer.offset()).ok()?..)?.get(..usize::try_from(buffer.length()).ok()?)
    };
    let mut text_counts = batch.variadicBufferCounts().into_iter().flatten();
    let mut columns = [const { None }; NAMES.len()];
    for &(place, kind) in fields {
        let node = nodes.next().filter(|node| node.length() == batch.length()).ok_or(DAMAGED)?;
        let present = Some(next_buffer().ok_or(DAMAGED)?).filter(|_| node.null_count() != 0);
        let offsets = if matches!(kind, Kind::Text { .. }) { next_buffer().ok_or(DAMAGED)? } else { &[] };
        let values = next_buffer().ok_or(DAMAGED)?;
        let text_count = if matches!(kind, Kind::TextView) { text_counts.next().ok_or(DAMAGED)? } else { 0 };
        if text_count > TEXT_BUFFERS_MAX {
            return Err("a column of string views has too many buffers");
        }
        let texts = (0..text_count).map(|_| next_buffer()).collect::<Option<_>>().ok_or(DAMAGED)?;
        let column = Column { kind, present, offsets, values, texts };
        if columns[place].replace(column).is_some() {
            return Err("two columns have the same name");
        }
    }
    Ok(columns)
}

/// A row's `src` and `dst`.
fn numbers([_, src, dst, ..]: &Columns, row: usize) -> Result<[Option<u64>; 2], Fault> {
    let number = |column: &Option<Column>| column.as_ref().map_or(Ok(None), |column| column.number(row));
    Ok([number(src)?, number(dst)?])
}

/// The same in a graph with text ids. A table that was read from a file has numbers where all its names are digits.
fn names<'a>([_, src, dst, ..]: &'a Columns, row: usize) -> Result<[Option<Cow<'a, [u8]>>; 2], Fault> {
    let name = |column: &'a Option<Column>| match column {
        Some(column @ Column { kind: Kind::Text { .. } | Kind::TextView, .. }) => {
            column.bytes(row).map(|text| text.map(Cow::from))
        }
        Some(column) => Ok(column.number(row)?.map(|number| number.to_string().into_bytes().into())),
        None => Ok(None),
    };
    Ok([name(src)?, name(dst)?])
}

fn update(rules: Rules, columns: &Columns, row: usize, [src, dst]: [Option<u64>; 2]) -> Result<Update, Fault> {
    let [op, _, _, weight, capacity, owner, ttl_ms, until_ms] = columns;
    let op = op.as_ref().map_or(Ok(Op::Insert), |op| op_named(op.bytes(row)?.ok_or("op is missing")?))?;
    let number = |column: &Option<Column>| column.as_ref().map_or(Ok(None), |column| column.number(row));
    let weight = rules.weight(op, weight.as_ref().map_or(Ok(None), |column| column.weight(rules, row))?)?;
    let (ttl_ms, until_ms) = (number(ttl_ms)?, number(until_ms)?);
    let fields = Fields { dst, weight, capacity: number(capacity)?, owner: number(owner)?, ttl_ms, until_ms };
    rules.shape.update_of(op, src.ok_or("src is missing")?, fields)
}

impl Column<'_> {
    /// The bytes of one row's value, unless it is null.
    fn bytes(&self, row: usize) -> Result<Option<&[u8]>, Fault> {
        let range = match self.kind {
            Kind::Integer { width, .. } | Kind::Real { width } | Kind::Decimal { width, .. } => {
                row * width..(row + 1) * width
            }
            Kind::TextView => row * 16..(row + 1) * 16,
            Kind::Text { offset_width } => {
                let offset = |row| word(self.offsets, offset_width, row).map(|offset| offset as usize).ok_or(DAMAGED);
                offset(row)?..offset(row + 1)?
            }
        };
        // Also for a null. If its offsets could go back, every other row could name the same megabyte of digits.
        if range.start > range.end {
            return Err(DAMAGED);
        }
        if let Some(bits) = self.present
            && (bits.get(row / 8).ok_or(DAMAGED)? >> (row % 8)) & 1 == 0
        {
            return Ok(None);
        }
        let bytes = self.values.get(range).ok_or(DAMAGED)?;
        if matches!(self.kind, Kind::TextView) { self.viewed(bytes).map(Some) } else { Ok(Some(bytes)) }
    }

    fn viewed<'a>(&'a self, view: &'a [u8]) -> Result<&'a [u8], Fault> {
        let [length, _, buffer, start] = std::array::from_fn(|at| word(view, 4, at).unwrap_or_default() as usize);
        match length {
            ..=12 => Ok(&view[4..4 + length]),
            13..=VIEW_BYTES_MAX => {
                self.texts.get(buffer).and_then(|text| text.get(start..start + length)).ok_or(DAMAGED)
            }
            _ => Err("a string is too long"),
        }
    }

    fn weight(&self, rules: Rules, row: usize) -> Result<Option<Decimal>, Fault> {
        let Some(bytes) = self.bytes(row)? else { return Ok(None) };
        let weight = match self.kind {
            Kind::Integer { .. } => self.number(row)?.map(Into::into),
            Kind::Text { .. } | Kind::TextView => Some(written_weight(rules, bytes)?),
            Kind::Real { width: 4 } => {
                word(bytes, 4, 0).and_then(|bits| Decimal::from_real(f32::from_bits(bits as u32)))
            }
            Kind::Real { .. } => word(bytes, 8, 0).and_then(|bits| Decimal::from_real(f64::from_bits(bits))),
            Kind::Decimal { places, .. } => Decimal::from_be_bytes(bytes.iter().rev().copied(), places),
        };
        weight.map(Some).ok_or(BAD_WEIGHT)
    }

    fn number(&self, row: usize) -> Result<Option<u64>, Fault> {
        match (self.kind, self.bytes(row)?) {
            (Kind::Integer { is_signed: true, .. }, Some([.., 0x80..=0xff])) => Err("a number is negative"),
            (Kind::Text { .. } | Kind::TextView, Some(digits)) => decimal(digits).map(Some).ok_or(BAD_NUMBER),
            (Kind::Decimal { places, .. }, Some(bytes)) => {
                let number = Decimal::from_be_bytes(bytes.iter().rev().copied(), places);
                number.and_then(Decimal::whole).map(Some).ok_or(BAD_NUMBER)
            }
            (_, bytes) => Ok(bytes.and_then(|bytes| word(bytes, bytes.len(), 0))),
        }
    }
}

/// The unsigned number at `index` in an array of numbers of `width` bytes each.
fn word(array: &[u8], width: usize, index: usize) -> Option<u64> {
    let bytes = array.get(index * width..(index + 1) * width)?;
    Some(bytes.iter().rev().fold(0, |number, &byte| (number << 8) | u64::from(byte)))
}
