//! What freight planners read of a graph of betweenness.

use roundhouse_model::leading_csv_field;

use crate::{At, Client, EdgeScore, Error, Graph, Ids, Pair, Row, Rows, Score, VertexId};

impl<I: VertexId> Row for Score<I> {
    fn parse(line: &str, ids: Ids) -> Option<Self> {
        let (vertex, rest) = leading_csv_field(line.as_bytes()).ok()?;
        let score = str::from_utf8(rest.strip_prefix(b",")?).ok()?.parse().ok()?;
        Some(Self { vertex: I::from_written(str::from_utf8(&vertex).ok()?, ids)?, score })
    }
}

impl<I: VertexId> Row for EdgeScore<I> {
    fn parse(line: &str, ids: Ids) -> Option<Self> {
        let (ends, score) = line.rsplit_once(',')?;
        let (src, dst) = Pair::<I>::parse(ends, ids)?;
        Some(Self { src, dst, score: score.parse().ok()? })
    }
}

impl<I: VertexId> Client<I> {
    /// The betweenness of every vertex whose score is not 0, as a stream in no order.
    pub async fn scores(&self, at: At) -> Result<Rows<Score<I>>, Error> {
        self.rows_of(Graph::Routes, "betweenness/scores?", None, at).await
    }

    /// The same for the edges.
    pub async fn edge_scores(&self, at: At) -> Result<Rows<EdgeScore<I>>, Error> {
        self.rows_of(Graph::Routes, "betweenness/scores?edges=true&", None, at).await
    }
}
