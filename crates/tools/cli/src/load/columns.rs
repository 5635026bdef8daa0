//! Which columns make an update.
//!
//! Columns are chosen for the user only where one reading is possible. A table's index, loaded as `src`, would be a
//! valid graph, and an acknowledged insert cannot be taken back.
//!
//! So a name that is not known is never taken for an end. Nor is it passed over unasked: it may say that rows are cancelled.
//! The header and the first row decide, so that a pipe is refused before anything is saved.

use anyhow::{Context, Result, bail, ensure};
use roundhouse_client::{Definition, Objective, Op};
use roundhouse_model::{Rules, Shape};

use super::input::{Heading, Table};
use super::layout::Layout;
use super::names::{Role, are_surely_ends, are_vertices, is_wholly_detail, may_be_number, op_spelt};
use super::{sense, ways};

/// The user's choice. A column is given by its name, or by its position from 1.
#[derive(Clone, clap::Args)]
#[command(group = clap::ArgGroup::new("ways").multiple(true))]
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
    /// The column of amounts, in a file whose rows are the demand from --src to --dst, and not edges.
    #[arg(long, value_name = "COLUMN")]
    #[arg(conflicts_with_all = ["op", "weight", "delete", "capacity", "owner", "one_way", "matrix"])]
    amount: Option<String>,
    /// The column of weights or costs. [default: one named weight, or the only other numbers if their name is like price or minutes]
    #[arg(long, value_name = "COLUMN")]
    weight: Option<String>,
    /// In a directed graph, the column with the weight from dst back to src. A negative weight then stands for no edge that way.
    #[arg(long, value_name = "COLUMN", requires = "weight", conflicts_with = "op", group = "ways")]
    reverse_weight: Option<String>,
    /// In a directed graph, the column that says yes or true for a one-way edge, and no, false or nothing for one that goes both ways.
    #[arg(long, value_name = "COLUMN", conflicts_with = "op", group = "ways")]
    one_way: Option<String>,
    /// The column that says insert, delete, delete_left and so on. [default: one named op, operation or action]
    #[arg(long, value_name = "COLUMN")]
    op: Option<String>,
    /// Deletes the file's edges, instead of inserting them.
    #[arg(long, conflicts_with_all = ["op", "weight"])]
    delete: bool,
    /// Columns that do not matter: they hold no weights, and mark no row as deleted.
    #[arg(long, value_name = "COLUMN,..", value_delimiter = ',')]
    ignore: Vec<String>,
    /// The same for all columns that have no other use, except those that may give a route its directions.
    // A wide table then needs no list of columns. It is off because a column such as `status` may mark rows as deleted. Turn it on
    // if every row counts. There is no gain to measure. See journal/reading-users-files.md.
    #[arg(long)]
    ignore_rest: bool,
}

/// The columns that have no use yet, with what their names say.
struct Spare<'a> {
    table: &'a dyn Table,
    columns: Vec<(usize, Role)>,
}

impl Choice {
    /// The choice for a [`Matrix`](super::matrix::Matrix).
    pub fn of_cells(&self) -> Self {
        Self { src: Some("1".into()), dst: Some("2".into()), weight: Some("3".into()), ..self.clone() }
    }

    /// Whether the user has named a column of weights.
    pub fn has_weight(&self) -> bool {
        self.weight.is_some()
    }

    /// Whether the user has named a column that says which ways a row goes.
    pub fn has_ways(&self) -> bool {
        self.one_way.is_some() || self.reverse_weight.is_some()
    }

    /// Whether the user has said which columns have the vertices.
    pub fn has_ends(&self) -> bool {
        self.src.is_some()
    }

    /// Whether the user has called a column by its name, and so knows that the file has a header.
    pub fn has_names(&self) -> bool {
        self.src.as_ref().is_some_and(|column| column.parse::<usize>().is_err())
    }

    /// The one mapping by which all rows are read. The user may have `stated` the graph's objective, and asked to create it.
    pub fn layout(
        &self,
        table: &dyn Table,
        definition: &Definition,
        stated: Option<Objective>,
        creates: bool,
    ) -> Result<Layout> {
        let mut spare = Spare::of(table);
        let mut layout = self.take_columns(&mut spare, definition)?;
        spare.columns.retain(|&(column, _)| layout.columns().all(|taken| taken != column));
        sense::ensure_suits(&layout, table.heading(), definition, stated)?;
        if creates && !self.ignore_rest {
            sense::ensure_none_dropped(&layout, table.heading(), spare.columns.iter().map(|it| it.0))?;
        }
        let lacks_weights =
            layout.weight.is_none() && layout.shape != Shape::Bipartite && layout.usual_op == Op::Insert;
        // Without a header, each op gives the columns after it their roles.
        let has_roles_by_op = layout.op.is_some() && !matches!(table.heading(), Heading::Names(_));
        if !self.delete && !self.ignore_rest && (!has_roles_by_op || lacks_weights) {
            ensure!(
                !(lacks_weights
                    && layout.shape.has_sides()
                    && layout.op.is_none()
                    && matches!(spare.columns[..], [(_, Role::Owner)])),
                "its rows may be claims: choose with --src, --dst and --owner. To insert them with the weight 1, add --ignore-rest"
            );
            spare.ensure_harmless(lacks_weights)?;
            layout.padding = spare.columns.iter().map(|it| it.0).filter(|&at| spare.is_padding(at)).collect();
        }
        let is_watched = |&&(at, role): &&(usize, Role)| match self.delete || self.ignore_rest {
            true => ways::is_gephis(table, at),
            false => matches!(role, Role::Other | Role::Note),
        };
        layout.unknown = spare.columns.iter().filter(is_watched).map(|it| it.0).collect();
        Ok(layout)
    }

    fn take_columns(&self, spare: &mut Spare, definition: &Definition) -> Result<Layout> {
        let heading = spare.table.heading();
        let mut chosen =
            |flag: Option<&String>| flag.map(|name| find(heading, name).map(|at| spare.take(at))).transpose();
        let [src, dst, capacity, owner, weight, op] =
            [&self.src, &self.dst, &self.capacity, &self.owner, &self.weight, &self.op]
                .map(|flag| chosen(flag.as_ref()));
        let [reverse_weight, one_way, amount] =
            [&self.reverse_weight, &self.one_way, &self.amount].map(|flag| chosen(flag.as_ref()));
        self.ignore.iter().try_for_each(|name| chosen(Some(name)).map(drop))?;
        let mut layout = Layout {
            shape: definition.rules().shape,
            decimals: definition.decimals,
            unmatched_cost: definition.rules().unmatched_cost,
            has_text_ids: definition.rules().has_text_ids,
            mark: Default::default(),
            usual_op: if self.delete { Op::Delete } else { Op::Insert },
            src: src?.unwrap_or_default(),
            dst: dst?,
            capacity: capacity?,
            owner: owner?,
            ttl_ms: None,
            until_ms: None,
            weight: weight?.or(amount?),
            reverse_weight: reverse_weight?,
            one_way: one_way?,
            op: op?,
            padding: Vec::new(),
            unknown: Vec::new(),
        };
        if self.src.is_none() {
            self.guess_ends(&mut layout, spare)?;
        }
        let Some(dst) = layout.dst else {
            ensure!(Some(layout.src) != layout.capacity, "--src and --capacity are the same column");
            return Ok(Layout { usual_op: Op::Capacity, ..layout });
        };
        ensure!(layout.src != dst, "--src and --dst are the same column");
        if layout.op.is_none() {
            layout.op = spare.op()?;
        }
        ensure!(!self.delete || layout.op.is_none(), "its rows name their own ops, so --delete does not apply");
        if let Some(end) = [layout.src, dst].into_iter().find(|&end| heading.role(end) == Role::Capacity) {
            ensure!(
                layout.op.is_some(),
                "{} is no end of an edge: for capacities, use --src and --capacity",
                heading.name(end)
            );
        }
        if self.amount.is_some() {
            ensure!(definition.demand, "--amount needs a graph that is created with --demand");
            ensure!(layout.op.is_none(), "its rows name their own ops, so --amount cannot make demand of them");
            return Ok(Layout { usual_op: Op::Demand, decimals: None, ..layout });
        }
        ways::ensure_none_ignored(
            &layout,
            spare.table,
            &Vec::from_iter(spare.columns.iter().map(|it| it.0)),
            self.ignore_rest,
        )?;
        if layout.owner.is_some() {
            ensure!(layout.op.is_none(), "its rows name their own ops, so --owner cannot make claims of them");
            ensure!(definition.is_matching(), "only a matching has claims");
            ensure!(
                spare.named(Role::Ttl)?.or(spare.named(Role::Until)?).is_none(),
                "a file's claims have no durations: use `claim --ttl-ms`, or --ignore"
            );
            return Ok(Layout { usual_op: Op::Claim, ..layout });
        }
        if layout.op.is_some() {
            (layout.capacity, layout.owner) = (spare.named(Role::Capacity)?, spare.named(Role::Owner)?);
            (layout.ttl_ms, layout.until_ms) = (spare.named(Role::Ttl)?, spare.named(Role::Until)?);
        }
        if definition.demand && layout.op.is_none() {
            if self.delete { spare.ensure_no_amounts()? } else { spare.ensure_no_demand(&layout)? }
        }
        if layout.weight.is_none() && !self.delete {
            layout.weight = spare.weight(layout.rules())?;
            ensure!(
                layout.weight.is_some() || layout.unmatched_cost.is_none() || layout.op.is_some(),
                "the graph has costs, so choose their column with --weight: {}",
                offer(heading)
            );
        }
        Ok(layout)
    }

    /// Sets `src`, and either `dst` or `capacity`.
    fn guess_ends(&self, layout: &mut Layout, spare: &mut Spare) -> Result<()> {
        use Role::{Capacity, Dst, Gain, Length, Other, Src, Weight};
        let heading = spare.table.heading();
        ensure!(
            !spare.table.may_be_matrix(),
            "it may be a matrix. If its rows are edges, add --header false. If not, add --matrix"
        );
        let is_plain = layout.op.is_none() && layout.weight.is_none() && !self.delete;
        // Every line may end in a delimiter.
        let mut columns = &spare.columns[..];
        while let [rest @ .., (last, _)] = columns
            && rest.len() >= 2
            && spare.is_padding(*last)
        {
            columns = rest;
        }
        let ends = match (heading, columns) {
            (Heading::Updates, _) => Some((1, 2)),
            (Heading::Bare(_), [(0, _), (1, _)]) => Some((0, 1)),
            (Heading::Bare(_), [(0, _), (1, _), (2, _)])
                if layout.shape != Shape::Bipartite && layout.weight.is_none() =>
            {
                layout.weight = (!self.delete).then_some(2);
                Some((0, 1))
            }
            (Heading::Bare(_), _) => None,
            (
                _,
                &[(vertex, Src | Dst | Other), (capacity, Capacity)]
                | &[(capacity, Capacity), (vertex, Src | Dst | Other)],
            ) if is_plain => {
                let name = heading.name(vertex);
                ensure!(
                    heading.role(vertex) != Src || name.eq_ignore_ascii_case("`src`"),
                    "only right vertices have capacities. If {name} holds those, choose with --src and --capacity"
                );
                (layout.src, layout.capacity) = (vertex, Some(capacity));
                None
            }
            (
                _,
                &[(src, Src | Other), (dst, Dst | Other)]
                | &[(src, Src | Other), (dst, Dst | Other), (_, Weight | Gain | Length)],
            ) => {
                let names = [src, dst].map(|end| heading.name(end));
                ensure!(
                    are_vertices(&names),
                    "the names {} do not say that both are vertices. If the rows are edges, add --src {src} --dst {dst}. \
                     If they are capacities, choose with --src and --capacity",
                    names.join(" and "),
                    src = src + 1,
                    dst = dst + 1
                );
                let goes_by_order = [src, dst].map(|end| heading.role(end)) == [Other; 2] && !layout.is_undirected();
                ensure!(
                    !goes_by_order || spare.table.is_index(src) || !spare.table.is_index(dst),
                    "{} is the index of pandas, which is stored last, so either end may be the first: choose with --src and --dst",
                    names[1]
                );
                Some((src, dst))
            }
            // Either the order or the names of `carrier,load` may be meant.
            (Heading::Names(names), &[(dst, Dst), (src, Src)])
                if !layout.is_undirected()
                    && [src, dst].map(|end| names[end].to_lowercase()) != ["src", "dst"]
                    && layout.weight.is_none() =>
            {
                None
            }
            _ => match (spare.named(Src)?, spare.named(Dst)?) {
                (Some(src), Some(dst)) => {
                    let are_sure = are_surely_ends([src, dst].map(|end| heading.name(end)), !layout.shape.has_sides());
                    (are_sure || !spare.may_have_an_end(layout)).then_some((src, dst))
                }
                (None, Some(vertex)) if is_plain && !spare.may_have_an_end(layout) => {
                    (layout.src, layout.capacity) = (vertex, spare.named(Capacity)?);
                    None
                }
                _ => None,
            },
        };
        if layout.capacity.is_some() {
            return Ok(());
        }
        let Some((src, dst)) = ends else {
            let has = |role| (0..heading.width()).any(|column| heading.role(column) == role);
            let or = if has(Capacity) || has(Dst) && !has(Src) { ", or --src and --capacity" } else { "" };
            let is_number = |at| spare.table.sample(at).is_some_and(|it| may_be_number(&it));
            let may_be_matrix = layout.shape.has_sides() && heading.width() > 3 && (1..heading.width()).all(is_number);
            let matrix = match heading.width() {
                1 if matches!(heading, Heading::Bare(_)) => {
                    ". If it is a matrix, give each row one line, remove its size, and add --matrix"
                }
                _ if may_be_matrix => ". If it is a matrix, add --matrix",
                _ => "",
            };
            bail!("choose columns with --src and --dst{or}: {}{matrix}", offer(heading))
        };
        (layout.src, layout.dst) = (spare.take(src), Some(spare.take(dst)));
        Ok(())
    }
}

impl<'a> Spare<'a> {
    fn of(table: &'a dyn Table) -> Self {
        let heading = table.heading();
        Self { table, columns: (0..heading.width()).map(|column| (column, heading.role(column))).collect() }
    }

    fn take(&mut self, column: usize) -> usize {
        self.columns.retain(|&(other, _)| other != column);
        column
    }

    /// Whether a column has neither a name nor a first value.
    fn is_padding(&self, column: usize) -> bool {
        let has_name = matches!(self.table.heading(), Heading::Names(names) if !names[column].is_empty());
        !has_name && self.table.sample(column).is_none_or(|sample| sample.is_empty())
    }

    /// Fails if rows that are to be deleted as roads are called demand.
    fn ensure_no_amounts(&self) -> Result<()> {
        let heading @ Heading::Names(names) = self.table.heading() else { return Ok(()) };
        let is_amount = |at: &usize| ["demand", "amount"].iter().any(|word| names[*at].eq_ignore_ascii_case(word));
        let Some(at) = self.columns.iter().map(|it| it.0).find(is_amount) else { return Ok(()) };
        bail!(
            "--delete removes roads, but {} may be what travels. To end demand, load amounts of 0 with --amount. \
             If the rows are roads, add --ignore {}",
            heading.name(at),
            at + 1
        )
    }

    /// Fails unless a flag or the header says that the rows are roads. A table of demand has the same form.
    fn ensure_no_demand(&self, layout: &Layout) -> Result<()> {
        let heading @ Heading::Names(names) = self.table.heading() else { return Ok(()) };
        let has_own_ends = [Some(layout.src), layout.dst].map(|end| Some(&*names[end?])) == [Some("src"), Some("dst")];
        let says_length = |role| role == Role::Length || role == Role::Weight && has_own_ends;
        let numbers = || self.columns.iter().filter(|it| it.1 != Role::Index && self.has_numbers(it.0));
        let amount = match layout.weight {
            Some(chosen) => Some(chosen).filter(|&at| names[at].eq_ignore_ascii_case("demand")),
            None => numbers().next().filter(|_| !numbers().any(|it| says_length(it.1))).map(|it| it.0),
        };
        let Some(at) = amount else { return Ok(()) };
        bail!(
            "the graph has demand, so {} may be what travels: then give --amount {at}. \
             If the rows are roads, and it has their lengths, name it `length`{}",
            heading.name(at),
            if names[at].eq_ignore_ascii_case("demand") { "" } else { ", or give it to --weight" },
            at = at + 1
        )
    }

    fn has_numbers(&self, column: usize) -> bool {
        !self.is_padding(column) && self.table.sample(column).is_none_or(|sample| may_be_number(&sample))
    }

    /// Fails unless every column is known to have neither a state nor the missing weights.
    fn ensure_harmless(&self, lacks_weights: bool) -> Result<()> {
        let heading = self.table.heading();
        let is_harmless = |column, role| match role {
            Role::Src | Role::Dst | Role::Note => true,
            Role::Weight | Role::Gain | Role::Length | Role::Capacity => self.has_numbers(column),
            Role::Index if column == 0 || heading.name(column) != "``" => true,
            Role::Other if is_wholly_detail(&heading.name(column)) || ways::is_gephis(self.table, column) => true,
            _ => self.is_padding(column),
        };
        let unknown = || self.columns.iter().filter(|&&(column, role)| !is_harmless(column, role)).map(|it| it.0);
        ensure!(
            unknown().count() == 0,
            "{} may mark rows as deleted{}. If every row counts as it is, add --ignore {}, or --ignore-rest. \
             If not, leave such rows out, or mark them `delete` in a column `op`",
            Vec::from_iter(unknown().map(|column| heading.name(column))).join(" or "),
            if lacks_weights { ", or hold the weights, which --weight chooses" } else { "" },
            Vec::from_iter(unknown().map(|column| (column + 1).to_string())).join(",")
        );
        Ok(())
    }

    /// Whether a column may have ids, and has a name that says nothing of them.
    fn may_have_an_end(&self, layout: &Layout) -> bool {
        let has_ids = |column| self.table.sample(column).is_some_and(|it| layout.has_text_ids || may_be_number(&it));
        self.columns.iter().any(|&(column, role)| role == Role::Other && has_ids(column))
    }

    /// Takes the column whose name has this role. The API's own name goes first, so `src` wins over `source`.
    fn named(&mut self, role: Role) -> Result<Option<usize>> {
        let Heading::Names(names) = self.table.heading() else { return Ok(None) };
        let mut found = Vec::from_iter(self.columns.iter().filter(|&&(_, its)| its == role).map(|&(column, _)| column));
        let is_exact = |&column: &usize| ["src", "dst", "op", "weight", "capacity", "owner"].contains(&&*names[column]);
        if found.iter().any(is_exact) {
            found.retain(is_exact);
        }
        if let [one, other, ..] = found[..] {
            let or = if names[one] == names[other] { String::new() } else { format!(" or `{}`", names[other]) };
            bail!(
                "several columns are named `{}`{or}: choose one by its position from 1, or rename the others",
                names[one]
            );
        }
        Ok(found.first().map(|&column| self.take(column)))
    }

    /// Takes the column of ops. If one were passed over, its deletes would be saved as inserts.
    fn op(&mut self) -> Result<Option<usize>> {
        let heading = self.table.heading();
        if matches!(heading, Heading::Updates) {
            return Ok(Some(self.take(0)));
        }
        let op = self.named(Role::Op)?;
        // `open` is far more often a row's status.
        let is_op = |sample: &[u8]| op_spelt(sample).is_ok_and(|op| op != Op::Open);
        let holds_op = |column| self.table.sample(column).is_some_and(|sample| is_op(sample.as_bytes()));
        if let Some(&(column, _)) = self.columns.iter().find(|&&(column, _)| op.is_none() && holds_op(column)) {
            bail!("{} seems to hold ops: add --op {at}, or --ignore {at}", heading.name(column), at = column + 1);
        }
        Ok(op)
    }

    /// Takes the column of weights. If one were passed over, every weight would be 1.
    fn weight(&mut self, rules: Rules) -> Result<Option<usize>> {
        let heading = self.table.heading();
        let usual = match rules.shape {
            _ if matches!(heading, Heading::Updates) => {
                return Ok(self.columns.iter().map(|it| it.0).find(|&at| at == 3));
            }
            Shape::Bipartite => return Ok(None),
            Shape::WeightedBipartite if rules.unmatched_cost.is_none() => Role::Gain,
            _ => Role::Length,
        };
        // Beside a cost, a `weight` is more likely that of the freight.
        let cost = self.columns.iter().map(|it| it.0).find(|&at| heading.name(at).eq_ignore_ascii_case("`cost`"));
        let has = |role| self.columns.iter().any(|it| it.1 == role);
        ensure!(
            rules.unmatched_cost.is_none() || cost.is_some() || !(has(Role::Weight) && has(Role::Length)),
            "several columns may hold the costs, so choose one with --weight: {}",
            offer(heading)
        );
        if let Some(column) = cost.filter(|_| rules.unmatched_cost.is_some()) {
            return Ok(Some(self.take(column)));
        }
        if let weight @ Some(_) = self.named(Role::Weight)? {
            return Ok(weight);
        }
        let is_bare = matches!(heading, Heading::Bare(_));
        let may_be_weight = |&(column, role): &(usize, Role)| match role {
            _ if is_bare && column == 2 && self.is_padding(column) => true,
            Role::Gain | Role::Length => true,
            Role::Index if column == 0 || heading.name(column) != "``" => false,
            Role::Note | Role::Deleted | Role::Owner | Role::Ttl | Role::Until | Role::Src | Role::Dst => false,
            _ => !self.is_padding(column) && self.table.sample(column).is_some_and(|sample| may_be_number(&sample)),
        };
        match Vec::from_iter(self.columns.iter().copied().filter(may_be_weight))[..] {
            [] => Ok(None),
            [(column, role)] if role == usual || self.is_padding(column) => Ok(Some(column)),
            _ if rules.unmatched_cost.is_some() => Ok(None),
            ref found => bail!(
                "the graph has weights, which may be in {}: choose with --weight, or make every weight 1 with --ignore {}",
                Vec::from_iter(found.iter().map(|&(column, _)| heading.name(column))).join(" or "),
                Vec::from_iter(found.iter().map(|(column, _)| (column + 1).to_string())).join(",")
            ),
        }
    }
}

/// The column with this name, in another case if need be, or else at this position.
fn find(heading: &Heading, column: &str) -> Result<usize> {
    let names = if let Heading::Names(names) = heading { &names[..] } else { &[] };
    let is_exact = names.iter().any(|name| name == column);
    let fits = |name: &String| if is_exact { name == column } else { name.to_lowercase() == column.to_lowercase() };
    ensure!(
        names.iter().filter(|name| fits(name)).count() <= 1,
        "several columns are named `{column}`: choose one by its position from 1, or rename the others"
    );
    let by_position = || column.parse::<usize>().ok()?.checked_sub(1).filter(|&index| index < heading.width());
    let found = names.iter().position(fits).or_else(by_position);
    found.with_context(|| format!("there is no column `{column}`: {}", offer(heading)))
}

fn offer(heading: &Heading) -> String {
    match heading {
        Heading::Names(names) => format!("it has `{}`", names.join("`, `")),
        _ => format!("it has no header, and the columns 1 to {}", heading.width()),
    }
}
