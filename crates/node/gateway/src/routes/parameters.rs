//! Refusing a query parameter that its route does not know, and a body that it would not read.
//!
//! If it were ignored, `updates?dry_run=true` would really delete, and a misspelt `min_batch` would not wait. A route knows
//! exactly the parameters that its description in `/openapi.json` lists. So a new route is checked without asking for it,
//! and a parameter works only once it is described.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::{MatchedPath, Request, State};
use axum::http::Method;
use serde::de::IgnoredAny;
use utoipa::openapi::path::{Operation, Parameter, ParameterIn};
use utoipa::openapi::{OpenApi, PathItem, RefOr};

use crate::error::Error;

/// Enough for `{}`, which some clients send with every request.
const UNREAD_BODY_BYTES_MAX: usize = 256;

/// What each path takes, with each of its methods.
pub(super) struct KnownParameters(BTreeMap<String, Vec<(Method, Known)>>);

struct Known {
    /// Those of the query parameters.
    names: Vec<String>,
    has_body: bool,
}

impl KnownParameters {
    /// Reads them from an OpenAPI document.
    pub fn described_in(api: &OpenApi) -> Self {
        let of_path = |PathItem { get, put, post, delete, patch, .. }: &PathItem| {
            let methods = [Method::GET, Method::HEAD, Method::PUT, Method::POST, Method::DELETE, Method::PATCH];
            let operations = methods.into_iter().zip([get, get, put, post, delete, patch]);
            operations.filter_map(|(method, operation)| Some((method, known_to(operation.as_ref()?)))).collect()
        };
        Self(api.paths.paths.iter().map(|(path, item)| (path.clone(), of_path(item))).collect())
    }

    /// Adds a page that the document does not describe.
    pub fn with_page(mut self, (path, names): (&str, &[&str])) -> Self {
        let known =
            |method| (method, Known { names: names.iter().map(|&name| name.into()).collect(), has_body: false });
        self.0.insert(path.into(), [Method::GET, Method::HEAD].map(known).into());
        self
    }

    fn of(&self, method: &Method, path: &str) -> (&[String], bool) {
        let operation = self.0.get(path).into_iter().flatten().find(|(described, _)| described == method);
        operation.map_or((&[], false), |(_, known)| (&known.names, known.has_body))
    }
}

fn known_to(operation: &Operation) -> Known {
    let name = |parameter: &RefOr<Parameter>| match parameter {
        RefOr::T(Parameter { name, parameter_in: ParameterIn::Query, .. }) => Some(name.clone()),
        _ => None,
    };
    Known {
        names: operation.parameters.iter().flatten().filter_map(name).collect(),
        has_body: operation.request_body.is_some(),
    }
}

/// Passes a request on if its route knows all its parameters. Names that start with `_` are the client's own.
pub(super) async fn refuse_unknown(
    State(known): State<Arc<KnownParameters>>,
    path: MatchedPath,
    request: Request,
) -> Result<Request, Error> {
    let (known, has_body) = known.of(request.method(), path.as_str());
    let mut given = form_urlencoded::parse(request.uri().query().unwrap_or_default().as_bytes());
    if let Some((name, _)) = given.find(|(name, _)| !name.starts_with('_') && !known.iter().any(|known| known == name))
    {
        let choice = if known.is_empty() { "none".into() } else { known.join(", ") };
        return Err(Error::bad_request(format!("this route has no parameter {name:?}: it takes {choice}")));
    }
    if has_body || request.method().is_safe() || request.body().is_end_stream() {
        return Ok(request);
    }
    let ((head, body), refusal) = (request.into_parts(), || Error::bad_request("this route takes no body"));
    let body = to_bytes(body, UNREAD_BODY_BYTES_MAX).await.map_err(|cause| refusal().or_unreadable(cause))?;
    if says_nothing(&body) { Ok(Request::from_parts(head, Body::empty())) } else { Err(refusal()) }
}

fn says_nothing(body: &[u8]) -> bool {
    let fields = serde_json::from_slice::<Option<BTreeMap<String, IgnoredAny>>>(body);
    body.trim_ascii().is_empty() || fields.is_ok_and(|it| it.iter().flatten().all(|(name, _)| name.starts_with('_')))
}
