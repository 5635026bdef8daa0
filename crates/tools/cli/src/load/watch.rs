//! Signs in later rows that the columns, which were chosen by the header and the first row, are the wrong ones.
//!
//! They end a load even with `--skip-bad-rows`, since they cast doubt on the other rows too.

use anyhow::{Result, bail, ensure};

use super::input::{Field, Heading, Table};
use super::layout::Layout;
use super::names::{Role, is_among, is_missing, may_be_number};
use super::preamble::is_numeric;

/// A column that is ignored unasked.
#[derive(Clone)]
pub struct Watched {
    pub column: usize,
    /// Whether its name says that it marks deleted rows.
    pub is_flag: bool,
    may_be_ops: bool,
    pub may_be_weights: bool,
    /// Whether all its values so far are those of a change feed: I, U and D, or Debezium's c, r, u and d.
    has_only_op_letters: bool,
    /// Whether it has had a `+`. A `-` alone stands for a missing value.
    has_plus: bool,
}

impl Watched {
    pub fn of(column: usize, role: Role, lacks_ops: bool, lacks_weights: bool) -> Option<Self> {
        let (is_flag, is_other) = (role == Role::Deleted, role == Role::Other);
        let (may_be_ops, may_be_weights) = (lacks_ops && (is_flag || is_other), lacks_weights && is_other);
        let watched = Self { column, is_flag, may_be_ops, may_be_weights, has_only_op_letters: true, has_plus: false };
        (may_be_ops || may_be_weights).then_some(watched)
    }

    /// Fails if the current row has a delete in this column.
    pub fn check(&mut self, table: &dyn Table) -> Result<()> {
        let Some(field) = table.field(self.column) else { return Ok(()) };
        let at = self.column + 1;
        let name = || format!("{}: {}", table.place(), table.heading().name(at - 1));
        if self.may_be_ops && self.says_delete(field, table.heading()) {
            ensure!(!self.is_flag, "{} marks the row as deleted: leave such rows out, or add --ignore {at}", name());
            let spell = if matches!(field, Field::Text([_])) { "write them as insert and delete and " } else { "" };
            bail!("{} seems to hold ops: {spell}add --op {at}, or --ignore {at}", name());
        }
        Ok(())
    }

    /// Fails if it has a weight there.
    pub fn check_weights(&self, table: &dyn Table) -> Result<()> {
        let at = self.column + 1;
        if let Some(Field::Text(text)) = table.field(self.column) {
            ensure!(
                !str::from_utf8(text).is_ok_and(|text| is_numeric(text) && may_be_number(text)),
                "{}: {} seems to hold weights: add --weight {at}, or make every weight 1 with --ignore {at}",
                table.place(),
                table.heading().name(self.column)
            );
        }
        Ok(())
    }

    fn says_delete(&mut self, field: Field, heading: &Heading) -> bool {
        let text = match field {
            Field::Text(text) => text,
            Field::Missing | Field::Integer(0) => return false,
            Field::Real(real) => return self.is_flag && real > 0.,
            _ => return self.is_flag,
        };
        if self.is_flag {
            return !is_missing(text) && !is_among(text, &["false", "f", "no", "n", "0", "0.0", "nat"]);
        }
        self.has_only_op_letters &= is_among(text, &["i", "u", "d", "c", "r"]);
        self.has_plus |= text == b"+";
        match text {
            b"d" | b"D" => self.has_only_op_letters,
            // The API's changes begin with their sign.
            b"-" => self.has_plus || self.column == 0 && matches!(heading, Heading::Bare(_)),
            _ => is_among(text, &["delete", "deleted", "remove", "removed"]),
        }
    }
}

/// Fails if the current row, which is bad, is the header of a further file whose columns are in another order.
pub fn ensure_same_order(table: &dyn Table, layout: &Layout) -> Result<()> {
    let names = if let Heading::Names(names) = table.heading() { &names[..] } else { &[] };
    let word = |column| match table.field(column)? {
        Field::Text(text) => str::from_utf8(text).ok().filter(|text| !is_numeric(text)),
        _ => None,
    };
    let is_moved = |column: usize| {
        let word = word(column).unwrap_or_default().trim_start_matches('\u{feff}');
        let is_it = |name: &String| name.eq_ignore_ascii_case(word);
        let is_other_end = match Role::of(word) {
            Role::Src => Some(column) == layout.dst,
            Role::Dst => column == layout.src && layout.dst.is_some(),
            _ => false,
        };
        !names.get(column).is_some_and(is_it) && (is_other_end || names.iter().any(is_it))
    };
    ensure!(
        !(layout.columns().all(|column| word(column).is_some()) && layout.columns().any(is_moved)),
        "{}: a second header has the columns in another order: load the rows from there on as a file of their own",
        table.place()
    );
    Ok(())
}
