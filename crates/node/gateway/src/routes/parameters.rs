//! Refusing a query parameter that its route does not know.
//!
//! If it were ignored, `updates?dry_run=true` would really delete, and a misspelt `min_batch` would not wait. A route knows
//! exactly the parameters that its description in `/openapi.json` lists. So a new route is checked without asking for it,
//! and a parameter works only once it is described.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::{MatchedPath, Request, State};
use axum::http::Method;
use utoipa::openapi::path::{Operation, Parameter, ParameterIn};
use utoipa::openapi::{OpenApi, PathItem, RefOr};

use crate::error::Error;

/// The names of the query parameters, for each path and each of its methods.
pub(super) struct KnownParameters(BTreeMap<String, Vec<(Method, Vec<String>)>>);

impl KnownParameters {
    /// Reads them from an OpenAPI document.
    pub fn described_in(api: &OpenApi) -> Self {
        let of_path = |PathItem { get, put, post, delete, patch, .. }: &PathItem| {
            let methods = [Method::GET, Method::HEAD, Method::PUT, Method::POST, Method::DELETE, Method::PATCH];
            let operations = methods.into_iter().zip([get, get, put, post, delete, patch]);
            operations.filter_map(|(method, operation)| Some((method, names_in_query(operation.as_ref()?)))).collect()
        };
        Self(api.paths.paths.iter().map(|(path, item)| (path.clone(), of_path(item))).collect())
    }

    /// Adds a page that the document does not describe.
    pub fn with_page(mut self, (path, names): (&str, &[&str])) -> Self {
        let known = |method| (method, names.iter().map(|&name| name.into()).collect());
        self.0.insert(path.into(), [Method::GET, Method::HEAD].map(known).into());
        self
    }

    fn of(&self, method: &Method, path: &str) -> &[String] {
        let operation = self.0.get(path).into_iter().flatten().find(|(described, _)| described == method);
        operation.map_or(&[], |(_, names)| names)
    }
}

fn names_in_query(operation: &Operation) -> Vec<String> {
    let name = |parameter: &RefOr<Parameter>| match parameter {
        RefOr::T(Parameter { name, parameter_in: ParameterIn::Query, .. }) => Some(name.clone()),
        _ => None,
    };
    operation.parameters.iter().flatten().filter_map(name).collect()
}

/// Passes a request on if its route knows all its parameters. Names that start with `_` are the client's own.
pub(super) async fn refuse_unknown(
    State(known): State<Arc<KnownParameters>>,
    path: MatchedPath,
    request: Request,
) -> Result<Request, Error> {
    let known = known.of(request.method(), path.as_str());
    let mut given = form_urlencoded::parse(request.uri().query().unwrap_or_default().as_bytes());
    match given.find(|(name, _)| !name.starts_with('_') && !known.iter().any(|known| known == name)) {
        None => Ok(request),
        Some((name, _)) => {
            let choice = if known.is_empty() { "none".into() } else { known.join(", ") };
            Err(Error::bad_request(format!("this route has no parameter {name:?}: it takes {choice}")))
        }
    }
}
