//! Each producer's latest request, which is what makes a retry safe.
//!
//! Every one must be remembered for an hour, in memory. So they are kept encoded, at about 25 bytes each, in buckets
//! that are small enough to read through.
//!
//! Each tenant has names of its own. Producers of one name under different tenants are *namesakes*.
//!
//! The record of a claim also says which graph took it, as that may have another name, or none, when the claim is repeated.

use bytes::Bytes;
use roundhouse_model::{Batch, FormatVersion, Since, mix};
use roundhouse_protocol::{PRODUCER_BUCKET_BITS, Producer, Receipt, producer_hash as hash, tag_of_record};
use serde::{Deserialize, Serialize};

use crate::limits::PRODUCERS_MAX;
use crate::{Obstacle, Verdict};

pub(crate) const MINUTE_MS: u64 = 60_000;
/// A request that changes nothing may be answered without an entry, unless the producer's record is this old.
const REFRESH_AFTER_MINUTES: u16 = 5;
/// The contract's hour, the age of a record that was not refreshed, and slack for slow commits and fast clocks.
pub(super) const REMEMBER_MINUTES: u16 = 60 + REFRESH_AFTER_MINUTES + 5;
const BUCKET_COUNT: u64 = 1 << PRODUCER_BUCKET_BITS;
/// The keys of namesakes differ only in so many first bytes.
const TENANT_BYTES: usize = 3;
/// Before this format a request could repeat or follow a namesake's.
const NAMESAKES_ARE_STRANGERS: FormatVersion = FormatVersion(18);

/// The remembered producers, by 75 bits of a hash of the name, so that a record's size does not depend on the client.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Producers {
    /// Each is one encoded [`Latest`] after another. The list ends with the last that has been used.
    buckets: Vec<Bytes>,
    count: usize,
    swept_ms: u64,
    /// Whether each record is followed by its [`Latest::taker`], as all are once any has had one.
    #[serde(with = "Since::<18>")]
    has_takers: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Latest {
    /// Tells it from the others in its bucket.
    pub key: [u8; 8],
    pub seq: u64,
    /// It only catches a client's mistake, so 48 bits are plenty.
    fingerprint: [u8; 6],
    pub receipt: Receipt,
    /// It wraps after 45 days.
    #[serde(with = "postcard::fixint::le")]
    seen_minute: u16,
    /// The id of the graph that has taken it, if it has claims and was saved in [`FindTaker::FORMAT`](roundhouse_protocol::FindTaker::FORMAT) or later.
    #[serde(skip)]
    pub taker: Option<u64>,
}

impl Producers {
    /// What the producer's history alone says of a request.
    pub fn judge(&self, producer: &Producer, format: FormatVersion) -> Verdict {
        let conflict = |latest| Verdict::Refuse(Obstacle::Conflict { latest });
        let (bucket, key) = place(producer);
        let old_bucket = (format < NAMESAKES_ARE_STRANGERS).then_some(bucket);
        let is_namesake = |it: &Latest| it.key[TENANT_BYTES..] == key[TENANT_BYTES..];
        let namesakes = || old_bucket.into_iter().flat_map(|bucket| self.records(bucket)).filter(is_namesake);
        let own = self.find(producer);
        if let Some(latest) = own.into_iter().chain(namesakes()).find(|it| it.is_repeated_by(producer)) {
            return Verdict::Repeat(latest.receipt);
        }
        match own {
            Some(latest) if latest.seq + 1 == producer.seq => Verdict::Accept,
            Some(latest) => conflict(latest.seq),
            None if producer.seq != 1 && !namesakes().any(|it| it.seq + 1 == producer.seq) => conflict(0),
            None if self.count >= PRODUCERS_MAX => Verdict::Refuse(Obstacle::Producers),
            None => Verdict::Accept,
        }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// The batches of the requests that can still be repeated under the name with this [tag](roundhouse_protocol::producer_tag).
    pub fn latest_batches(&self, tag: u64) -> impl Iterator<Item = Batch> {
        let bucket = tag % BUCKET_COUNT;
        let is_namesake = move |it: &Latest| tag_of_record(bucket, u64::from_le_bytes(it.key)) == tag;
        self.records(bucket as usize).filter(is_namesake).map(|it| it.receipt.batch)
    }

    /// Notes an applied request, and the graph that was its `taker` if that is to be kept.
    pub fn remember(&mut self, producer: &Producer, receipt: Receipt, taker: Option<u64>, now_ms: u64) {
        if taker.is_some() && !self.has_takers {
            for bucket in &mut self.buckets {
                *bucket = encode_bucket(&Vec::from_iter(decode_bucket(bucket, false)), true);
            }
            self.has_takers = true;
        }
        self.put(place(producer).0, Latest { taker, ..Latest::new(producer, receipt, now_ms) });
    }

    /// Notes a request that was not applied, which also starts the producer's hour again.
    pub fn refresh(&mut self, producer: &Producer, now_ms: u64) {
        if let Some(latest) = self.find(producer).filter(|latest| latest.age_minutes(now_ms) > 0) {
            self.put(place(producer).0, latest.seen_at(now_ms));
        }
    }

    /// Whether a request must reach the log even if it changes nothing, or the producer could be forgotten too soon.
    pub fn needs_refresh(&self, producer: &Producer, now_ms: u64) -> bool {
        self.find(producer).is_some_and(|latest| latest.age_minutes(now_ms) >= REFRESH_AFTER_MINUTES)
    }

    /// Whether it is time to look for producers to forget.
    pub fn wants_sweep(&self, now_ms: u64) -> bool {
        self.count > 0 && self.swept_ms + MINUTE_MS <= now_ms
    }

    /// Forgets the producers whose time is up, and says whether there were any.
    pub fn sweep(&mut self, now_ms: u64) -> bool {
        let count = self.count;
        if self.wants_sweep(now_ms) {
            for bucket in 0..self.buckets.len() {
                self.edit(bucket, |records| records.retain(|latest| latest.is_remembered(now_ms)));
            }
            self.swept_ms = now_ms;
        }
        self.count < count
    }

    pub(super) fn find(&self, producer: &Producer) -> Option<Latest> {
        Latest::find(self.records(place(producer).0), producer)
    }

    fn put(&mut self, bucket: usize, latest: Latest) {
        self.edit(bucket, |records| {
            records.retain(|other| other.key != latest.key);
            records.push(latest);
        });
    }

    fn records(&self, bucket: usize) -> impl Iterator<Item = Latest> {
        decode_bucket(self.buckets.get(bucket).map_or(&[][..], |bytes| bytes), self.has_takers)
    }

    fn edit(&mut self, bucket: usize, change: impl FnOnce(&mut Vec<Latest>)) {
        let mut records: Vec<Latest> = self.records(bucket).collect();
        self.count -= records.len();
        change(&mut records);
        self.count += records.len();
        self.buckets.resize(self.buckets.len().max(bucket + 1), Bytes::new());
        self.buckets[bucket] = encode_bucket(&records, self.has_takers);
    }
}

impl Latest {
    pub fn new(producer: &Producer, receipt: Receipt, now_ms: u64) -> Self {
        let (key, fingerprint) = (place(producer).1, fingerprint(producer));
        Self { key, seq: producer.seq, fingerprint, receipt, seen_minute: minute(now_ms), taker: None }
    }

    /// A record that says only when some request was made. It is before every checkpoint.
    pub fn of_nobody(self) -> Self {
        Self { key: [0; 8], seq: 0, receipt: Receipt { batch: Batch(0), position: 0 }, ..self }
    }

    pub fn is_of_nobody(&self) -> bool {
        self.seq == 0
    }

    pub fn find(mut records: impl Iterator<Item = Self>, producer: &Producer) -> Option<Self> {
        let key = place(producer).1;
        records.find(|latest| latest.key == key)
    }

    pub fn is_repeated_by(&self, producer: &Producer) -> bool {
        (self.seq, self.fingerprint) == (producer.seq, fingerprint(producer))
    }

    pub fn seen_at(self, now_ms: u64) -> Self {
        Self { seen_minute: minute(now_ms), ..self }
    }

    pub fn is_remembered(&self, now_ms: u64) -> bool {
        self.age_minutes(now_ms) <= REMEMBER_MINUTES
    }

    fn age_minutes(&self, now_ms: u64) -> u16 {
        minute(now_ms).wrapping_sub(self.seen_minute)
    }
}

fn encode_bucket(records: &[Latest], has_takers: bool) -> Bytes {
    let add = |bytes, latest: &Latest| match has_takers {
        true => postcard::to_extend(&(latest, latest.taker), bytes),
        false => postcard::to_extend(latest, bytes),
    };
    Bytes::copy_from_slice(&records.iter().try_fold(Vec::new(), add).expect("it is plain data"))
}

fn decode_bucket(mut rest: &[u8], has_takers: bool) -> impl Iterator<Item = Latest> {
    std::iter::from_fn(move || {
        let mut latest: Latest;
        (latest, rest) = postcard::take_from_bytes(rest).ok()?;
        if has_takers {
            (latest.taker, rest) = postcard::take_from_bytes(rest).ok()?;
        }
        Some(latest)
    })
}

fn minute(now_ms: u64) -> u16 {
    (now_ms / MINUTE_MS) as u16
}

/// A producer's bucket, and its key there.
fn place(producer: &Producer) -> (usize, [u8; 8]) {
    let (name, tenant) = Producer::split_name(&producer.name);
    let of_tenant = tenant.map_or(0, |tenant| hash(3, tenant) >> (64 - 8 * TENANT_BYTES));
    ((hash(1, name) % BUCKET_COUNT) as usize, (hash(2, name) ^ of_tenant).to_le_bytes())
}

fn fingerprint(producer: &Producer) -> [u8; 6] {
    let [low @ .., _, _] = (mix((producer.fingerprint >> 64) as u64) ^ producer.fingerprint as u64).to_le_bytes();
    low
}
