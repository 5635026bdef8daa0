//! Reading Parquet, a slice of the chosen columns at a time. It does without Arrow, to keep the binary small.

use std::collections::BTreeMap;
use std::fs::File;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use parquet::basic::{ConvertedType, LogicalType, Type as Physical};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::{ByteArray, DataType};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::schema::types::ColumnDescriptor;
use roundhouse_model::Decimal;

use super::input::{Field, Heading, Place, Table};
use super::layout::Layout;

const SLICE_ROWS: usize = 8192;

pub struct ParquetTable {
    file: SerializedFileReader<File>,
    heading: Heading,
    /// The chosen columns, by position.
    columns: BTreeMap<usize, Column>,
    next_group: usize,
    group_rows_unread: usize,
    slice_rows: usize,
    /// The current row's place in the slice, from 1.
    slice_row: usize,
    /// Its place in the file, from 1.
    row: u64,
    progress: ProgressBar,
}

#[derive(Default)]
struct Column {
    /// Parquet keeps unsigned integers in the bits of signed ones.
    is_unsigned: bool,
    /// A decimal is kept as an integer, with this many places.
    places: Option<u8>,
    is_uuid: bool,
    reader: Option<ColumnReader>,
    slice: Vec<Value>,
}

enum Value {
    Text(ByteArray),
    Other(Field<'static>),
}

impl ParquetTable {
    pub fn open(file: File, progress: ProgressBar) -> Result<Self> {
        let file = SerializedFileReader::new(file)?;
        let metadata = file.metadata().file_metadata();
        let names = metadata.schema_descr().columns().iter().map(|column| column.path().string()).collect();
        progress.set_length(metadata.num_rows().try_into()?);
        let (heading, columns) = (Heading::Names(names), BTreeMap::new());
        let (next_group, group_rows_unread, slice_rows, slice_row, row) = Default::default();
        Ok(Self { file, heading, columns, next_group, group_rows_unread, slice_rows, slice_row, row, progress })
    }

    /// Reads the next slice, if any rows are left.
    fn read_slice(&mut self) -> Result<bool> {
        while self.group_rows_unread == 0 {
            if self.next_group == self.file.num_row_groups() {
                return Ok(false);
            }
            let group = self.file.get_row_group(self.next_group)?;
            for (&position, column) in &mut self.columns {
                column.reader = Some(group.get_column_reader(position)?);
            }
            self.group_rows_unread = group.metadata().num_rows().try_into()?;
            self.next_group += 1;
        }
        (self.slice_row, self.slice_rows) = (0, self.group_rows_unread.min(SLICE_ROWS));
        self.group_rows_unread -= self.slice_rows;
        self.columns.values_mut().try_for_each(|column| column.read(self.slice_rows))?;
        self.progress.set_position(self.row);
        Ok(true)
    }
}

impl Column {
    /// Refuses the kinds of column whose stored numbers are not the ones that they mean, such as dates.
    fn of(descriptor: &ColumnDescriptor) -> Option<Self> {
        use ConvertedType::{DECIMAL, INT_8, INT_16, INT_32, INT_64, NONE, UINT_8, UINT_16, UINT_32, UINT_64, UTF8};
        let mut places = None;
        let is_unsigned = match (descriptor.logical_type_ref(), descriptor.converted_type()) {
            (Some(LogicalType::Integer(integer)), _) => !integer.is_signed,
            (Some(LogicalType::Decimal { .. }), _) | (None, DECIMAL) => {
                places = Some(descriptor.type_scale().try_into().ok().filter(|&places| places <= 38)?);
                false
            }
            (None, UINT_8 | UINT_16 | UINT_32 | UINT_64) => true,
            (None, NONE | INT_8 | INT_16 | INT_32 | INT_64 | UTF8) => false,
            (Some(LogicalType::String | LogicalType::Enum | LogicalType::Unknown), _) => false,
            (Some(LogicalType::Uuid), _) => {
                return is_flat(descriptor).then(|| Self { is_uuid: true, ..Self::default() });
            }
            _ => return None,
        };
        let is_known = places.is_some()
            || [Physical::INT32, Physical::INT64, Physical::FLOAT, Physical::DOUBLE, Physical::BYTE_ARRAY]
                .contains(&descriptor.physical_type());
        (is_known && is_flat(descriptor)).then_some(Self { is_unsigned, places, ..Self::default() })
    }

    fn read(&mut self, rows: usize) -> Result<()> {
        let decimal = |number: Decimal| match number.whole() {
            Some(whole) => Value::Other(Field::Integer(whole.into())),
            None => Value::Other(Field::Decimal(number)),
        };
        let integer = |signed: i64, unsigned: u64| match self.places {
            Some(places) => decimal(Decimal::of(signed, places)),
            None => Value::Other(Field::Integer(if self.is_unsigned { unsigned.into() } else { signed.into() })),
        };
        let bytes = |bytes: ByteArray| match self.places {
            Some(places) => Decimal::from_be_bytes(bytes.data().iter().copied(), places)
                .map_or(Value::Other(Field::Real(f64::INFINITY)), decimal),
            None if self.is_uuid => Value::Text(uuid_text(bytes.data()).into_bytes().into()),
            None => Value::Text(bytes),
        };
        self.slice = match &mut self.reader {
            Some(ColumnReader::Int32ColumnReader(reader)) => {
                read_values(reader, rows, |bits| integer(bits.into(), bits.cast_unsigned().into()))
            }
            Some(ColumnReader::Int64ColumnReader(reader)) => {
                read_values(reader, rows, |bits| integer(bits, bits.cast_unsigned()))
            }
            Some(ColumnReader::DoubleColumnReader(reader)) => {
                read_values(reader, rows, |real| Value::Other(Field::Real(real)))
            }
            // Widened as it is, 0.1 would get eight more digits.
            Some(ColumnReader::FloatColumnReader(reader)) => read_values(reader, rows, |real| {
                Decimal::from_real(real).map_or(Value::Other(Field::Real(real.into())), decimal)
            }),
            Some(ColumnReader::ByteArrayColumnReader(reader)) => read_values(reader, rows, bytes),
            Some(ColumnReader::FixedLenByteArrayColumnReader(reader)) => {
                read_values(reader, rows, |fixed| bytes(fixed.into()))
            }
            Some(ColumnReader::BoolColumnReader(reader)) => {
                read_values(reader, rows, |is_true| Value::Other(Field::Text(if is_true { b"true" } else { b"false" })))
            }
            Some(ColumnReader::Int96ColumnReader(reader)) => {
                read_values(reader, rows, |time| Value::Other(Field::Integer(time.to_seconds().into())))
            }
            None => unreachable!("a row group is open"),
        }?;
        Ok(())
    }
}

fn uuid_text(bytes: &[u8]) -> String {
    let dash = |at| if matches!(at, 4 | 6 | 8 | 10) { "-" } else { "" };
    Vec::from_iter(bytes.iter().enumerate().map(|(at, byte)| format!("{}{byte:02x}", dash(at)))).concat()
}

fn is_flat(descriptor: &ColumnDescriptor) -> bool {
    descriptor.max_rep_level() == 0 && descriptor.max_def_level() <= 1
}

fn read_values<T: DataType>(
    reader: &mut ColumnReaderImpl<T>,
    rows: usize,
    wrap: impl Fn(T::T) -> Value,
) -> Result<Vec<Value>> {
    let (mut levels, mut values) = (Vec::new(), Vec::new());
    let (found, ..) = reader.read_records(rows, Some(&mut levels), None, &mut values)?;
    ensure!(found == rows, "a column ends early");
    // A null has the level 0 and no value. A column that cannot hold one has no levels.
    let mut values = values.into_iter().map(wrap);
    let value = |row| (levels.get(row) != Some(&0)).then(|| values.next()).flatten();
    Ok((0..rows).map(value).map(|value| value.unwrap_or(Value::Other(Field::Missing))).collect())
}

impl Table for ParquetTable {
    fn heading(&self) -> &Heading {
        &self.heading
    }

    fn sample(&self, position: usize) -> Option<String> {
        let descriptor = self.file.metadata().file_metadata().schema_descr().column(position);
        let mut column = Column::of(&descriptor)?;
        let group = self.file.metadata().row_groups().iter().position(|group| group.num_rows() > 0)?;
        column.reader = Some(self.file.get_row_group(group).ok()?.get_column_reader(position).ok()?);
        Some(match column.read(1).ok().and(column.slice.first()) {
            Some(Value::Text(text)) => String::from_utf8_lossy(text.data()).into(),
            None | Some(Value::Other(Field::Missing)) => String::new(),
            Some(Value::Other(number)) => number.to_string(),
        })
    }

    fn is_index(&self, position: usize) -> bool {
        let metadata = self.file.metadata().file_metadata();
        let name = metadata.schema_descr().column(position).path().string().into();
        let of_pandas = metadata.key_value_metadata().into_iter().flatten().filter(|it| it.key == "pandas");
        of_pandas
            .filter_map(|it| serde_json::from_str::<serde_json::Value>(it.value.as_ref()?).ok())
            .any(|it| it["index_columns"].as_array().is_some_and(|names| names.contains(&name)))
    }

    fn select(&mut self, layout: &Layout) -> Result<()> {
        for position in layout.columns().filter(|&position| layout.one_way != Some(position)) {
            let descriptor = self.file.metadata().file_metadata().schema_descr().column(position);
            let refusal = || format!("the column {} does not hold plain integers, doubles or text", descriptor.path());
            // A narrow float may be what is left of an id.
            ensure!(
                descriptor.physical_type() != Physical::FLOAT
                    || [layout.weight, layout.reverse_weight].contains(&Some(position)),
                refusal()
            );
            self.columns.insert(position, Column::of(&descriptor).with_context(refusal)?);
        }
        for &position in layout.unknown.iter().chain(&layout.one_way) {
            let descriptor = self.file.metadata().file_metadata().schema_descr().column(position);
            // Of a time, it only matters whether a row has one.
            if is_flat(&descriptor) {
                self.columns.insert(position, Column::of(&descriptor).unwrap_or_default());
            } else {
                ensure!(layout.one_way != Some(position), "the column {} has nested values", descriptor.path());
            }
        }
        Ok(())
    }

    fn advance(&mut self) -> Result<bool> {
        self.row += 1;
        let has_row = self.slice_row < self.slice_rows || self.read_slice().with_context(|| self.place())?;
        self.slice_row += 1;
        Ok(has_row)
    }

    fn check_width(&self) -> Result<()> {
        Ok(())
    }

    fn field(&self, column: usize) -> Option<Field<'_>> {
        Some(match &self.columns.get(&column)?.slice[self.slice_row - 1] {
            Value::Text(text) => Field::Text(text.data()),
            Value::Other(field) => *field,
        })
    }

    fn place(&self) -> Place {
        Place("row", self.row)
    }
}
