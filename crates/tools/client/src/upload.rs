//! A large body that stops when its attempt is dropped.
//!
//! The HTTP library sends all that it has been handed, even once nobody waits for the answer. On a slow uplink, the dropped copies of
//! a request would then starve the one that counts. So it is handed small pieces, of which it takes only a few ahead.

use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use bytes::Bytes;
use http_body::{Frame, SizeHint};

const PIECE_BYTES: usize = 4 << 10;

struct Upload {
    rest: Bytes,
    attempt: Weak<()>,
}

/// It fails once `attempt` is dropped, which closes its connection.
pub fn lasting_as(attempt: &Arc<()>, body: Bytes) -> reqwest::Body {
    reqwest::Body::wrap(Upload { rest: body, attempt: Arc::downgrade(attempt) })
}

impl http_body::Body for Upload {
    type Data = Bytes;
    type Error = &'static str;

    fn poll_frame(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        Poll::Ready(match self.rest.len().min(PIECE_BYTES) {
            0 => None,
            _ if self.attempt.strong_count() == 0 => Some(Err("its attempt was dropped")),
            length => Some(Ok(Frame::data(self.rest.split_to(length)))),
        })
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.rest.len() as u64)
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use http_body::Body;

    use super::*;

    #[test]
    fn a_dropped_attempt_sends_no_further_piece() {
        let attempt = Arc::new(());
        let mut body = lasting_as(&attempt, vec![0; 1 << 20].into());
        assert_eq!(body.size_hint().exact(), Some(1 << 20));
        let mut next = || Pin::new(&mut body).poll_frame(&mut Context::from_waker(Waker::noop()));
        assert!(matches!(next(), Poll::Ready(Some(Ok(piece))) if piece.data_ref().unwrap().len() == PIECE_BYTES));
        drop(attempt);
        assert!(matches!(next(), Poll::Ready(Some(Err(_)))));
    }
}
