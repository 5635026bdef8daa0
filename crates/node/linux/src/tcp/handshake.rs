//! Turns a TCP stream into a connection with a known node of this cluster.
//!
//! All else uses only a [`Reader`] and a [`Writer`], and cannot tell whether TLS is under them.

use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::time::Duration;

use roundhouse_keys::NodeTls;
use roundhouse_model::{FormatVersion, NodeId};
use serde::{Deserialize, Deserializer, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use super::frame::{HEAD_BYTES, Head, invalid};
use super::tls;
use crate::Identity;

/// Opens every connection. The last byte is the version of the hello and of the frames.
const MAGIC: [u8; 8] = *b"RNDHOUS\x0a";
const HELLO_BYTES_MAX: usize = 512;
/// A machine that is merely overloaded must be able to make it.
pub(super) const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection ends when its data has waited this long for the other side. Left alone, TCP doubles its pause between
/// tries, and after a partition it would stay silent for up to as long again as the partition had lasted.
const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(2);

pub(super) type Reader = Box<dyn AsyncRead + Send + Unpin>;
pub(super) type Writer = Box<dyn AsyncWrite + Send + Unpin>;

#[derive(Serialize, Deserialize)]
pub(super) struct Hello {
    pub(super) identity: Identity,
    /// Where the sender listens, so that a node which has joined can be answered before the placement lists it.
    pub(super) address: String,
    /// The formats that its program can run a cluster in.
    pub(super) formats: RangeInclusive<FormatVersion>,
    /// Release 0.4.0 sends none, and overlooks it.
    #[serde(deserialize_with = "if_present")]
    pub(super) start: Option<Start>,
    /// Whether it takes [side connections](super::sides).
    #[serde(deserialize_with = "if_present")]
    pub(super) has_sides: bool,
}

/// Tells the processes of one node apart, and which is the later by their clocks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Start(Duration, u32);

fn if_present<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(rest: D) -> Result<T, D::Error> {
    Ok(T::deserialize(rest).unwrap_or_default())
}

impl Hello {
    pub(super) fn new(identity: Identity, address: String) -> Self {
        let start = Some(Start(std::time::UNIX_EPOCH.elapsed().unwrap_or_default(), crate::random() as u32));
        Self { identity, address, formats: FormatVersion::OLDEST..=FormatVersion::NEWEST, start, has_sides: false }
    }

    fn check_formats(&self, ours: &Self) -> io::Result<()> {
        let [(oldest, newest), (own_oldest, own_newest)] = [self, ours].map(|it| it.formats.clone().into_inner());
        if oldest.max(own_oldest) <= newest.min(own_newest) {
            return Ok(());
        }
        Err(invalid(format!(
            "its program runs formats {oldest} to {newest}, and this one {own_oldest} to {own_newest}: \
             stop all nodes, and start each with the newer program"
        )))
    }
}

pub(super) struct Greeted {
    pub(super) hello: Hello,
    pub(super) reader: Reader,
    pub(super) writer: Writer,
    /// The socket under those two, to wait on.
    pub(super) handle: OwnedFd,
    /// Its descriptor for as long as the writer lives.
    pub(super) socket: RawFd,
}

/// Exchanges hellos. The side that dialled names the node that it `expects`.
pub(super) async fn greet(
    stream: TcpStream,
    keys: Option<&NodeTls>,
    ours: &Hello,
    expects: Option<NodeId>,
) -> io::Result<Greeted> {
    stream.set_nodelay(true)?;
    socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(UNACKNOWLEDGED_MAX))?;
    let (address, handle) = (stream.peer_addr()?, stream.as_fd().try_clone_to_owned()?);
    let socket = stream.as_raw_fd();
    let exchange = async {
        let (mut reader, mut writer): (Reader, Writer) = match keys {
            // Boxed, so that a plain handshake does not need the memory of this one.
            Some(keys) => Box::pin(tls::secure(stream, keys, expects.is_some())).await?,
            None => {
                let (reader, writer) = stream.into_split();
                (Box::new(reader), Box::new(writer))
            }
        };
        let body = postcard::to_stdvec(ours).expect("a hello is plain data");
        writer.write_all(&[&MAGIC[..], &Head::of(&body).0, &body].concat()).await?;
        writer.flush().await?;
        let hello = read_hello(&mut reader).await?;
        let Identity { cluster, node } = hello.identity;
        if cluster != ours.identity.cluster || node == ours.identity.node || expects.is_some_and(|id| id != node) {
            return Err(invalid(format!("it is {}, and this is {}", hello.identity, ours.identity)));
        }
        hello.check_formats(ours)?;
        Ok(Greeted { hello, reader, writer, handle, socket })
    };
    tokio::time::timeout(HELLO_TIMEOUT, exchange).await?.inspect_err(|error| {
        if error.kind() == ErrorKind::InvalidData {
            tracing::warn!(%address, %error, "turned a connection away");
        }
    })
}

async fn read_hello(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Hello> {
    let (mut magic, mut head) = ([0; MAGIC.len()], Head([0; HEAD_BYTES]));
    stream.read_exact(&mut magic).await?;
    if magic != MAGIC {
        return Err(invalid("it is not a Roundhouse node of this version, or only one of the two has keys"));
    }
    stream.read_exact(&mut head.0).await?;
    let mut body = vec![0; head.body_bytes()?.min(HELLO_BYTES_MAX)];
    stream.read_exact(&mut body).await?;
    head.check(&body)?;
    postcard::from_bytes(&body).map_err(|_| invalid("its hello does not decode"))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn read(wire: &[u8]) -> io::Result<Hello> {
        tokio::runtime::Builder::new_current_thread().build()?.block_on(read_hello(&mut &wire[..]))
    }

    #[test]
    fn two_programs_connect_only_if_they_share_a_format() {
        let identity = Identity { cluster: 7, node: NodeId(0) };
        let hello = |oldest, newest| Hello {
            formats: FormatVersion(oldest)..=FormatVersion(newest),
            ..Hello::new(identity, String::new())
        };
        let connects =
            [(15, 15), (15, 16), (17, 18), (18, 19)].map(|(a, b)| hello(a, b).check_formats(&hello(16, 17)).is_ok());
        assert_eq!(connects, [false, true, true, false]);
    }

    proptest! {
        #[test]
        fn any_bytes_are_a_hello_or_an_error(head: [u8; HEAD_BYTES], body: Vec<u8>) {
            prop_assert!(read(&[&MAGIC[..], &head, &body].concat()).is_err());
            let hello = read(&[&MAGIC[..], &Head::of(&body).0, &body].concat());
            prop_assert!(hello.map_or(0, |hello| hello.address.len()) <= body.len());
        }
    }
}
