//! Typed calls and notices over frames.
//!
//! A frame is the sender's format, a postcard-encoded [`Head`], and then the message in that format.
//! Messages to oneself take the same path, so a cluster
//! of one runs the same code as any other.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use roundhouse_model::{FormatVersion, NodeId, payload};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::{Channel, Host};

/// A message that is answered. It may be carried out even though no answer comes.
pub trait Call: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Tells it from every other call and notice.
    const KIND: u8;
    /// What it and its answer travel by.
    const CHANNEL: Channel = Channel::Main;
    /// The answer.
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

/// A message that is not answered, and may be lost.
pub trait Notice: Serialize + DeserializeOwned + Send + 'static {
    /// Tells it from every other call and notice.
    const KIND: u8;
    /// What it travels by.
    const CHANNEL: Channel = Channel::Main;
}

/// A call timed out, or its node is out of reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("node {0} did not answer")]
pub struct NoAnswer(pub NodeId);

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Head {
    Request { kind: u8, call: Option<u64> },
    Reply { kind: u8, call: u64 },
}

type Handler = Arc<dyn Fn(&Host, NodeId, Option<u64>, &[u8]) -> postcard::Result<()> + Send + Sync>;
/// Decodes a reply, and hands it to the one who is waiting.
type Caller = Box<dyn FnOnce(&[u8]) + Send>;

pub(crate) struct Switchboard {
    handlers: RwLock<BTreeMap<u8, Handler>>,
    /// For each kind of call: whether it is served [on any thread](Host::serve_on_any_thread).
    suits_any_thread: [AtomicBool; 1 << u8::BITS],
    waiting: Mutex<BTreeMap<(NodeId, u64), (Channel, Caller)>>,
    /// Starts at random, or a late reply to the node's previous life could pass for the answer to a new call.
    next_call: AtomicU64,
    /// Whether a message has come in a format that this program lacks.
    is_outdated: AtomicBool,
    /// The nodes that are [shunned](Host::shun), each with the one kind of call that still passes.
    shunned: RwLock<BTreeMap<NodeId, u8>>,
    /// Whether there are any. It spares each frame the lock.
    has_shunned: AtomicBool,
}

impl Switchboard {
    pub(crate) fn new(incarnation: u64) -> Self {
        Self {
            handlers: RwLock::default(),
            suits_any_thread: std::array::from_fn(|_| AtomicBool::default()),
            waiting: Mutex::default(),
            next_call: AtomicU64::new(incarnation),
            is_outdated: AtomicBool::default(),
            shunned: RwLock::default(),
            has_shunned: AtomicBool::default(),
        }
    }

    fn passes(&self, node: NodeId, kind: u8) -> bool {
        !self.has_shunned.load(Ordering::Relaxed) || self.shunned.read().get(&node).is_none_or(|&open| open == kind)
    }
}

thread_local! {
    static HOME: OnceCell<Handle> = const { OnceCell::new() };
}

/// Has all that this thread sends leave from one of the node's own loops, `home`. So no handler runs on this thread,
/// unless it [may](Host::serve_on_any_thread).
pub fn send_from(home: Handle) {
    HOME.with(|slot| drop(slot.set(home)));
}

/// Whether this thread [sends from another](send_from).
pub fn is_away_from_home() -> bool {
    HOME.with(|home| home.get().is_some())
}

/// Forgets a call when its caller stops waiting.
struct Waiting<'a>(&'a Switchboard, (NodeId, u64));

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.waiting.lock().remove(&self.1);
    }
}

impl Host {
    /// A number that no node is likely to have drawn before, in this life or another.
    pub fn fresh_number(&self) -> u64 {
        self.0.rpc.next_call.fetch_add(1, Ordering::Relaxed)
    }

    /// Sends `call` once, and waits for its answer.
    pub async fn call<C: Call>(&self, to: NodeId, call: &C, timeout: Duration) -> Result<C::Reply, NoAnswer> {
        let rpc = &self.0.rpc;
        let number = self.fresh_number();
        let (sender, receiver) = oneshot::channel();
        let caller = |body: &[u8]| drop(sender.send(postcard::from_bytes(body)));
        rpc.waiting.lock().insert((to, number), (C::CHANNEL, Box::new(caller)));
        let _waiting = Waiting(rpc, (to, number));
        self.send(C::CHANNEL, to, C::KIND, &self.encode(Head::Request { kind: C::KIND, call: Some(number) }, call));
        let Ok(Ok(Ok(reply))) = tokio::time::timeout(timeout, receiver).await else { return Err(NoAnswer(to)) };
        Ok(reply)
    }

    /// Sends `notice` once to each of some nodes.
    pub fn tell<N: Notice>(&self, to: impl IntoIterator<Item = NodeId>, notice: &N) {
        let frame = self.encode(Head::Request { kind: N::KIND, call: None }, notice);
        to.into_iter().for_each(|node| self.send(N::CHANNEL, node, N::KIND, &frame));
    }

    /// Answers every call of one kind, each in its own task on the current loop. The handler bounds how many it keeps waiting.
    pub fn serve<C: Call, F>(&self, handler: impl Fn(NodeId, C) -> F + Send + Sync + 'static)
    where
        F: Future<Output = C::Reply> + Send + 'static,
    {
        self.serve_on(self.current_loop(), handler);
    }

    /// The same for a `handler` that may run on any thread. A call is then served by the loop that reads it from the network, and a
    /// thread that [sends from another](send_from) serves its own.
    pub fn serve_on_any_thread<C: Call, F>(&self, handler: impl Fn(NodeId, C) -> F + Send + Sync + 'static)
    where
        F: Future<Output = C::Reply> + Send + 'static,
    {
        self.serve_on(None, handler);
        self.0.rpc.suits_any_thread[usize::from(C::KIND)].store(true, Ordering::Relaxed);
    }

    fn serve_on<C: Call, F>(&self, home: Option<Handle>, handler: impl Fn(NodeId, C) -> F + Send + Sync + 'static)
    where
        F: Future<Output = C::Reply> + Send + 'static,
    {
        self.handle(C::KIND, home, move |host, from, call, message| {
            let Some(call) = call else { return };
            let (host, reply, head) = (host.clone(), handler(from, message), Head::Reply { kind: C::KIND, call });
            tokio::spawn(async move {
                let reply = reply.await;
                let frame = host.encode(head, &reply);
                host.send(C::CHANNEL, from, C::KIND, &frame)
            });
        });
    }

    /// `None` if the node has only one.
    fn current_loop(&self) -> Option<Handle> {
        self.loops().map(|_| Handle::current())
    }

    /// Undoes [`Host::serve`], so that another handler can take over.
    pub fn stop_serving<C: Call>(&self) {
        self.0.rpc.suits_any_thread[usize::from(C::KIND)].store(false, Ordering::Relaxed);
        let _handler = self.0.rpc.handlers.write().remove(&C::KIND);
    }

    /// Hands every notice of one kind to `handler`, on the current loop. One that is told there is handled inside [`Host::tell`].
    pub fn listen<N: Notice>(&self, handler: impl Fn(NodeId, N) + Send + Sync + 'static) {
        self.handle(N::KIND, self.current_loop(), move |_, from, _, notice| handler(from, notice));
    }

    /// Takes a frame from the network. One that makes no sense, or that no part of this node wants, is dropped.
    pub fn deliver(&self, from: NodeId, frame: &[u8]) {
        let Ok(((format, head), body)) = postcard::take_from_bytes::<(FormatVersion, Head)>(frame) else { return };
        let (Head::Request { kind, .. } | Head::Reply { kind, .. }) = head;
        if !self.0.rpc.passes(from, kind) {
            return;
        }
        if from != self.id() {
            self.0.meter.count_received(from, kind, frame.len());
        }
        if format <= FormatVersion::NEWEST {
            self.learn_format(format);
            format.applying_to(|| self.dispatch(from, head, body));
        } else if !self.0.rpc.is_outdated.swap(true, Ordering::Relaxed) {
            tracing::error!("node {from} sends format {format}, so this node cannot take part without a later program");
        }
    }

    fn dispatch(&self, from: NodeId, head: Head, body: &[u8]) {
        match head {
            Head::Request { kind, call } => {
                let handler = self.0.rpc.handlers.read().get(&kind).cloned();
                if let Some(Err(error)) = handler.map(|handler| handler(self, from, call, body)) {
                    tracing::warn!(%from, kind, %error, "dropped a message that does not decode");
                }
            }
            Head::Reply { call, .. } => {
                let caller = self.0.rpc.waiting.lock().remove(&(from, call));
                if let Some((_, caller)) = caller {
                    caller(body);
                }
            }
        }
    }

    /// From now on drops every message from `node` and to it, except the calls `C` and their answers.
    pub fn shun<C: Call>(&self, node: NodeId) {
        self.0.rpc.shunned.write().insert(node, C::KIND);
        self.0.rpc.has_shunned.store(true, Ordering::Relaxed);
    }

    /// Whether it does so.
    pub fn shuns(&self, node: NodeId) -> bool {
        self.0.rpc.has_shunned.load(Ordering::Relaxed) && self.0.rpc.shunned.read().contains_key(&node)
    }

    /// Fails the calls that wait on `node`. The network says this when it knows, to spare them their timeouts.
    pub fn lost(&self, node: NodeId) {
        self.0.rpc.waiting.lock().retain(|&(to, _), _| to != node);
    }

    /// Returns when the network next [says so](Host::lost) of `node`. It waits as a call does that is never sent.
    pub async fn until_lost(&self, node: NodeId) {
        let (key, (sender, receiver)) = ((node, self.fresh_number()), oneshot::channel::<()>());
        self.0.rpc.waiting.lock().insert(key, (Channel::Main, Box::new(|_| drop(sender))));
        let _waiting = Waiting(&self.0.rpc, key);
        let _dropped = receiver.await;
    }

    /// The same for the calls of one `channel`.
    pub fn lost_on(&self, channel: Channel, node: NodeId) {
        self.0.rpc.waiting.lock().retain(|&(to, _), &mut (by, _)| (to, by) != (node, channel));
    }

    /// Drops all handlers, and with them the parts of the node that hold this host in turn.
    pub fn close(&self) {
        drop(std::mem::take(&mut *self.0.rpc.handlers.write()));
    }

    /// Has `handler` called on the loop `home`, or with none, wherever a message arrives.
    fn handle<M: DeserializeOwned + Send + 'static>(
        &self,
        kind: u8,
        home: Option<Handle>,
        handler: impl Fn(&Host, NodeId, Option<u64>, M) + Send + Sync + 'static,
    ) {
        let handler = Arc::new(handler);
        let decode = move |host: &Host, from, call, body: &[u8]| {
            let message = postcard::from_bytes(body)?;
            match home.as_ref().filter(|home| home.id() != Handle::current().id()) {
                Some(home) => {
                    let (own, handler) = (host.clone(), handler.clone());
                    host.cross(home, from, body.len(), Box::new(move || handler(&own, from, call, message)));
                }
                None => handler(host, from, call, message),
            }
            Ok(())
        };
        let earlier = self.0.rpc.handlers.write().insert(kind, Arc::new(decode));
        assert!(earlier.is_none(), "two messages share the kind {kind}");
    }

    fn send(&self, channel: Channel, to: NodeId, kind: u8, frame: &Bytes) {
        let stays_here = to == self.id() && self.0.rpc.suits_any_thread[usize::from(kind)].load(Ordering::Relaxed);
        if !stays_here && let Some(home) = HOME.with(|home| home.get().cloned()) {
            let (host, frame) = (self.clone(), frame.clone());
            return drop(home.spawn(async move { host.send(channel, to, kind, &frame) }));
        }
        if to == self.id() {
            return payload::sharing(frame, || self.deliver(to, frame));
        }
        if self.0.rpc.passes(to, kind) {
            self.0.meter.count_sent(to, kind, frame.len());
            self.net().send_on(channel, to, frame);
        }
    }

    /// Measures first, because a buffer that doubles its way to a large frame holds up to three times as much.
    fn encode(&self, head: Head, message: &impl Serialize) -> Bytes {
        let frame = (self.format(), head, message);
        frame.0.applying_to(|| {
            let size = postcard::experimental::serialized_size(&frame).expect("messages are plain data");
            postcard::to_extend(&frame, Vec::with_capacity(size)).expect("messages are plain data").into()
        })
    }
}
