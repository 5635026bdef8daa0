//! Raft's messages on their way out.
//!
//! A leader sends only to a node that it has heard from lately, and only while it hears from a majority. Otherwise it
//! pings, which Raft never sees. So a leader that can speak but not hear stops holding its followers back from an
//! election, and no megabytes queue up for a node that is paused.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, FuturesOrdered, FuturesUnordered};
use futures::{FutureExt, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, VoteRequest, VoteResponse};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use roundhouse_environment::{Call, NoAnswer};
use roundhouse_model::NodeId;
use tokio::time::{Instant, sleep, timeout};

use super::apply::Snapshot;
use crate::copy::files::{Body, PIECE_BYTES};
use crate::copy::{LocalCopy, entry_bytes};
use crate::forks::Line;
use crate::messages::{Append, AskVote, Install, Installed, Ping};
use crate::node::Node;
use crate::timing::{BEHIND_CUT, CALL_TIMEOUT, HEARTBEAT_RESEND, SILENCE, transfer_timeout};
use crate::types::{Term, Types, Vote};

/// No more is sent to a follower while its share of the buffer, or this many messages, await its answer.
const WINDOW_MESSAGES: usize = 16;
const WINDOW_BYTES_MIN: usize = 1 << 20;

type Appended = Result<AppendResult<Types>, RPCError<Types>>;

#[derive(Clone)]
pub(super) struct Peers {
    pub node: Arc<Node>,
    pub copy: Arc<LocalCopy>,
}

impl RaftNetworkFactory<Types> for Peers {
    type Network = Link;

    async fn new_client(&mut self, to: u32, _: &()) -> Link {
        Link { peers: self.clone(), to: NodeId(to), is_for_heartbeats: false, answered: Mutex::default() }
    }

    async fn new_heartbeat_client(&mut self, to: u32, _: &()) -> Link {
        Link { is_for_heartbeats: true, ..self.new_client(to, &()).await }
    }
}

/// The way to one other node.
pub(super) struct Link {
    peers: Peers,
    to: NodeId,
    is_for_heartbeats: bool,
    /// In which lead of this node the other has last answered, and when. After a silence it may have another disk.
    answered: Mutex<Option<(Vote, Instant)>>,
}

impl Link {
    fn silent(&self) -> Unreachable<Types> {
        Unreachable::new(&NoAnswer(self.to))
    }

    /// openraft's tasks may outlast the node's life. Their calls would then bear the stamp of the next, which may have another log.
    async fn call<C: Call<Reply = Option<T>>, T>(&self, call: C, timeout: Duration) -> Option<T> {
        let Peers { node, copy } = &self.peers;
        node.life().copy.filter(|current| Arc::ptr_eq(current, copy))?;
        node.call(self.to, call, timeout).await.ok()?
    }

    fn line(&self) -> Option<Line> {
        Line::of(&self.peers.node, &self.peers.copy)
    }

    /// No follower hears of a commit that this node has not applied. It could show that to a stale read, and this node then
    /// [vouch](crate::Log::vouch) for an older state.
    fn append(&self, mut request: AppendEntriesRequest<Types>) -> Append {
        request.leader_commit = request.leader_commit.min(Some(self.peers.node.applied.id()));
        let is_known = self.answered.lock().is_some_and(|(vote, at)| vote == request.vote && at.elapsed() < SILENCE);
        Append(request, if is_known { None } else { self.line() })
    }

    fn is_in_touch(&self) -> bool {
        let contacts = self.peers.node.contacts.lock();
        contacts.has_heard(self.to) && self.peers.copy.outline(|outline| contacts.has_quorum(outline.members()))
    }

    /// Waits a while for heartbeats to get through.
    async fn get_in_touch(&self) -> Result<(), Unreachable<Types>> {
        let waiting = async {
            while !self.is_in_touch() {
                self.peers.node.contact_made.notified().await;
            }
        };
        timeout(CALL_TIMEOUT, waiting).await.map_err(|_| self.silent())
    }

    async fn send(&self, append: Append, timeout: Duration) -> Appended {
        let vote = append.0.vote;
        let reply = self.call(append, timeout).await;
        let reply = reply.ok_or_else(|| self.silent())?;
        self.peers.node.heard(self.to, Some(reply.is_recovered));
        *self.answered.lock() = Some((vote, Instant::now()));
        Ok(match reply.outcome.into() {
            Err(AppendError::HigherVote(vote)) => Err(AppendError::HigherVote(self.deposing(vote))),
            result => result,
        })
    }

    /// A follower's `vote`, in a form that ends this node's lead if it is higher than its own.
    ///
    /// One that was kept from another history may name this node. openraft would take it for its own campaign, and go on leading.
    fn deposing(&self, vote: Vote) -> Vote {
        let is_own = vote.leader_id.node_id == self.peers.node.host.id().0;
        let own = self.peers.copy.vote().leader_id;
        match is_own && vote.leader_id > own {
            true => Vote { leader_id: Term::of(vote.leader_id.term.max(own.term + 1), self.to.0), committed: false },
            false => vote,
        }
    }

    /// Sends a heartbeat again and again until one is answered, so that losing a few does not start an election.
    async fn beat(&self, heartbeat: Append) -> Appended {
        let (heartbeat, began_at) = (&heartbeat, Instant::now());
        let attempt = |delay: Duration| async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            if !self.is_in_touch() && self.peers.node.host.call(self.to, &Ping, SILENCE).await == Ok(true) {
                self.peers.node.heard(self.to, None);
            }
            if self.is_in_touch() { self.send(heartbeat.clone(), SILENCE).await.ok() } else { None }
        };
        let delays = (0..).map(|count| HEARTBEAT_RESEND * count).take_while(|&delay| delay < SILENCE);
        let mut replies = delays.map(attempt).collect::<FuturesUnordered<_>>().filter_map(std::future::ready);
        let reply = timeout(SILENCE, replies.next()).await.ok().flatten().ok_or_else(|| self.silent())?;
        self.peers.node.contacts.lock().beat_took(self.to, began_at.elapsed());
        Ok(reply)
    }

    /// Sends `requests` without waiting for each answer, and yields the answers in order.
    fn pipeline<S>(&self, requests: S) -> impl Stream<Item = Appended> + Send
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin,
    {
        let follower_count = self.peers.copy.outline(|outline| outline.members().nodes().count()).saturating_sub(1);
        let window_bytes = (self.peers.node.settings.buffer_bytes / follower_count.max(1)).max(WINDOW_BYTES_MIN);
        let start = (Some(requests), FuturesOrdered::new(), 0, None);
        stream::unfold(start, move |(mut requests, mut sent, mut sent_bytes, mut behind_since)| async move {
            loop {
                let has_room = sent_bytes < window_bytes && sent.len() < WINDOW_MESSAGES;
                let next_request = async { Some(requests.as_mut().filter(|_| has_room)?.next().await) };
                tokio::select! {
                    biased;
                    Some((bytes, reply)) = sent.next() => {
                        return Some((reply, (requests, sent, sent_bytes - bytes, behind_since)));
                    }
                    Some(request) = next_request => match request {
                        Some(request) => {
                            let bytes: usize = request.entries.iter().map(entry_bytes).sum();
                            sent_bytes += bytes;
                            let cut = *self.peers.node.applied.wanted_cut.borrow();
                            let is_behind = request.prev_log_id.map_or(0, |id| id.index) < cut;
                            behind_since = is_behind.then(|| behind_since.unwrap_or_else(Instant::now));
                            sent.push_back(async move { (bytes, self.send_entries(request, bytes, behind_since).await) });
                        }
                        None => requests = None,
                    },
                    else => return None,
                }
            }
        })
    }

    /// openraft drops no entry while some follower's stream is behind the cut. So such a stream is ended, or a follower that is
    /// slower than the writes would fill the leader's disk.
    async fn send_entries(
        &self,
        request: AppendEntriesRequest<Types>,
        bytes: usize,
        behind_since: Option<Instant>,
    ) -> Appended {
        if !self.is_in_touch() || behind_since.is_some_and(|since| since.elapsed() > BEHIND_CUT) {
            return Err(self.silent().into());
        }
        self.send(self.append(request), transfer_timeout(bytes)).await
    }

    async fn ask_vote(&self, ask: AskVote) -> Result<VoteResponse<Types>, RPCError<Types>> {
        // The answer waits for the voter's disk, which may be slow. A late one does no harm.
        let reply = self.call(ask, 5 * CALL_TIMEOUT).await;
        let reply = reply.ok_or_else(|| self.silent())?;
        self.peers.node.heard(self.to, None);
        Ok(reply)
    }
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = Option<Body>;

    async fn append_entries(&mut self, heartbeat: AppendEntriesRequest<Types>, _: RPCOption) -> Appended {
        self.beat(self.append(heartbeat)).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        option: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Appended>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        if self.is_for_heartbeats {
            return openraft::network::stream_append_sequential(self, requests, option);
        }
        let link = &*self;
        async move {
            link.get_in_touch().await?;
            let applied = &link.peers.node.applied;
            let requests = super::notices::thinned(requests, applied.awaited.subscribe()).then(async |request| {
                // What has just been committed is usually applied by the next task in line.
                if request.leader_commit > Some(applied.id()) {
                    tokio::task::yield_now().await;
                }
                request
            });
            Ok(link.pipeline(requests.boxed()).boxed())
        }
        .boxed()
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_vote(AskVote { request, is_trial: false, line: self.line() }).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_vote(AskVote { request, is_trial: true, line: self.line() }).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        _cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        self.get_in_touch().await?;
        let cut = self.peers.copy.open_cut().await.map_err(|error| Unreachable::new(&error))?;
        if snapshot.meta.last_log_id != Some(cut.whole.point.id) {
            return Err(Unreachable::new(&std::io::Error::other("the cut has moved")).into());
        }
        // After the last piece the follower writes them all, and syncs twice, before it answers.
        let timeout = transfer_timeout(cut.whole.len_bytes) + CALL_TIMEOUT;
        for offset in (0..cut.whole.len_bytes.max(1)).step_by(PIECE_BYTES) {
            let piece = self.peers.copy.read_piece(&cut, offset).await.map_err(|error| Unreachable::new(&error))?;
            let reply = self.call(Install { vote, piece, line: self.line() }, timeout).await;
            if let Installed::Wholly(response) = reply.ok_or_else(|| self.silent())? {
                return Ok(response);
            }
        }
        Err(self.silent().into())
    }
}
