//! Writing: each request is applied exactly once, however often it has to be sent.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::io::Write;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use roundhouse_model::{Batch, Rules, Shape, Update, push_csv_field};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::task::JoinSet;

use crate::age::{Moment, name_ending, named_at};
use crate::call::{Call, Repeat};
use crate::seen::Asked;
use crate::{Client, Error, Graph, NamedUpdate, Op, Receipt, VertexId};

/// A cluster may forget a producer after an hour, and then refuses its next `seq`. So one that is idle for this long,
/// and whose name does not matter, starts afresh.
const IDLE_MAX: Duration = Duration::from_secs(30 * 60);

/// The updates of one request, ready to send.
#[derive(Clone, Debug)]
pub struct Body(pub(crate) Bytes);

impl AsRef<[u8]> for Body {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Body {
    /// This many updates always fit the 1 MiB that a request may have.
    pub const UPDATES_MAX: usize = (1 << 20) / Self::LINE_BYTES_MAX;
    /// A release with three numbers of 20 digits, or a claim's deadline.
    pub(crate) const LINE_BYTES_MAX: usize = 72;

    /// Takes lines that are written out already, as [`Body::new`] writes them.
    pub fn of_csv(csv: Bytes) -> Self {
        Self(csv)
    }

    /// Writes `updates` as CSV.
    pub fn new(updates: &[Update]) -> Self {
        Self::with_decimals(updates, None)
    }

    /// The same for weights that are in a graph's smallest unit: with two `decimals`, 950 is written as 9.50.
    pub fn with_decimals(updates: &[Update], decimals: Option<u8>) -> Self {
        Self::by_rules(updates, Rules { decimals, ..Shape::WeightedBipartite.into() })
    }

    /// The same for weights as a graph with these `rules` stores them, and as [`Rules::weight`] gives them.
    pub fn by_rules(updates: &[Update], rules: Rules) -> Self {
        Self::of_lines(updates.iter().map(|update| (update, None)), rules)
    }

    /// Writes updates whose [sizes](NamedUpdate::size) add up to at most [`Body::UPDATES_MAX`].
    pub fn named(updates: &[NamedUpdate]) -> Self {
        Self::named_by_rules(updates, Shape::WeightedBipartite.into())
    }

    /// The same as [`Body::by_rules`] does.
    pub fn named_by_rules(updates: &[NamedUpdate], rules: Rules) -> Self {
        Self::of_lines(updates.iter().map(|named| (&named.update, named.names())), rules)
    }

    fn of_lines<'a>(lines: impl ExactSizeIterator<Item = (&'a Update, Option<[&'a str; 2]>)>, rules: Rules) -> Self {
        let (mut csv, mut digits) = (Vec::with_capacity(lines.len() * Self::LINE_BYTES_MAX), itoa::Buffer::new());
        for (update, names) in lines {
            csv.extend_from_slice(update.op.name().as_bytes());
            let weight =
                (!rules.is_plain() && update.op == Op::Insert).then(|| rules.decimal(rules.written(update.weight)));
            let mut names = names.into_iter().flatten().take(1 + usize::from(update.op.is_on_edge()));
            for field in update.fields().take(if weight.is_some() { 2 } else { 3 }) {
                csv.push(b',');
                match names.next() {
                    Some(name) => push_csv_field(&mut csv, name),
                    None => csv.extend_from_slice(digits.format(field).as_bytes()),
                }
            }
            if let Some(weight) = weight {
                write!(csv, ",{weight}").expect("a vector takes all");
            }
            if let Some(term) = update.term() {
                write!(csv, ",{term}").expect("a vector takes all");
            }
            csv.push(b'\n');
        }
        Self(csv.into())
    }
}

/// One request, but for its number.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Post {
    graph: Graph,
    path: String,
    body: Bytes,
    /// Whether its answer comes only with the result of its batch.
    is_slow: bool,
}

impl Post {
    pub fn new(graph: Graph, route: &str, body: Bytes) -> Self {
        Self { graph, path: format!("/v1/graphs/{}/{route}", graph.name()), body, is_slow: false }
    }
}

/// What every answer to a write has.
#[derive(Deserialize)]
struct Placed {
    batch: Batch,
}

/// One task or none. It ends if this is dropped.
type Sending = JoinSet<Result<Receipt, Error>>;

/// A sender of numbered requests, in order. To send in parallel, use several.
pub struct Producer {
    pub(crate) client: Client,
    name: String,
    next_seq: u64,
    /// The request that has `next_seq`, from when it is first sent until its outcome is known.
    unsettled: Option<Post>,
    /// When that was first sent.
    sent_at: Option<Moment>,
    /// The oldest batch that may answer it.
    floor: Batch,
    /// When it was made or last began a request that was saved, unless its name is the user's.
    last_used: Option<Moment>,
    /// The batch of its last answer, also if that was to an earlier name.
    last_batch: Option<Batch>,
    /// The graphs that it has written to, if it [takes over](Self::taking_over).
    taken_over: Option<BTreeSet<Graph>>,
    /// The request after the `unsettled` one, if that has been sent too, and the task that is sending it.
    early: Option<(Post, Sending)>,
    /// That task, once its request is the `unsettled` one.
    sending: Sending,
    /// A name, and the id of the only graph that its updates may go to.
    kept_to: Option<(Graph, u64)>,
    /// Whether its last request had to be repeated.
    has_repeated: bool,
    /// What each of its requests has besides.
    headers: &'static [(&'static str, &'static str)],
}

impl<I: VertexId> Client<I> {
    /// A new producer with a random name.
    pub fn producer(&self) -> Producer {
        // The standard hasher's keys come from the operating system, so two processes never pick the same name.
        let name = format!("rust-{:016x}.{}", RandomState::new().hash_one(()), name_ending());
        Producer { last_used: Some(Moment::now()), ..Producer::new(self.with_ids(), name, 1) }
    }

    /// The producer called `name`, whose next request is number `next_seq`: for a program that saves its place.
    pub fn resume_producer(&self, name: &str, next_seq: u64) -> Result<Producer, Error> {
        if !(1..=64).contains(&name.len()) || !name.bytes().all(|b| b.is_ascii_alphanumeric() || b"._-".contains(&b)) {
            return Err(Error::BadInput(format!(
                "a producer's name is 1 to 64 of A-Za-z0-9._-, which `{name}` is not"
            )));
        }
        Ok(Producer::new(self.with_ids(), name.to_owned(), next_seq))
    }
}

impl Producer {
    fn new(client: Client, name: String, next_seq: u64) -> Self {
        let (unsettled, sent_at, floor, last_used, last_batch, taken_over, early, sending) = Default::default();
        Self {
            client,
            name,
            next_seq,
            unsettled,
            sent_at,
            floor,
            last_used,
            last_batch,
            taken_over,
            early,
            sending,
            kept_to: None,
            has_repeated: false,
            headers: &[],
        }
    }

    /// Has its updates of `graph` refused once that name no longer stands for the graph with this [id](crate::GraphState::id).
    pub fn keep_to(&mut self, graph: Graph, id: u64) {
        self.kept_to = Some((graph, id));
    }

    /// The same producer, for a program that may be doing a killed one's work again. Whatever that one still has on its way to
    /// a graph is not applied after this one's first request to it. Clients that are alive lose one round trip.
    #[must_use]
    pub fn taking_over(self) -> Self {
        Self { taken_over: Some(BTreeSet::new()), ..self }
    }

    /// The same producer, for a restore. With the admin's token and a name that begins with `restore.`, it may pass a quota.
    #[must_use]
    pub fn restoring(self) -> Self {
        Self { headers: &[("roundhouse-restore", "true")], ..self }
    }

    /// The same producer, whose next request repeats one that an earlier run has left in doubt, with that run's [`Self::sent_at`].
    ///
    /// Without that, the request counts as no newer than a random name, which has the time that it was made.
    #[must_use]
    pub fn in_doubt_since(self, sent_at: Option<SystemTime>) -> Self {
        let sent_at = sent_at.or_else(|| named_at(&self.name)).map(|time| Moment::inherited(time, &self.name));
        Self { sent_at, ..self }
    }

    /// When the request whose outcome is unknown was first sent, if there is one. If the gateways' clocks are far behind, it is by those.
    pub fn sent_at(&self) -> Option<SystemTime> {
        self.sent_at.map(|moment| moment.handed_on(*self.client.shared.gateway_time.lock()))
    }

    /// Its name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The number of the first request that is not known to be saved.
    pub fn next_seq(&self) -> u64 {
        self.next_seq
    }

    /// Saves up to [`Body::UPDATES_MAX`] updates as one atomic request. In a graph with costs, an insert's `weight` is its cost.
    ///
    /// After [`Error::Unavailable`], or if the future is dropped, do not send them again: [`Self::settle`] them.
    pub async fn send(&mut self, graph: Graph, updates: &[Update]) -> Result<Receipt, Error> {
        // A cost of 1 must be written out, and only a graph with a name of its own is likely to have costs.
        let decimals = matches!(graph, Graph::Named(_)).then_some(0);
        self.send_body(graph, Body::with_decimals(updates, decimals)).await
    }

    /// As [`Self::send`], for updates that are written out already.
    pub async fn send_body(&mut self, graph: Graph, body: Body) -> Result<Receipt, Error> {
        self.begin(Post::new(graph, "updates", body.0)).await
    }

    /// As [`Self::send_body`], but the `next` request is sent meanwhile, and waits in the cluster until this one is saved.
    ///
    /// Unless this fails, the next call must have that as its `body`. If this is refused, neither is applied, and the producer
    /// takes a new name. If it is in doubt, both are.
    pub async fn send_body_before(&mut self, graph: Graph, body: Body, next: Option<Body>) -> Result<Receipt, Error> {
        let post = Post::new(graph, "updates", body.0);
        let is_new = !self.is_owing(&post);
        // An earlier run that has left this one in doubt may have sent the next with it.
        let next_sent_at = self.sent_at.filter(|_| is_new || self.early.is_some()).or(Some(Moment::now()));
        let repeat = if is_new { self.open(&post)? } else { Repeat::Owed };
        if let Some(next) = next.filter(|_| self.early.is_none()) {
            let (next, mut sending, mut successor) =
                (Post::new(graph, "updates", next.0), Sending::new(), self.at_seq(self.next_seq + 1));
            // Otherwise its ticket is about to be void.
            if repeat != Repeat::TakingOver {
                let next = next.clone();
                sending.spawn(async move { successor.post(next, Repeat::Safe).await });
            }
            self.early = Some((next, sending));
        }
        let (mut successor, sent_at) = (self.at_seq(self.next_seq + 1), self.sent_at);
        let mut outcome = match self.sending.join_next().await {
            Some(Ok(outcome @ (Ok(_) | Err(Error::Unavailable(_))))) => outcome,
            _ => self.at_seq(self.next_seq).post(post, repeat).await,
        };
        // A repeat is refused if the next request has been applied. That one's receipt then stands for both.
        if let (Err(error), Some((next, _))) = (&outcome, &self.early)
            && error.latest_seq() == Some(successor.next_seq)
        {
            outcome = successor.repeat(next.clone()).await;
        }
        if is_known(&outcome) {
            (self.unsettled, self.sent_at) = (None, None);
            self.next_seq += u64::from(outcome.is_ok());
            match (&outcome, self.early.take()) {
                (Ok(_), Some((next, sending))) => {
                    (self.unsettled, self.sent_at, self.sending) = (Some(next), next_sent_at, sending)
                }
                // It would be applied after whichever request got this one's number.
                (Err(_), Some(_)) => {
                    outcome = outcome.map_err(|error| self.after_refusal(error));
                    self.start_afresh();
                }
                (_, None) => outcome = outcome.map_err(|error| self.after_refusal(error)),
            }
        }
        self.last_batch = outcome.as_ref().map_or(self.last_batch, |receipt| Some(receipt.batch));
        outcome.inspect(|_| self.note_saved(graph, sent_at))
    }

    /// A copy that sends one request, whose number is `next_seq`.
    fn at_seq(&mut self, next_seq: u64) -> Self {
        let sent_at = Some(*self.sent_at.get_or_insert_with(Moment::now));
        Self {
            sent_at,
            floor: self.floor,
            last_batch: self.last_batch,
            kept_to: self.kept_to,
            headers: self.headers,
            ..Self::new(self.client.clone(), self.name.clone(), next_seq)
        }
    }

    /// Takes a new name, and says so in the `error`, if a forced recovery has lost its last request. A user's name is kept.
    fn after_refusal(&mut self, mut error: Error) -> Error {
        if self.last_used.is_some()
            && error.shows_loss_before(self.next_seq)
            && let Error::Refused { message, .. } = &mut error
        {
            message.push_str(
                ". A forced recovery has lost earlier writes: send those that matter again, and then this one",
            );
            self.last_batch = None;
            self.start_afresh();
        }
        error
    }

    fn start_afresh(&mut self) {
        *self = Self {
            taken_over: self.taken_over.take(),
            last_batch: self.last_batch,
            kept_to: self.kept_to,
            ..self.client.producer()
        };
    }

    /// Sends a new request.
    pub(crate) async fn begin<T: DeserializeOwned>(&mut self, post: Post) -> Result<T, Error> {
        let (graph, repeat, now) = (post.graph, self.open(&post)?, Moment::now());
        self.post(post, repeat).await.inspect(|_| self.note_saved(graph, Some(now)))
    }

    /// Makes `post` the unsettled request, and says how to send it.
    fn open(&mut self, post: &Post) -> Result<Repeat, Error> {
        if self.unsettled.is_some() {
            // Its number would be the earlier request's, and only one of the two could be applied.
            return Err(Error::BadInput(
                "the outcome of this producer's last request is unknown; settle it first".into(),
            ));
        }
        if self.last_used.is_some_and(|then| then.age(None) > IDLE_MAX) {
            self.start_afresh();
        }
        self.client.shared.seen.lock().ensure_same()?;
        // Under the user's name it may repeat another run's request, and rightly get an old answer.
        if self.last_used.is_some() {
            self.floor = self.client.shared.seen.lock().newest(post.graph);
        }
        self.unsettled = Some(post.clone());
        let takes_over = self.taken_over.as_ref().is_some_and(|done| !done.contains(&post.graph));
        Ok(if takes_over { Repeat::TakingOver } else { Repeat::Safe })
    }

    fn note_saved(&mut self, graph: Graph, sent_at: Option<Moment>) {
        self.taken_over.iter_mut().for_each(|done| done.extend([graph]));
        self.last_used = self.last_used.and(sent_at);
    }

    /// Repeats the request whose outcome is unknown, if there is one, and returns its receipt. A claim has none.
    ///
    /// After an hour it may fail with [`Error::Forgotten`].
    pub async fn settle(&mut self) -> Result<Option<Receipt>, Error> {
        let Some(post) = self.unsettled.clone() else { return Ok(None) };
        if let Some(next) = self.early.as_ref().map(|(next, _)| next.body.clone()) {
            self.send_body_before(post.graph, Body(post.body), None).await?;
            return self.send_body_before(post.graph, Body(next), None).await.map(Some);
        }
        Ok(serde_json::from_value(self.repeat(post).await?).ok())
    }

    /// Has the claims in `body` judged once. With the answer comes whether it may be a repeat's, and so of long ago.
    pub(crate) async fn judge<T: DeserializeOwned>(&mut self, graph: Graph, body: Bytes) -> Result<(T, bool), Error> {
        let post = Post { is_slow: true, ..Post::new(graph, "matching/claims", body) };
        // Under the user's name, the first request may be an earlier run's last.
        let may_be_inherited = self.last_used.is_none() && self.last_batch.is_none();
        let answer = if self.is_owing(&post) { self.repeat(post).await } else { self.begin(post).await }?;
        Ok((answer, may_be_inherited || self.has_repeated))
    }

    /// Whether `post` is the request whose outcome is unknown.
    fn is_owing(&self, post: &Post) -> bool {
        self.unsettled.as_ref() == Some(post)
    }

    /// Sends that request again.
    async fn repeat<T: DeserializeOwned>(&mut self, post: Post) -> Result<T, Error> {
        self.post(post, Repeat::Owed).await
    }

    async fn post<T: DeserializeOwned>(
        &mut self,
        Post { graph, path, body, is_slow }: Post,
        repeat: Repeat,
    ) -> Result<T, Error> {
        self.sending = Sending::new();
        let kept_to = self.kept_to.filter(|kept| kept.0 == graph && path.ends_with("/updates"));
        let graph_id = kept_to.map(|(_, id)| format!("&graph_id={id}")).unwrap_or_default();
        let target = format!("{path}?producer={}&seq={}{graph_id}", self.name, self.next_seq);
        let mut client = self.client.clone();
        client.options.hedge_after *= if is_slow { 2 } else { 1 };
        let numbered = Some((self.next_seq, *self.sent_at.get_or_insert_with(Moment::now)));
        // Under a new name, no gap in `seq` can show that the last request was lost.
        let after = self.last_batch.filter(|_| self.next_seq == 1);
        let call =
            Call { numbered, after, headers: self.headers, shows_bookmark: true, ..Call::post(target, body, repeat) };
        let read = |mut response: reqwest::Response| async move {
            Ok((std::mem::take(response.headers_mut()), response.bytes().await?))
        };
        let outcome = client.call(&call, read).await.and_then(|(headers, body)| {
            let bad = |error: serde_json::Error| Error::BadAnswer(error.to_string());
            let Placed { batch } = serde_json::from_slice(&body).map_err(bad)?;
            Ok((serde_json::from_slice(&body).map_err(bad)?, batch, headers))
        });
        self.has_repeated = call.was_repeated.into_inner();
        if is_known(&outcome) {
            (self.unsettled, self.sent_at) = (None, None);
            self.next_seq += u64::from(outcome.is_ok());
        }
        let (answer, batch, headers) = outcome.map_err(|error| self.after_refusal(error))?;
        self.last_batch = Some(batch);
        let asked = Asked { graph, floor: self.floor, from: None };
        self.client.shared.seen.lock().check_write(asked, batch, &headers).map(|()| answer)
    }
}

/// Whether a request with this outcome is over.
fn is_known<T>(outcome: &Result<T, Error>) -> bool {
    matches!(
        outcome,
        Ok(_) | Err(Error::Refused { .. } | Error::Unreachable(_) | Error::Forgotten | Error::HistoryChanged(_))
    )
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_request_in_doubt_without_its_time_is_as_old_as_its_producer() {
        let client = Client::new(["127.0.0.1:1"]).unwrap();
        let since = |name| client.resume_producer(name, 1).unwrap().in_doubt_since(None).sent_at().unwrap();
        assert_eq!(since("rust-0123456789abcdef.10"), SystemTime::UNIX_EPOCH + Duration::from_secs(16));
        let fresh = client.producer();
        assert!(since(fresh.name()).elapsed().unwrap() < IDLE_MAX);
    }

    #[tokio::test]
    async fn a_new_name_keeps_the_batch_whose_loss_it_must_be_told_of() {
        let client = Client::new(["127.0.0.1:1"]).unwrap();
        let (last_used, last_batch) = (Some(Moment::now_by(SystemTime::now() - IDLE_MAX * 2)), Some(Batch(41)));
        let mut producer = Producer { next_seq: 7, last_used, last_batch, ..client.producer() };
        producer.send(Graph::Compat, &[Update::insert(1, 2)]).now_or_never();
        assert_eq!((producer.next_seq, producer.last_batch), (1, last_batch));
        let message = "a forced recovery may have lost the writes of batch 41".into();
        producer.after_refusal(Error::Refused { status: 409, code: "conflict".into(), message });
        assert_eq!(producer.last_batch, None);
    }

    #[tokio::test]
    async fn a_producer_that_may_have_been_forgotten_starts_afresh() {
        let client = Client::new(["127.0.0.1:1"]).unwrap();
        for (idle, next_seq) in [(IDLE_MAX / 2, 7), (IDLE_MAX * 2, 1)] {
            let mut producer = Producer {
                next_seq: 7,
                last_used: Some(Moment::now_by(SystemTime::now() - idle)),
                ..client.producer()
            };
            let name = producer.name.clone();
            producer.send(Graph::Compat, &[Update::insert(1, 2)]).now_or_never();
            assert_eq!((producer.next_seq, producer.name == name), (next_seq, next_seq == 7));
        }
    }
}
