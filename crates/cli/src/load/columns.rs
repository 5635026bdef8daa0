//! Which columns make an update.
//!
//! Columns are chosen for the user only where one reading is possible. A table's index, loaded as `src`, would be a
//! valid graph, and an acknowledged insert cannot be taken back.

use std::fmt;

use anyhow::{Context, Result, anyhow, bail, ensure};
use roundhouse_client::{Definition, Graph, Op, Update};
use roundhouse_model::{Fields, Shape, op_named};

use super::input::{Field, Heading, Table};

/// From here on, a double may be a different integer from the one that it was made of.
const REAL_EXACT_BELOW: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;
/// How much of a bad field an error shows.
const QUOTE_BYTES_MAX: usize = 40;

/// The user's choice. A column is given by its name, or by its position from 1.
#[derive(Clone, clap::Args)]
pub struct Choice {
    /// The column of left vertices, or of a route's one end: a name, or a position from 1.
    #[arg(long, value_name = "COLUMN", requires = "beside_src")]
    src: Option<String>,
    /// The column of right vertices, or of a route's other end.
    #[arg(long, value_name = "COLUMN", requires = "src", group = "beside_src")]
    dst: Option<String>,
    /// The column of capacities, in a file whose rows are right vertices (--src) and not edges.
    #[arg(long, value_name = "COLUMN", requires = "src", group = "beside_src")]
    #[arg(conflicts_with_all = ["op", "weight", "delete"])]
    capacity: Option<String>,
    /// The column of owners, in a file whose rows are claims. `matching --claims` then says which were granted.
    #[arg(long, value_name = "COLUMN", requires = "dst", conflicts_with_all = ["op", "weight", "delete"])]
    owner: Option<String>,
    /// The column of weights. [default: one named weight, if any]
    #[arg(long, value_name = "COLUMN")]
    weight: Option<String>,
    /// The column that says insert, delete, delete_left and so on. [default: one named op, if any]
    #[arg(long, value_name = "COLUMN")]
    op: Option<String>,
    /// Deletes the file's edges, instead of inserting them.
    #[arg(long, conflicts_with_all = ["op", "weight"])]
    delete: bool,
}

/// The positions of the chosen columns, from 0.
pub struct Layout {
    shape: Shape,
    /// What a row does if there is no column to say so.
    usual_op: Op,
    op: Option<usize>,
    src: usize,
    dst: Option<usize>,
    weight: Option<usize>,
    capacity: Option<usize>,
    owner: Option<usize>,
}

impl Choice {
    /// Whether the user has named a column of weights.
    pub fn has_weight(&self) -> bool {
        self.weight.is_some()
    }

    pub fn layout(&self, heading: &Heading, definition: &Definition) -> Result<Layout> {
        let layout = self.first_layout(heading, definition)?;
        layout.columns().try_for_each(|column| self.ensure_unmistakable(heading, column))?;
        Ok(layout)
    }

    /// Fails if `column` was found by a name that another has too, as after a join.
    fn ensure_unmistakable(&self, heading: &Heading, column: usize) -> Result<()> {
        let Heading::Names(names) = heading else { return Ok(()) };
        let name = &names[column];
        let flags = [&self.src, &self.dst, &self.capacity, &self.owner, &self.weight, &self.op];
        let is_by_name = match flags.into_iter().flatten().find(|flag| find(heading, flag).ok() == Some(column)) {
            Some(flag) => flag == name,
            None => ["src", "dst", "op", "weight", "capacity", "owner"].contains(&name.as_str()),
        };
        ensure!(
            !is_by_name || names.iter().filter(|&other| other == name).count() == 1,
            "several columns are named `{name}`: choose one by its position from 1, or rename the others"
        );
        Ok(())
    }

    /// The layout in which each name stands for the first column that has it.
    fn first_layout(&self, heading: &Heading, definition: &Definition) -> Result<Layout> {
        let is_weighted = definition.weighted;
        let chosen = |column: &Option<String>| column.as_deref().map(|column| find(heading, column)).transpose();
        let named = |name| find(heading, name).ok();
        let shape = Shape::of(definition.is_matching(), is_weighted);
        // Two columns would otherwise be taken for an edge's ends.
        let sole_capacity = named("capacity").filter(|_| heading.width() == 2 && self.src.is_none() && !self.delete);
        if let Some(column) = chosen(&self.capacity)?.or(sole_capacity) {
            let src = chosen(&self.src)?.unwrap_or(usize::from(column == 0));
            ensure!(src != column, "--src and --capacity are the same column");
            let [op, dst, weight, owner] = [None; 4];
            return Ok(Layout { shape, usual_op: Op::Capacity, op, src, dst, weight, capacity: Some(column), owner });
        }
        let ends = chosen(&self.src)?.zip(chosen(&self.dst)?);
        let ((src, dst), op, weight) = match (heading, ends.or(named("src").zip(named("dst")))) {
            (Heading::Updates, ends) => {
                let ends = ends.unwrap_or((1, 2));
                (ends, Some(0), Some(3).filter(|&last| last != ends.0 && last != ends.1))
            }
            (_, Some(ends)) => (
                ends,
                named("op"),
                named("weight").filter(|&weight| is_weighted && weight != ends.0 && weight != ends.1),
            ),
            (Heading::Bare(3), None) if is_weighted => ((0, 1), None, Some(2)),
            _ if heading.width() == 2 && !belies_its_order(heading) => ((0, 1), None, None),
            _ => bail!("choose columns with --src and --dst: {}", offer(heading)),
        };
        ensure!(!self.delete || op.is_none(), "its rows name their own ops, so --delete does not apply");
        ensure!(src != dst, "--src and --dst are the same column");
        if let owner @ Some(_) = chosen(&self.owner)? {
            ensure!(op.is_none(), "its rows name their own ops, so --owner cannot make claims of them");
            ensure!(definition.is_matching(), "only a matching has claims");
            let [op, weight, capacity] = [None; 3];
            return Ok(Layout { shape, usual_op: Op::Claim, op, src, dst: Some(dst), weight, capacity, owner });
        }
        let op = chosen(&self.op)?.or(op);
        let is_taken = [op, chosen(&self.weight)?].iter().flatten().any(|column| [src, dst].contains(column));
        ensure!(self.src.is_some() || !is_taken, "choose columns with --src and --dst: {}", offer(heading));
        Ok(Layout {
            shape,
            usual_op: if self.delete { Op::Delete } else { Op::Insert },
            op,
            src,
            dst: Some(dst),
            weight: chosen(&self.weight)?.or(weight.filter(|_| !self.delete)),
            capacity: op.and(named("capacity")),
            owner: op.and(named("owner")),
        })
    }
}

/// Whether the names of two columns say that they are not `src` and `dst`, in that order.
fn belies_its_order(heading: &Heading) -> bool {
    let Heading::Names(names) = heading else { return false };
    // Many databases write them in capitals.
    let names = Vec::from_iter(names.iter().map(|name| name.to_lowercase()));
    // The last is what pandas calls an index without a name.
    let is_no_end = |name: &String| ["op", "weight", "capacity", "owner", "__index_level_0__"].contains(&name.as_str());
    names.iter().any(is_no_end) || matches!(&*names[0], "dst" | "right") || matches!(&*names[1], "src" | "left")
}

fn find(heading: &Heading, column: &str) -> Result<usize> {
    let names = if let Heading::Names(names) = heading { &names[..] } else { &[] };
    let by_position = || column.parse::<usize>().ok()?.checked_sub(1).filter(|&index| index < heading.width());
    let found = names.iter().position(|name| name == column).or_else(by_position);
    found.with_context(|| format!("there is no column `{column}`: {}", offer(heading)))
}

fn offer(heading: &Heading) -> String {
    match heading {
        Heading::Names(names) => format!("it has `{}`", names.join("`, `")),
        _ => format!("it has no header, and the columns 1 to {}", heading.width()),
    }
}

impl Layout {
    pub fn columns(&self) -> impl Iterator<Item = usize> {
        [self.op, Some(self.src), self.dst, self.weight, self.capacity, self.owner].into_iter().flatten()
    }

    /// Says which columns are taken for what, and which are not, so that a wrong guess or a forgotten flag is noticed.
    pub fn describe(&self, heading: &Heading, graph: Graph) -> String {
        let (kind, [src, dst]) = match self.shape {
            Shape::Bipartite => ("a matching without weights", ["left", "right"]),
            Shape::WeightedBipartite => ("a matching with weights", ["left", "right"]),
            Shape::Undirected => ("an undirected graph with weights", ["one end", "the other"]),
        };
        let name = |column: usize| match heading {
            Heading::Names(names) => format!("`{}`", names[column]),
            _ => format!("column {}", column + 1),
        };
        if matches!(heading, Heading::Updates) {
            return format!("Reading lines of updates for {graph}, {kind}.");
        }
        let src = if self.usual_op == Op::Capacity { "right" } else { src };
        let roles = [
            (self.op, "the op"),
            (Some(self.src), src),
            (self.dst, dst),
            (self.weight, "the weight"),
            (self.capacity, "the capacity"),
            (self.owner, "the owner"),
        ];
        let taken: Vec<_> =
            roles.iter().filter_map(|&(column, role)| Some(format!("{} as {role}", name(column?)))).collect();
        let mut words = format!("Reading for {graph}, {kind}: {}.", taken.join(", "));
        let ignored: Vec<_> =
            (0..heading.width()).filter(|&at| self.columns().all(|column| column != at)).map(name).collect();
        if !ignored.is_empty() {
            words += &format!(" Ignoring {}.", ignored.join(", "));
            if self.weight.is_none() && self.usual_op == Op::Insert {
                words += match self.shape {
                    Shape::Bipartite => " For weights, choose another --graph.",
                    _ => " Every weight is 1, unless --weight names a column.",
                };
            }
        }
        words
    }

    /// Whether a row may end early, as the deletion of a vertex does.
    pub fn has_short_rows(&self) -> bool {
        self.op.is_some()
    }

    /// The update in the table's current row, if the cluster would take it.
    pub fn update(&self, table: &dyn Table) -> Result<Update> {
        table.check_width()?;
        let op = match self.op.map(|column| table.field(column)) {
            None => self.usual_op,
            Some(Field::Text(name)) => op_named(name).map_err(|fault| anyhow!(fault))?,
            Some(other) => bail!("the op is {other}"),
        };
        let number = |role, column: Option<usize>| match column.map(|column| table.field(column)) {
            None | Some(Field::Missing) => Ok(None),
            Some(field) => whole(field).map(Some).with_context(|| {
                let (least, most) = match field {
                    _ if role == "weight" => (1, u32::MAX.into()),
                    _ if role == "capacity" => (0, Update::CAPACITY_MAX.into()),
                    Field::Real(_) | Field::Text([.., b'.', b'0']) => (0, REAL_EXACT_BELOW as u64 - 1),
                    _ => (0, u64::MAX),
                };
                format!("{role} is {field}, which is not a whole number from {least} to {most}")
            }),
        };
        let src = number("src", Some(self.src))?.context("src is missing")?;
        let (dst, weight) = (number("dst", self.dst)?, number("weight", self.weight)?);
        let update = match (op, self.capacity, self.owner) {
            (Op::Capacity, Some(column), _) => self.shape.update_of(
                op,
                src,
                Fields { dst, weight, capacity: number("capacity", Some(column))?, owner: None },
            ),
            (Op::Claim, _, owner) => Ok(Update::claim(
                src,
                dst.context("dst is missing")?,
                number("owner", owner)?.context("owner is missing")?,
            )),
            (Op::Release, _, Some(column)) => self.shape.update_of(
                op,
                src,
                Fields { dst, weight, capacity: None, owner: number("owner", Some(column))? },
            ),
            // Without a column of its own, such a number stands where it does in the API's lines.
            _ => self.shape.update(op, src, dst, weight),
        };
        update.map_err(|fault| anyhow!(fault))
    }
}

fn whole(field: Field) -> Option<u64> {
    let decimal = |text: &[u8]| str::from_utf8(text).ok()?.parse::<u64>().ok();
    match field {
        Field::Missing => None,
        // pandas writes a column of integers like this as soon as one is missing.
        Field::Text([digits @ .., b'.', b'0']) => decimal(digits).filter(|&id| (id as f64) < REAL_EXACT_BELOW),
        Field::Text(text) => decimal(text),
        Field::Integer(integer) => integer.try_into().ok(),
        Field::Real(real) => (real.fract() == 0. && (0. ..REAL_EXACT_BELOW).contains(&real)).then_some(real as u64),
    }
}

impl fmt::Display for Field<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Missing => write!(f, "missing"),
            Self::Text(text) => write!(f, "`{}`", text[..text.len().min(QUOTE_BYTES_MAX)].escape_ascii()),
            Self::Integer(integer) => write!(f, "{integer}"),
            Self::Real(real) => write!(f, "{real:?}"),
        }
    }
}
