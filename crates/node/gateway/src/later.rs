//! An answer that follows after its route has returned.
//!
//! A request that is inside the routes holds a turn and about 6 KiB. One that has only to wait, as thousands of claims do
//! at once, can leave both behind: its route returns the rest of its work, and the server does that.

use std::sync::Arc;

use axum::response::{IntoResponse, Response};
use futures::future::BoxFuture;
use parking_lot::Mutex;

/// An extension of a request whose server understands [`Later`].
#[derive(Clone, Copy)]
pub(crate) struct MayAnswerLater;

/// An extension of a response that is the stream of one vertex, or of a subscriber in the crowd. Thousands of those wait too, and the server gives each a small task.
#[derive(Clone, Copy)]
pub(crate) struct OfOneVertex;

/// The work that gives the real response. Whoever makes one must cap how many there are.
pub(crate) struct Later(pub BoxFuture<'static, Response>);

/// An extension must be `Clone` and `Sync`.
#[derive(Clone)]
struct Slot(Arc<Mutex<Option<Later>>>);

impl Later {
    /// The one that `response` stands in for, if any.
    pub fn take_from(response: &mut Response) -> Option<Self> {
        response.extensions_mut().remove::<Slot>()?.0.lock().take()
    }
}

impl IntoResponse for Later {
    fn into_response(self) -> Response {
        axum::Extension(Slot(Arc::new(Mutex::new(Some(self))))).into_response()
    }
}
