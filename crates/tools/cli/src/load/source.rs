//! A file as a stream of updates.

use std::mem::replace;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use indicatif::ProgressBar;
use roundhouse_client::{Body, Definition, Graph, Ids, NamedUpdate, Objective, Op};
use roundhouse_model::Shape;
use tokio::sync::{mpsc, oneshot};

use super::closed::ClosedWays;
use super::columns::Choice;
use super::csv::Dialect;
use super::directions::Directions;
use super::input::{self, Place, Table};
use super::layout::Layout;
use super::lone::Lone;
use super::matrix::Matrix;
use super::names::Seen;
use super::numbers::decimal;
use super::repeats::{Key, Repeats, Rule};
use super::report::StartOver;
use super::second_header::{ensure_no_header, ensure_same_order};
use super::timetable::Timetable;
use super::twins::Twins;
use super::ways::{self, Ways};
use crate::graphs::Settings;

/// Further bad rows are only counted.
const BAD_ROWS_NAMED_MAX: u64 = 20;

/// The [`Settings`] that need `--create`.
const ONLY_FOR_NEW_GRAPHS: [&str; 6] = ["ids", "unmatched_cost", "switch_cost", "directed", "demand", "refresh_ms"];

/// Which updates to make of which file.
#[derive(Clone, clap::Args)]
#[command(mut_args(|flag| if ONLY_FOR_NEW_GRAPHS.contains(&flag.get_id().as_str()) { flag.requires("create") } else { flag }))]
pub struct Source {
    /// CSV, Matrix Market, DIMACS, GTFS or an edge list, plain, gzipped or zipped, or Parquet, told apart by their first bytes. `-` is standard input.
    file: PathBuf,
    /// The graph to change.
    #[arg(long, default_value = "compat")]
    pub graph: Graph,
    /// Creates the graph with this measure, such as matching or betweenness, unless it exists already.
    #[arg(long, value_name = "MEASURE", requires = "graph")]
    create: Option<String>,
    /// Gives the matching that is created weights, as --weight does too.
    // It is `create --weighted`, which graphs.rs explains, as does journal/matching-priced.md.
    #[arg(long, requires = "create")]
    weighted: bool,
    /// To how many places the graph that is created rounds its weights. [default: as many as the file needs]
    #[arg(long, value_name = "PLACES", requires = "create")]
    decimals: Option<u8>,
    /// Reads a dense matrix of weights or costs, with a row for each left vertex and a column for each right one.
    #[arg(long, conflicts_with_all = ["src", "weight", "op", "delete", "one_way", "ignore"])]
    matrix: bool,
    #[command(flatten)]
    settings: Settings,
    #[command(flatten)]
    choice: Choice,
    #[command(flatten)]
    dialect: Dialect,
    /// Which weight counts if several rows insert one edge, or which capacity of one vertex. [default: they must agree; with a column of ops, the last]
    #[arg(long, value_name = "RULE")]
    repeats: Option<Rule>,
    /// What becomes of an earlier edge in a direction that --one-way or --reverse-weight rules out. [default: each is looked up, and one that the graph has is an error]
    #[arg(long, value_name = "RULE", requires = "ways")]
    closed_ways: Option<ClosedWays>,
    /// Leaves out this many rows at the start, such as those that an earlier load saved. A header is not a row.
    #[arg(long, default_value_t = 0, value_name = "ROWS")]
    pub skip: u64,
    /// Leaves out the rows that are no valid update, and names them. Without it, the first such row ends the load.
    // A file with a few bad rows then loads in one go. It is off because the graph would lack rows that the file has. Turn it
    // on when you have seen the bad rows, and can do without them. The gain was not measured. See journal/loading.md.
    #[arg(long)]
    skip_bad_rows: bool,
}

/// What a row comes to. One that is left out keeps its place, as `--skip` and `--settle` count rows.
#[derive(PartialEq)]
pub enum Row {
    Update(NamedUpdate),
    /// The delete of a pair that is worth nothing, or that a matrix forbids. An earlier load may have given it a weight.
    NoEdge(NamedUpdate),
    Bad,
    SelfLoop,
}

impl Row {
    pub fn update(&self) -> Option<&NamedUpdate> {
        if let Self::Update(update) | Self::NoEdge(update) = self { Some(update) } else { None }
    }
}

impl Source {
    /// What the graph is to be, if the user has said so.
    pub fn asked_definition(&self) -> Option<Definition> {
        let (measure, mut settings) = (self.create.as_ref()?, self.settings);
        // Shortest paths have no other, so it is no part of their definition.
        settings.objective.take_if(|objective| *objective == Objective::MinCost && measure == "betweenness");
        Some(settings.define(measure, self.weighted || self.matrix || self.choice.has_weight(), self.decimals))
    }

    /// What the graph is, as far as that can be told without a cluster.
    pub fn likely_definition(&self) -> Result<Definition> {
        let fitted = |asked: Definition| {
            anyhow::Ok(Definition {
                ids: if self.may_choose_ids() && self.first_name(&asked).is_some() { Ids::Text } else { asked.ids },
                decimals: if asked.decimals.is_some() { asked.decimals } else { self.decimals_needed(&asked)? },
                ..asked
            })
        };
        let definition = self.asked_definition().map(fitted).transpose()?.or_else(|| self.graph.first_definition());
        definition.with_context(|| format!("say what kind of graph {} is with --create", self.graph))
    }

    /// The decimals that a new graph needs for the file's weights. A pipe cannot be read twice, and gets none.
    pub fn decimals_needed(&self, definition: &Definition) -> Result<Option<u8>> {
        let Some((mut table, layout)) = self.preview(definition).filter(|_| definition.weighted) else {
            return Ok(None);
        };
        let has_decimal_point = self.dialect.decimal_point || table.is_graph_format();
        super::decimals::needed(&mut *table, &layout, has_decimal_point)
    }

    pub fn may_choose_ids(&self) -> bool {
        self.settings.ids.is_none()
    }

    /// An id in the file for which a new graph needs text ids.
    pub fn first_name(&self, definition: &Definition) -> Option<String> {
        let (mut table, layout) = self.preview(definition)?;
        super::ids::first_name(&mut *table, &layout)
    }

    /// The deletes of the directions that the file rules out, unless the user has said what becomes of those.
    pub fn closed_ways(&self, definition: &Definition) -> Vec<NamedUpdate> {
        let is_open = self.closed_ways.is_none() && self.choice.has_ways();
        let Some((mut table, layout)) = is_open.then(|| self.preview(definition)).flatten() else { return Vec::new() };
        let mut ways = Ways::new(&layout);
        while let Ok(Some(_)) = ways.advance(&mut *table) {}
        ways.into_deletes().collect()
    }

    /// The file, for a look before it is loaded.
    fn preview(&self, definition: &Definition) -> Option<(Box<dyn Table>, Layout)> {
        self.can_be_read_twice().then(|| self.open(definition, &ProgressBar::hidden(), drop).ok()?)?
    }

    /// Reads the rows as they come. The first bunch is empty, and only says that there is a row. [`Self::closed_ways`] follow the last.
    ///
    /// A claimed edge would keep its weight, so a row that stands for no edge ends the load if the graph `has_claims`.
    pub fn start(
        self,
        definition: Definition,
        progress: ProgressBar,
        has_claims: impl FnOnce() -> Result<bool> + Send + 'static,
    ) -> (mpsc::Receiver<Result<Vec<Row>>>, oneshot::Receiver<Vec<NamedUpdate>>) {
        let (bunch_len, (at_end, closed_ways)) = (self.bunch_len(), oneshot::channel());
        let rows = self.on_a_thread(2 * Body::UPDATES_MAX / bunch_len, move |source, queue| {
            let (say, mut bunch) = (|words| progress.suspend(|| remark!("{words}")), Vec::with_capacity(bunch_len));
            let (mut has_begun, mut unasked, mut claims) = (false, Some(has_claims), Ok(false));
            let outcome = source.read(&definition, &progress, say, |row| {
                if let Some(has_claims) = unasked.take_if(|_| matches!(row, Row::NoEdge(_))) {
                    claims = has_claims();
                }
                if !matches!(claims, Ok(false)) || !replace(&mut has_begun, true) && queue.blocking_send(Ok(Vec::new())).is_err() {
                    return false;
                }
                bunch.push(row);
                bunch.len() < bunch_len
                    || queue.blocking_send(Ok(replace(&mut bunch, Vec::with_capacity(bunch_len)))).is_ok()
            });
            let _or_stopped = has_begun.then(|| queue.blocking_send(Ok(bunch)));
            ensure!(
                !claims?,
                "a weight of 0 or a cell without one removes its edge, which a claim would prevent, and the graph has claims. \
                 Load only the other pairs, and delete those that are to go"
            );
            outcome.map(|deletes| drop(at_end.send(deletes)))
        });
        (rows, closed_ways)
    }

    /// How many rows are good, and how many bad.
    pub async fn count(self) -> Result<[u64; 2]> {
        self.work_out(|source| {
            let mut counts = [0; 2];
            let count = |row| {
                counts[usize::from(row == Row::Bad)] += 1;
                true
            };
            source.read(&source.likely_definition()?, &ProgressBar::hidden(), |words| remark!("{words}"), count)?;
            Ok(counts)
        })
        .await
    }

    /// The outcome of `work` that reads the file.
    pub async fn work_out<T: Send + 'static>(
        self,
        work: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let mut outcome = self.on_a_thread(1, |source, queue| work(source).map(|it| drop(queue.blocking_send(Ok(it)))));
        outcome.recv().await.context("the file's reader has gone")?
    }

    /// Nothing waits for the thread, since it may be stuck on a quiet pipe.
    fn on_a_thread<T: Send + 'static>(
        self,
        queue_len: usize,
        work: impl FnOnce(&Self, &mpsc::Sender<Result<T>>) -> Result<()> + Send + 'static,
    ) -> mpsc::Receiver<Result<T>> {
        let (queue, outcomes) = mpsc::channel(queue_len);
        std::thread::spawn(move || {
            let (weak_queue, name) = (queue.downgrade(), self.file.display().to_string());
            let fail = move |error: anyhow::Error| {
                drop(weak_queue.upgrade().map(|queue| queue.blocking_send(Err(error.context(name.clone())))));
            };
            report_panics(fail.clone());
            work(&self, &queue).unwrap_or_else(fail);
        });
        outcomes
    }

    /// Hands the rows to `take` in order, until it says no, the file ends or an error ends the load.
    /// `say` is told how the columns are taken, and which lines were no rows. It returns [`Self::closed_ways`].
    pub fn read(
        &self,
        definition: &Definition,
        progress: &ProgressBar,
        say: impl Fn(String),
        take: impl FnMut(Row) -> bool,
    ) -> Result<Vec<NamedUpdate>> {
        let Some((mut table, mut layout)) = self.open(definition, progress, &say)? else { return Ok(Vec::new()) };
        if table.arcs().is_some() {
            self.ensure_no_direction_lost(definition)?;
        }
        if let Some(column) = layout.weight.filter(|_| layout.decimals.is_some())
            && let Some((mut ahead, _)) = self.preview(definition)
        {
            layout.mark = super::decimals::mark_in(&mut *ahead, column);
        }
        layout.mark.has_fractions = self.decimals.is_some_and(|places| places >= 3 || !table.has_semicolons());
        say(layout.describe(table.heading(), self.graph));
        let lone = Lone::new(&*table, &layout, definition.measure == "betweenness");
        let outcome = self.read_rows(&mut *table, &layout, lone, progress, take);
        table.passed_over().into_iter().for_each(say);
        outcome
    }

    /// Fails if the file has one-way edges that the graph would take both ways. A bad row is left for the load itself to name.
    fn ensure_no_direction_lost(&self, definition: &Definition) -> Result<()> {
        if definition.rules().shape == Shape::Undirected
            && self.repeats.is_none()
            && let Some((mut table, layout)) = self.preview(definition)
            && let Some(mut directions) = Directions::new(&*table, &layout)
        {
            let mut sides = Default::default();
            loop {
                match table.advance().map(|has_row| has_row.then(|| layout.update(&*table, true, &mut sides))) {
                    Ok(None) => return directions.ensure_both_ways(),
                    Ok(Some(Ok(insert))) => insert.iter().for_each(|insert| directions.note(insert)),
                    Ok(Some(Err(_))) if self.skip_bad_rows => {}
                    _ => break,
                }
            }
        }
        Ok(())
    }

    /// The file and how to take its columns, unless it is empty.
    fn open(
        &self,
        definition: &Definition,
        progress: &ProgressBar,
        say: impl Fn(String),
    ) -> Result<Option<(Box<dyn Table>, Layout)>> {
        let mut dialect = self.dialect.clone();
        dialect.has_text_ids = definition.ids == Ids::Text;
        dialect.has_costs = definition.rules().unmatched_cost.is_some();
        dialect.has_sides = definition.rules().shape.has_sides();
        dialect.header = if self.matrix { Some(false) } else { dialect.header };
        let mut table = input::open(&self.file, &dialect, progress)?;
        if table.heading().is_empty() && self.skip == 0 {
            table.passed_over().into_iter().for_each(say);
            return Ok(None);
        }
        let shape = definition.rules().shape;
        if self.matrix {
            ensure!(shape == Shape::WeightedBipartite, "a matrix needs a matching with weights or costs");
            ensure!(
                self.create.is_none() || self.settings.objective.is_some(),
                "a matrix may hold costs or gains: add --objective min_cost or --objective max_weight"
            );
            let matrix = Matrix::open(table, self.dialect.header, self.dialect.verbatim_ids)?;
            let layout = self.choice.of_cells().layout(&matrix, definition, self.settings.objective, false)?;
            return Ok(Some((Box::new(matrix), layout)));
        }
        if let Some(columns) =
            Timetable::columns_in(table.heading()).filter(|_| !shape.has_sides() && !self.choice.has_ends())
        {
            ensure!(
                matches!(self.repeats, None | Some(Rule::Min)),
                "a timetable's fastest trips count, so --repeats does not apply"
            );
            table = Box::new(Timetable::read(&mut *table, columns, shape == Shape::Undirected)?);
        }
        let layout = self.choice.layout(&*table, definition, self.settings.objective, self.create.is_some());
        ensure!(
            layout.as_ref().is_ok_and(|layout| !layout.has_text_ids)
                || self.dialect.header.is_some()
                || !table.may_lack_header()
                || self.choice.has_names(),
            "its first line may be an edge as well as the names of its columns: add --header true or --header false"
        );
        let layout = layout?;
        table.select(&layout)?;
        Ok(Some((table, layout)))
    }

    /// How many rows are handled together. Those of a pipe go singly, as it may fall silent.
    fn bunch_len(&self) -> usize {
        if self.can_be_read_twice() { 512 } else { 1 }
    }

    pub(super) fn can_be_read_twice(&self) -> bool {
        self.file.as_os_str() != "-" && self.file.is_file()
    }

    fn read_rows(
        &self,
        table: &mut dyn Table,
        layout: &Layout,
        mut lone: Option<Lone>,
        progress: &ProgressBar,
        mut take: impl FnMut(Row) -> bool,
    ) -> Result<Vec<NamedUpdate>> {
        let (mut repeats, mut sides) = (self.repeats_for(layout)?, Default::default());
        // A pipe can be judged only at its end.
        let mut directions =
            Directions::new(table, layout).filter(|_| self.repeats.is_none() && !self.can_be_read_twice());
        let (mut ways, mut twins) = (Ways::new(layout), Twins::new(layout).filter(|_| !self.dialect.verbatim_ids));
        let mut update = |table: &dyn Table, layout: &Layout| {
            if layout.has_text_ids {
                ensure_no_header(table, layout)?;
            }
            let update = layout.update(table, self.dialect.decimal_point || table.is_graph_format(), &mut sides)?;
            directions.iter_mut().zip(&update).for_each(|(directions, insert)| directions.note(insert));
            lone.iter_mut().zip(&update).for_each(|(lone, insert)| lone.note(insert));
            twins.iter_mut().zip(&update).try_for_each(|(twins, named)| twins.ensure_none(named, table))?;
            anyhow::Ok(update)
        };
        let exact = |table: &dyn Table, layout: &Layout| {
            decimal(table.field(layout.weight.filter(|_| self.repeats == Some(Rule::Sum))?)?)
        };
        let mut skipped = 0;
        while skipped < self.skip
            && let Some(layout) = ways.advance(table)?
        {
            skipped += 1;
            // They still count as earlier rows, so that a load in two parts ends as one does.
            let Ok(Some(mut insert)) = update(table, layout) else { continue };
            if let Some(repeats) = &mut repeats {
                drop(repeats.settle(repeats.key(&insert), &mut insert, exact(table, layout)));
            }
        }
        let mut seen = Vec::from_iter(layout.unknown.iter().map(|&at| Seen::of(table.heading().role(at))));
        let (mut count, mut bad_count) = (0, 0);
        let mut next_row = || {
            let Some(way) = (skipped == self.skip).then(|| ways.advance(table)).transpose()?.flatten() else {
                return Ok(None);
            };
            count += 1;
            layout.ensure_not_deleted(table, &mut seen)?;
            ways::ensure_not_belied(layout, table)?;
            let outcome =
                update(table, way).map_err(|fault| layout.with_remedy(fault, table)).with_context(|| table.place());
            if outcome.is_err() {
                ensure_same_order(table, layout)?;
            }
            let row = match outcome {
                Ok(update) => update.map_or(Row::SelfLoop, Row::Update),
                Err(error) if self.skip_bad_rows => {
                    bad_count += 1;
                    if bad_count <= BAD_ROWS_NAMED_MAX {
                        progress.suspend(|| remark!("left out {error:#}"));
                    }
                    Row::Bad
                }
                // Its line may be partly saved. If that were then removed, `--skip` would leave out part of the next.
                Err(error) if table.is_matrix() || way.src != layout.src => {
                    return Err(StartOver(format!("{error:#}")).into());
                }
                Err(error) => return Err(error),
            };
            Ok(Some((row, table.place(), exact(table, way))))
        };
        let (bunch_len, mut bunch, mut end) = (self.bunch_len(), Vec::<(Row, Place, Key, _)>::new(), None);
        let mut no_edge_count = 0;
        while end.is_none() {
            match next_row() {
                Ok(Some((row, place, exact))) => {
                    let key = repeats.as_ref().zip(row.update()).map(|(repeats, update)| repeats.key(update));
                    bunch.push((row, place, key.unwrap_or_default(), exact));
                }
                last => end = Some(last),
            }
            if bunch.len() < bunch_len && end.is_none() {
                continue;
            }
            repeats.iter().for_each(|repeats| repeats.fetch(bunch.iter().map(|it| it.2)));
            for (mut row, place, key, exact) in bunch.drain(..) {
                if let (Row::Update(update), Some(repeats)) = (&mut row, &mut repeats) {
                    repeats.settle(key, update, exact).context(place)?;
                }
                let row = match row {
                    Row::Update(mut named) if named.update.op == Op::Insert && named.update.weight == 0 => {
                        (named.update.op, named.update.weight) = (Op::Withdraw, 1);
                        no_edge_count += 1;
                        Row::NoEdge(named)
                    }
                    row => row,
                };
                if !take(row) {
                    return Ok(Vec::new());
                }
            }
        }
        end.transpose()?;
        if no_edge_count > 0 {
            progress.suspend(|| {
                remark!("Pairs that get no edge, as their weight is 0 or their cell has none: {no_edge_count}.")
            });
        }
        ensure!(bad_count == 0 || bad_count < self.skip + count, "every row is bad");
        directions.map_or(Ok(()), Directions::ensure_both_ways)?;
        let (deletes, unsettled) = match self.closed_ways {
            Some(ClosedWays::Delete) => (ways.into_deletes().collect(), Vec::new()),
            Some(ClosedWays::Keep) => Default::default(),
            None => (Vec::new(), ways.into_deletes().collect()),
        };
        // They count as further rows.
        let mut further = lone.map(Lone::into_updates).transpose()?.into_iter().flatten().chain(deletes);
        skipped += further.by_ref().take((self.skip - skipped) as usize).count() as u64;
        ensure!(skipped == self.skip, "it has only {skipped} rows to skip");
        further.all(|update| take(Row::Update(update)));
        Ok(unsettled)
    }

    /// What keeps track of the edges' weights or the vertices' capacities, unless the last of them counts anyway.
    fn repeats_for(&self, layout: &Layout) -> Result<Option<Repeats>> {
        let is_table_of_weights =
            layout.weight.is_some() && layout.op.is_none() && matches!(layout.usual_op, Op::Insert | Op::Demand);
        ensure!(
            layout.op.is_none() || matches!(self.repeats, None | Some(Rule::Last)),
            "its rows name their own ops and apply in order, so --repeats does not apply"
        );
        ensure!(
            self.repeats != Some(Rule::Sum)
                || layout.weight.is_some()
                || layout.usual_op != Op::Insert
                || layout.shape == Shape::Bipartite,
            "--repeats sum has no weights to add up: choose them with --weight. To count rows, add a column of ones"
        );
        Ok(((is_table_of_weights || layout.usual_op == Op::Capacity) && self.repeats != Some(Rule::Last))
            .then(|| Repeats::new(self.repeats, layout.rules())))
    }
}

/// Has a panic of this thread reported to `fail`, and the thread then stand still.
///
/// The Parquet library panics on some damaged files. That would end the process before it has said what is saved.
fn report_panics(fail: impl Fn(anyhow::Error) + Send + Sync + 'static) {
    let (reader, usual) = (std::thread::current().id(), std::panic::take_hook());
    std::panic::set_hook(Box::new(move |panic| {
        if std::thread::current().id() != reader {
            return usual(panic);
        }
        fail(anyhow!("it is damaged: {}", panic.payload_as_str().unwrap_or_default()));
        loop {
            std::thread::park();
        }
    }));
}
