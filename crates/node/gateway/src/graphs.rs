//! The catalogue, as this gateway has last heard it.
//!
//! One call at a time waits at the log's leader, and brings both the catalogue and the new results of all graphs.

use std::any::Any;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_matching::Matching;
use roundhouse_model::{LayoutId, NodeId, Rules};
use roundhouse_protocol::{FormerGraph, GraphEntry, LogClient, Ticket, VoidTicket, Watch, WatchStale, Watched};
use roundhouse_rounds::{Kind, Kinds, Measure, Named};
use tokio::time::{Instant, sleep};

use crate::Limits;
use crate::bookmarks::Bookmarks;
use crate::course::{Course, Step};
use crate::error::Error;
use crate::lender::Lender;
use crate::places::Places;
use crate::read::{Cells, Confirmer, ManualStatus, Pager, Results};
use crate::rough_edges::RoughEdges;
use crate::routes::Followers;
use crate::write::Packer;

/// Short enough that the log's client does not start to doubt the leader.
const FOLLOW_WAIT: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const STALE_PAUSE: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

tokio::task_local! {
    /// The graph that the running route has last found by its name. When the route ends, that name may be another's.
    pub(crate) static FOUND: Cell<Option<Arc<Graph>>>;
}

/// One graph: the way in for its updates, and the way out for its measure's results.
pub(crate) struct Graph {
    pub id: LayoutId,
    pub entry: Arc<GraphEntry>,
    pub kind: Arc<dyn Kind>,
    pub measure: Arc<dyn Measure>,
    pub packer: Packer,
    pub results: Arc<Results>,
    pub followers: Arc<Followers>,
    pub pager: Arc<Pager>,
    /// The same graph on its next layout, once it has one. They share their `results` and `followers`.
    successor: OnceLock<Arc<Graph>>,
    /// Whether readers have moved on to that too.
    is_superseded: AtomicBool,
}

impl Graph {
    /// How its updates and weights are written.
    pub fn rules(&self) -> Rules {
        self.entry.definition.rules(self.kind.is_bipartite())
    }

    /// The layout that takes its updates.
    pub fn newest(&self) -> &Self {
        self.successor.get().map_or(self, |successor| successor.newest())
    }

    /// The layout whose cells have all its results. Ask only once the result that is to be read has been chosen.
    pub fn readable(&self) -> &Self {
        self.readable_successor().map_or(self, |successor| successor.readable())
    }

    /// The next layout, if readers have moved on to it.
    pub fn readable_successor(&self) -> Option<&Arc<Self>> {
        self.successor.get().filter(|_| self.is_superseded.load(Ordering::Acquire))
    }

    /// Its measure, or the answer to a client who asks it for what only a matching has.
    pub fn matching(&self) -> Result<&Matching, Error> {
        (Named::unwrapped(&*self.measure) as &dyn Any).downcast_ref().ok_or_else(|| self.has_other_measure())
    }

    pub fn has_text_ids(&self) -> bool {
        self.entry.definition.has_text_ids
    }

    /// The answer to a client who asks for a measure that it does not have.
    pub fn has_other_measure(&self) -> Error {
        let (name, measure) = (&self.entry.name, self.kind.name());
        Error::not_found(format!("the measure of {name} is {measure}: see /v1/graphs/{name}/{measure}"))
    }
}

/// All graphs.
pub(crate) struct Graphs {
    pub kinds: Kinds,
    pub lender: Arc<Lender>,
    pub bookmarks: Bookmarks,
    /// The one turn for creating a graph whose definition is long.
    pub long_definition: tokio::sync::Semaphore,
    gateway: NodeId,
    log: LogClient,
    confirmer: Arc<Confirmer>,
    long_polls: Places,
    manual: ManualStatus,
    /// For the urgent measures and for the others, so that a lost cell of a slow one does not hold up a matching.
    urgent_pager: Arc<Pager>,
    other_pager: Arc<Pager>,
    heard: Mutex<Heard>,
}

#[derive(Default)]
struct Heard {
    course: Course,
    version: u64,
    by_id: BTreeMap<LayoutId, Arc<Graph>>,
    /// The first of those with each name.
    by_name: BTreeMap<String, Arc<Graph>>,
    /// The graphs that have been dropped under their readers, until their names are taken again.
    dropped: Vec<(String, Weak<Results>)>,
    quotas: BTreeMap<String, u64>,
    rough_edges: RoughEdges,
    time_without_setback_ms: Option<u64>,
}

impl Graphs {
    /// Starts following the leader.
    pub fn follow(
        gateway: NodeId,
        log: LogClient,
        kinds: Kinds,
        cells: &Arc<Cells>,
        limits: Limits,
        manual: ManualStatus,
    ) -> Arc<Self> {
        let graphs = Arc::new_cyclic(|graphs: &Weak<Self>| {
            let graphs = graphs.clone();
            let confirmer = Confirmer::start(move || {
                let graphs = graphs.upgrade().expect("the task that follows the leader keeps them");
                async move { graphs.refresh(Duration::ZERO).await }
            });
            Self {
                kinds,
                lender: Lender::start(),
                bookmarks: Bookmarks::new(log.clone()),
                long_definition: tokio::sync::Semaphore::new(1),
                gateway,
                log,
                confirmer: Arc::new(confirmer),
                long_polls: Places::new(limits.long_polls_max),
                manual,
                urgent_pager: Arc::new(Pager::new(cells.clone(), limits.fetching_bytes)),
                // Only a matching has long streams.
                other_pager: Arc::new(Pager::new(cells.clone(), limits.fetching_bytes / 4)),
                heard: Mutex::default(),
            }
        });
        let following = graphs.clone();
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = async { while !following.refresh(FOLLOW_WAIT).await { sleep(RETRY_PAUSE).await } } => {}
                () = following.follow_without_leader() => {}
            }
            loop {
                if !following.refresh(FOLLOW_WAIT).await {
                    sleep(RETRY_PAUSE).await;
                }
            }
        });
        graphs
    }

    /// Whether the log has ever answered.
    pub fn is_known(&self) -> bool {
        self.heard.lock().course.through.is_some()
    }

    /// What is poor about the newest result of `graph` that this gateway has heard of, if anything is.
    pub fn warning(&self, graph: &Graph) -> Option<String> {
        let of_edges = "its betweenness is rough for edges: the error bound is over half of the best edge's score. More memory or \
                        more nodes may allow more samples. Neither helps if no edge is central at all";
        let warning = graph.kind.warning(&graph.results.at_hand()?.summary);
        let warning = warning.or_else(|| self.heard.lock().rough_edges.has(graph.entry.id).then(|| of_edges.into()))?;
        Some(format!("the graph {}: {warning}", graph.entry.name))
    }

    /// Notes that a client is shown a ranking of the edges of `graph`.
    pub fn note_edge_ranking(&self, graph: &Graph, is_rough: bool) {
        self.heard.lock().rough_edges.note_answer(graph.entry.id, is_rough);
    }

    /// Those that it knows of, oldest first.
    pub fn at_hand(&self) -> Vec<Arc<Graph>> {
        self.heard.lock().by_id.values().filter(|graph| graph.successor.get().is_none()).cloned().collect()
    }

    /// Makes sure that it knows of all that any gateway had heard of before now.
    pub async fn confirm(&self) -> Result<(), Error> {
        self.confirmer.confirm().await
    }

    /// The graph called `name`. Only the leader can say that there is none.
    pub async fn find(&self, name: &str) -> Result<Option<Arc<Graph>>, Error> {
        match self.known(name) {
            Some(graph) => Ok(Some(graph)),
            None => self.confirm().await.map(|()| self.known(name)),
        }
    }

    /// The quota that the graph called `name` was last heard to have.
    pub fn max_bytes(&self, name: &str) -> Option<u64> {
        self.heard.lock().quotas.get(name).copied()
    }

    /// The graph that was last heard to have `name`.
    pub fn known(&self, name: &str) -> Option<Arc<Graph>> {
        let graph = self.heard.lock().by_name.get(name).cloned()?;
        let _outside_a_route = FOUND.try_with(|found| found.set(Some(graph.clone())));
        Some(graph)
    }

    /// The same, with the contract's answer if there is none.
    pub async fn get(&self, name: &str) -> Result<Arc<Graph>, Error> {
        self.find(name).await?.ok_or_else(|| Error::no_graph(name))
    }

    /// The same for a request that only some definitions suit. If the graph's does not, it is surely the present one.
    ///
    /// A reader who has given a `deadline` waits that long for the leader.
    pub async fn get_suiting(
        &self,
        name: &str,
        deadline: Option<Instant>,
        suits: impl Fn(&Graph) -> bool,
    ) -> Result<Arc<Graph>, Error> {
        if let Some(graph) = self.known(name).filter(|graph| suits(graph)) {
            return Ok(graph);
        }
        // This gateway may have missed a new graph, and the drop of another of the same name.
        self.confirmer.confirm_by(deadline, &self.long_polls).await?;
        self.known(name).ok_or_else(|| Error::no_graph(name))
    }

    /// A graph, whatever its name is now. If it has been dropped, only its checkpoint can be read.
    pub async fn former(&self, FormerGraph { measure, entry, .. }: &FormerGraph) -> Result<Arc<Graph>, Error> {
        let graph = match entry.is_dropped() {
            true => self.graph(*measure, entry.clone(), None),
            false => self.confirm().await.map(|()| self.heard.lock().by_id.get(measure).cloned())?,
        };
        graph.ok_or_else(|| Error::unavailable("the graph has just been dropped or moved: ask again"))
    }

    /// The newest layout of the graph that has had the layout `id`, if it has another by now.
    pub async fn heir(&self, id: LayoutId) -> Option<Arc<Graph>> {
        let known = || self.heard.lock().by_id.values().rfind(|graph| graph.entry.former_ids.contains(&id)).cloned();
        match known() {
            None => self.confirm().await.ok().and_then(|()| known()),
            heir => heir,
        }
    }

    /// Has `ask` put a change of the catalogue to the log, as [`Lender::with_ticket`] does, and learns a bookmark that stands for it.
    pub async fn change<T, F>(&self, shown: Option<Ticket>, ask: impl Fn(u64) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<Result<T, VoidTicket>, Error>>,
    {
        let answer = self.lender.with_ticket(shown, ask).await?;
        self.confirm().await.map(|()| answer)
    }

    /// Fails if a request that acts on all graphs has `shown` a ticket that is void for any. Every ticket but the newest is.
    pub async fn check_for_all(&self, shown: Option<Ticket>) -> Result<(), Error> {
        let Some(shown) = shown else { return Ok(()) };
        self.confirm().await?;
        self.lender.check_newest(shown)
    }

    /// Learns what any log node knows to be committed, for stale reads after a start. It proves nothing about what is newest.
    async fn follow_without_leader(&self) {
        loop {
            sleep(STALE_PAUSE).await;
            let call = WatchStale(self.watch(Duration::ZERO));
            if let Some(news) = self.log.ask_any(&call, CALL_TIMEOUT).await {
                self.learn(&call.0, news);
            }
        }
    }

    fn watch(&self, wait: Duration) -> Watch {
        let mut heard = self.heard.lock();
        let rough_edges = heard.rough_edges.own();
        let resting = heard.by_id.iter().filter(|(_, graph)| !graph.kind.is_urgent());
        Watch {
            awaited: resting.filter_map(|(&id, graph)| Some((id, graph.results.awaited()?))).collect(),
            rough_edges,
            gateway: self.gateway,
            after: heard.course.through,
            timeline: heard.course.timeline,
            version: heard.version,
            wait_ms: wait.as_millis() as u32,
        }
    }

    /// Asks the leader for news, and says whether it answered.
    async fn refresh(&self, wait: Duration) -> bool {
        loop {
            let call = self.watch(wait);
            let Ok(news) = self.log.ask(&call, wait + CALL_TIMEOUT).await else { return false };
            match self.learn(&call, news) {
                Step::AskAgain => {}
                Step::Refuse => {
                    // Or the readers that insist would ask without a pause.
                    sleep(RETRY_PAUSE).await;
                    return false;
                }
                Step::GoOn | Step::StartOver | Step::Pass => {
                    self.confirmer.note_answer();
                    return true;
                }
            }
        }
    }

    /// See [`Watched::time_without_setback_ms`].
    pub fn time_without_setback_ms(&self) -> Option<u64> {
        self.heard.lock().time_without_setback_ms
    }

    /// Answers may overlap and come in any order, but each begins no later than where those before it ended.
    fn learn(&self, call: &Watch, news: Watched) -> Step {
        let mut heard = self.heard.lock();
        let step = heard.course.step(call, &news);
        if step == Step::StartOver {
            self.forget(&mut heard);
        }
        if matches!(step, Step::GoOn | Step::StartOver) {
            self.take(&mut heard, news);
        }
        step
    }

    /// Gives up the graphs of another history, whose ids and batches may mean other things in this one.
    fn forget(&self, heard: &mut Heard) {
        tracing::warn!("the leader lacks entries that this gateway has heard of, so it forgets all graphs and results");
        for graph in std::mem::take(&mut heard.by_id).into_values() {
            graph
                .results
                .end(Error::unavailable("this node had followed a log that the cluster has given up: ask again"));
        }
        heard.rough_edges = RoughEdges::default();
        self.bookmarks.forget();
    }

    fn take(&self, heard: &mut Heard, news: Watched) {
        let Watched {
            version,
            ticket,
            graphs,
            quotas,
            results,
            lost_batches,
            bookmark,
            leaders_mark,
            rough_edges,
            time_without_setback_ms,
            ..
        } = news;
        heard.version = version;
        heard.rough_edges.others = rough_edges;
        heard.time_without_setback_ms = time_without_setback_ms;
        self.lender.learn(ticket);
        self.bookmarks.learn(bookmark, leaders_mark);
        self.bookmarks.learn_lost(&lost_batches);
        if let Some(entries) = graphs {
            heard.quotas = quotas;
            let mut old = std::mem::take(&mut heard.by_id);
            for (id, entry) in entries {
                let former = entry.former_ids.iter().rev().find_map(|id| heard.by_id.get(id).or(old.get(id))).cloned();
                // This gateway may have missed a drop and an undrop. Those who read the earlier life must see it end.
                let is_this_life =
                    |known: &Arc<Graph>| (&known.entry.name, known.entry.life) == (&entry.name, entry.life);
                let former = former.filter(is_this_life);
                let known = old.get(&id).is_some_and(is_this_life).then(|| old.remove(&id)).flatten();
                let Some(graph) = self.graph(id, entry, known.or(former.clone())) else { continue };
                former.inspect(|former| drop(former.successor.set(graph.clone())));
                heard.by_id.insert(id, graph);
            }
            old.values().for_each(|graph| graph.is_superseded.store(true, Ordering::Release));
            for dropped in old.into_values().filter(|graph| graph.successor.get().is_none()) {
                dropped.results.end(Error::no_graph(&dropped.entry.name));
                heard.dropped.push((dropped.entry.name.clone(), Arc::downgrade(&dropped.results)));
            }
            let Heard { by_id, by_name, dropped, .. } = &mut *heard;
            by_name.clear();
            by_name.extend(by_id.values().rev().map(|graph| (graph.entry.name.clone(), graph.clone())));
            dropped.retain(|(name, results)| {
                let Some(results) = results.upgrade() else { return false };
                let is_replaced = by_name.contains_key(name);
                if is_replaced {
                    results.amend_ending(Error::unavailable(format!(
                        "the graph {name} has just been replaced: ask again"
                    )));
                }
                !is_replaced
            });
        }
        for (id, news) in results {
            heard.by_id.get(&id).inspect(|graph| graph.results.learn(news, &lost_batches));
        }
    }

    /// The graph of `entry`, with what is known of its results. `None` if this program lacks its kind of measure.
    fn graph(&self, id: LayoutId, entry: Arc<GraphEntry>, known: Option<Arc<Graph>>) -> Option<Arc<Graph>> {
        let may_rest = self.kinds.get(&entry.definition.measure).is_some_and(|kind| !kind.is_urgent());
        let (results, followers) = match known {
            Some(known) if known.entry == entry => return Some(known),
            Some(known) => (known.results.clone(), known.followers.clone()),
            None => (
                Arc::new(Results::new(self.confirmer.clone(), self.long_polls.clone(), self.manual.clone(), may_rest)),
                Arc::default(),
            ),
        };
        let (kind, measure) = (self.kinds.get(&entry.definition.measure)?.clone(), entry.measure(&self.kinds)?);
        let packer = Packer::new(entry.definition.rules(kind.is_bipartite()), id, &entry, measure.clone());
        let pager = if kind.is_urgent() { &self.urgent_pager } else { &self.other_pager }.clone();
        let (successor, is_superseded) = Default::default();
        Some(Arc::new(Graph { id, entry, kind, measure, packer, results, followers, pager, successor, is_superseded }))
    }
}
