//! Between workers that cannot reach each other: calls by way of a third node.

use roundhouse_model::NodeId;
use serde::{Deserialize, Serialize};

use crate::{ExportPart, FetchExport, FetchPiece, Piece, Resend, Resent};

/// Asks a node to make a call that the asker cannot get through, and to pass on the answer, if there is one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forward<C> {
    /// Whom to call.
    pub to: NodeId,
    /// What to ask.
    pub call: C,
}
call!(46, Forward<Resend> => Option<Resent>, Bulk);
call!(47, Forward<FetchPiece> => Option<Option<Piece>>, Bulk);
call!(56, Forward<FetchExport> => Option<Option<ExportPart>>, Bulk);
