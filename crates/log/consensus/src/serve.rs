//! Answering the other log nodes.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::OptionFuture;
use openraft::raft::{AppendError, VoteResponse};
use roundhouse_environment::{Call, Host};
use roundhouse_model::{NodeId, Timeline};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::fence::{Fences, Refusal};
use crate::incarnations::Stamped;
use crate::messages::{
    Append, AppendOutcome, AppendReply, AskBarrier, AskFenced, AskRecovered, AskReport, AskSlowestWrite, AskVote,
    FencedReport, Fetch, Fetched, Install, Installed, NoteFork, Ping, TakeLead,
};
use crate::node::{Life, Node};
use crate::pieces::{Added, Assembly};
use crate::recovery::history::Standing;
use crate::recovery::rule::{Line, Report};
use crate::timing::PROPOSAL_TIMEOUT;
use crate::types::{EntryId, ORIGIN, Types, Vote};
use crate::{fitness, forks, outgrown, recovery};

/// Takes all calls of this crate. Each caller has only a few under way, and none is kept waiting for ever.
pub(crate) fn serve(node: &Arc<Node>) {
    handle_if(node, Standing::may_follow, append);
    handle_if(node, Standing::may_follow, vote);
    handle_if(node, Standing::may_follow, install);
    handle(node, barrier);
    handle(node, fetch);
    handle(node, take_lead);
    handle(node, |node, AskSlowestWrite| async move { Some(as_candidate(&node)?.copy?.write_times().slowest()) });
    handle(node, report);
    handle(node, fenced_report);
    handle(node, fitness::time_trips);
    let warned = node.clone();
    node.host.serve(move |_, NoteFork| {
        warned.fork_met.notify_one();
        std::future::ready(())
    });
    let asked = node.clone();
    node.host.serve(move |_, AskRecovered| std::future::ready(asked.life.lock().is_recovered()));
    let pinged = node.clone();
    node.host.serve(move |from, Ping| std::future::ready(pinged.meet(from) && pinged.life.lock().raft.is_some()));
}

/// Ends once another node takes this one for a member of the log, or asks whether it could be one. A log that is started then takes over the calls.
pub fn until_called(host: &Host) -> impl Future<Output = ()> + use<> {
    fn decline<C: Call<Reply: Default>>(host: &Host, called: Arc<Notify>) {
        host.serve(move |_, _: C| {
            called.notify_one();
            std::future::ready(C::Reply::default())
        });
    }
    let called = Arc::new(Notify::new());
    for decline in [decline::<AskReport>, decline::<AskFenced>, decline::<AskVote>, decline::<Append>] {
        decline(host, called.clone());
    }
    let host = host.clone();
    async move {
        called.notified().await;
        host.stop_serving::<AskReport>();
        host.stop_serving::<AskFenced>();
        host.stop_serving::<AskVote>();
        host.stop_serving::<Append>();
    }
}

fn handle<C, T, F>(node: &Arc<Node>, handler: impl Fn(Arc<Node>, C) -> F + Send + Sync + 'static)
where
    C: Call<Reply = Option<T>>,
    F: Future<Output = Option<T>> + Send + 'static,
{
    handle_if(node, |_, _| true, handler);
}

/// The same, for the callers whose standing `suits` this node's.
fn handle_if<C, T, F>(
    node: &Arc<Node>,
    suits: fn(Standing, Standing) -> bool,
    handler: impl Fn(Arc<Node>, C) -> F + Send + Sync + 'static,
) where
    C: Call<Reply = Option<T>>,
    F: Future<Output = Option<T>> + Send + 'static,
{
    let shared = node.clone();
    node.host.serve(move |from: NodeId, Stamped(call, stamp)| {
        let (node, asked_as) = (shared.clone(), shared.incarnations.own());
        let is_heard = node.meet(from)
            && node.may_hear(from, stamp.as_ref())
            && stamp.as_ref().is_none_or(|stamp| suits(Standing::of(&node), stamp.standing));
        let reply = OptionFuture::from(is_heard.then(|| timeout(PROPOSAL_TIMEOUT, handler(node.clone(), call))));
        async move {
            // A later process of either may have been heard of meanwhile.
            let is_current = || node.may_hear(from, stamp.as_ref()) && node.incarnations.own() == asked_as;
            let reply = reply.await.and_then(Result::ok).flatten().filter(|_| is_current());
            Stamped(reply, stamp.map(|_| node.stamp()))
        }
    });
}

async fn report(node: Arc<Node>, AskReport: AskReport) -> Option<Report> {
    let own = recovery::report(&node, &*node.life().copy?);
    if outgrown::leads_alone(&node) {
        outgrown::ask_back(&node, &own);
    }
    Some(own)
}

async fn fenced_report(node: Arc<Node>, AskFenced(absent): AskFenced) -> Option<FencedReport> {
    let is_recovered = Fences::raise(&node, &absent).then(|| node.life.lock().is_recovered())?;
    Some(FencedReport { fences: node.fences.list(), is_recovered, report: report(node, AskReport).await? })
}

async fn append(node: Arc<Node>, Append(request, line): Append) -> Option<AppendReply> {
    if outgrown::leads_alone(&node) {
        outgrown::hear_rival(&node, &request);
        return None;
    }
    let life = node.life();
    let (raft, vote) = (life.raft?, life.copy.filter(|copy| forks::may_meet(&node, copy, line))?.vote());
    let leader = request.vote;
    if leader.leader_id >= vote.leader_id {
        if let Some(refusal) = node.fences.refusal(&leader) {
            // It may have a majority without this node, which could then never follow. So its term is ended.
            let outcome = AppendOutcome::HigherVote(Vote::new(leader.leader_id.term + 1, node.host.id().0));
            return matches!(refusal, Refusal::TooOld).then_some(AppendReply { outcome, is_recovered: false });
        }
        // Noted on arrival: a follower that waits for its own disk has no reason to doubt the leader.
        node.contacts
            .lock()
            .heard_leader(NodeId(leader.leader_id.node_id), request.leader_commit.map_or(0, |id| id.index));
        node.contact_made.notify_waiters();
    }
    let (is_new_leader, has_entries) = (request.vote != vote, !request.entries.is_empty());
    let result = raft.append_entries(request).await.ok()?;
    if has_entries && result.is_ok() {
        // Whoever was sending a cut has given up, or need not go on.
        *node.incoming_cut.lock() = Assembly::default();
    }
    if is_new_leader && !matches!(result, Err(AppendError::HigherVote(_))) {
        node.news.notify_one();
    }
    let may_answer = matches!(result, Err(AppendError::HigherVote(_))) || node.fences.refusal(&leader).is_none();
    may_answer.then(|| AppendReply { outcome: result.into(), is_recovered: node.life.lock().is_recovered() })
}

async fn vote(node: Arc<Node>, AskVote { request, is_trial, line }: AskVote) -> Option<VoteResponse<Types>> {
    let life = node.life();
    let (raft, copy) = (life.raft?, life.copy.filter(|copy| forks::may_meet(&node, copy, line))?);
    let (candidate, last) = (request.vote, request.last_log_id.unwrap_or(ORIGIN));
    let is_fenced = || node.fences.refusal(&candidate).is_some();
    if life.floor.is_some_and(|floor| !floor.is_reached_by(last)) || is_fenced() {
        return None;
    }
    if is_trial {
        // openraft would stay disloyal to a leader that was given up by mistake.
        if node.contacts.lock().loyalty.leader().is_some() {
            return Some(VoteResponse::new(copy.vote(), Some(copy.outline(|outline| outline.last())), false));
        }
        return raft.pre_vote(request).await.ok();
    }
    let response = raft.vote(request).await.ok()?;
    if response.vote_granted {
        node.contacts.lock().voted_at = Some(Instant::now());
    }
    Some(response).filter(|_| !is_fenced())
}

/// The node's life, if the node may campaign. It may not before it has recovered: it could have voted for another in
/// this term and lost that with its disk, and would now vote for itself as well.
pub(crate) fn as_candidate(node: &Node) -> Option<Life> {
    Some(node.life()).filter(|life| life.is_recovered() && !node.is_retiring.load(Ordering::Relaxed))
}

async fn take_lead(node: Arc<Node>, TakeLead(request, frailty): TakeLead) -> Option<()> {
    let raft = as_candidate(&node)?.raft?;
    fitness::note_handover(&node);
    if let Some(frailty) = frailty {
        let from = NodeId(request.from_leader().leader_id.node_id);
        node.contacts.lock().predecessor = Some((from, frailty, Instant::now()));
    }
    raft.handle_transfer_leader(request).await.ok()?.ok()
}

async fn install(node: Arc<Node>, Install { vote, piece, line }: Install) -> Option<Installed> {
    let life = Some(node.life()).filter(|_| !outgrown::leads_alone(&node) && node.fences.refusal(&vote).is_none())?;
    let (raft, copy) = (life.raft?, life.copy.filter(|copy| forks::may_meet(&node, copy, line))?);
    let added = node.incoming_cut.lock().add(&**node.host.disk(), piece);
    match added.map_err(|error| copy.spoil(error)).ok()? {
        Added::Done(point, state) => {
            let snapshot = crate::raft::apply::snapshot(point, Some(state));
            let response = raft.install_full_snapshot(vote, snapshot).await.ok()?;
            node.fences.refusal(&vote).is_none().then_some(Installed::Wholly(response))
        }
        Added::WantsMore => Some(Installed::Partly),
        Added::Stray => None,
    }
}

async fn barrier(node: Arc<Node>, AskBarrier(history, line): AskBarrier) -> Option<EntryId> {
    let copy = node.life().copy.filter(|copy| history.fits(copy.history()))?;
    let may_follow = match (Line::of(&node, &copy), &line) {
        (Some(own), Some(line)) => !own.is_forked_from(line),
        // It has asked in an older format, and learns this one from the refusal.
        (Some(_), None) => node.state.format() < Timeline::FORMAT,
        (None, _) => true,
    };
    let id = node.life().raft.filter(|_| may_follow && node.may_append())?.write_blank().await.ok()?.log_id;
    Some(id).filter(|&id| line.is_none_or(|line| !line.has_passed_over(id)))
}

async fn fetch(node: Arc<Node>, Fetch { id, offset }: Fetch) -> Option<Fetched> {
    let copy = node.life().copy?;
    if id.index <= copy.cut_index() {
        return copy.read_piece(&copy.open_cut().await.ok()?, offset).await.ok().map(Fetched::Cut);
    }
    let was_unread = || copy.damage().is_some_and(|it| it.unread_entries.iter().any(|ids| ids.contains(&id.index)));
    match copy.find(id).await {
        Ok(record) => Some(record.map_or(Fetched::Nothing, Fetched::Entry)),
        // Its reads have failed for so long that it counts as damage.
        Err(_) if was_unread() && copy.check().is_ok() => Some(Fetched::Nothing),
        Err(error) => {
            copy.spoil(error);
            None
        }
    }
}
