//! Which token a request needs.

use std::sync::Arc;

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::http::{Method, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use futures::StreamExt;
use roundhouse_keys::{Grant, Right, Tokens};

use crate::error::Error;
use crate::places::Trust;

/// The same routes, for those who show a token that allows them.
pub(crate) fn guarded(router: Router, tokens: Arc<Tokens>) -> Router {
    router.layer(from_fn_with_state(tokens, check))
}

/// The trust of a connection that had `trust`, and then sent `bytes`. Any line with a valid token earns it.
pub(crate) fn trust_after(trust: Trust, tokens: Option<&Tokens>, bytes: &[u8]) -> Trust {
    let shows_token = |tokens| shows_right(tokens, Right::Read, bytes);
    if trust == Trust::Trusted || tokens.is_none_or(shows_token) { Trust::Trusted } else { Trust::Anonymous }
}

/// Whether any line of `bytes` has a token with at least this `right`.
pub(crate) fn shows_right(tokens: &Tokens, right: Right, bytes: &[u8]) -> bool {
    let headers = bytes.split(|&byte| byte == b'\n').filter_map(|line| str::from_utf8(line).ok()?.split_once(':'));
    let mut credentials = headers.filter(|(name, _)| name.eq_ignore_ascii_case(AUTHORIZATION.as_str()));
    credentials.any(|(_, value)| granted(tokens, value.trim()).is_some_and(|grant| grant.right >= right))
}

async fn check(State(tokens): State<Arc<Tokens>>, mut request: Request, next: Next) -> Response {
    let Some(needed) = needed(request.method(), request.uri().path()) else { return next.run(request).await };
    let header = request.headers().get(AUTHORIZATION).and_then(|header| header.to_str().ok());
    let message =
        || format!("this needs a token with the right to {}, as `Authorization: Bearer TOKEN`", needed.name());
    match header.and_then(|header| granted(&tokens, header)) {
        Some(grant) if !reaches(&grant, request.uri().path()) => {
            // Its graphs are not named: a slip in the file of tokens may have put a token in their place.
            Error::new(StatusCode::FORBIDDEN, "forbidden", "this token is only for some graphs: see /v1/graphs")
                .into_response()
        }
        Some(grant) if grant.right >= needed => {
            let shown = header.and_then(token_in).unwrap_or_default().into();
            request.extensions_mut().insert(grant.clone());
            next.run(request).await.map(|body| until_revoked(body, tokens, shown, grant))
        }
        Some(_) => Error::new(StatusCode::FORBIDDEN, "forbidden", message()).into_response(),
        None => {
            let error = Error::new(StatusCode::UNAUTHORIZED, "unauthorized", message());
            ([(WWW_AUTHENTICATE, "Basic realm=\"Roundhouse\"")], error).into_response()
        }
    }
}

/// Cuts a stream off once the token that was `shown` is gone, or is for other graphs than its `grant`. A subscription would never end otherwise.
fn until_revoked(body: Body, tokens: Arc<Tokens>, shown: Box<[u8]>, grant: Grant) -> Body {
    if body.size_hint().exact().is_some() {
        return body;
    }
    let mut checked = None;
    Body::from_stream(body.into_data_stream().map(move |data| {
        let version = tokens.version();
        let is_honoured = || tokens.grant_of(&shown).is_some_and(|now| now.graphs == grant.graphs);
        match checked.replace(version) == Some(version) || is_honoured() {
            true => data,
            false => Err(axum::Error::new("the token has been revoked")),
        }
    }))
}

/// Whether `path` is open to `grant`. The status, the metrics and the console tell of all graphs, and batches are everyone's.
fn reaches(grant: &Grant, path: &str) -> bool {
    match path.strip_prefix("/v1/graphs/") {
        // A name that is percent-encoded is covered only if its plain beginning is, which decoding leaves as it is.
        Some(rest) => grant.covers(rest.split('/').next().unwrap_or_default()),
        None if path.starts_with("/v1/batches/") => true,
        None => grant.graphs.is_none() || ["/v1/graphs", "/v1/dropped", "/openapi.json"].contains(&path),
    }
}

/// The routes of a graph that a token for writing may post to.
const WRITES: [&str; 3] = ["updates", "matching/claims", "matching/claims/import"];

/// Every restore begins with this, and a token for writing all graphs is enough for one.
const SKIP: &str = "/v1/batches/skip";

/// A new route that changes anything is for administrators until it is listed here.
fn needed(method: &Method, path: &str) -> Option<Right> {
    let of_graph = path.strip_prefix("/v1/graphs/").and_then(|rest| rest.split_once('/'));
    match *method {
        // Load balancers ask for it, and it tells nothing of the data.
        Method::GET | Method::HEAD if matches!(path, "/healthz" | "/readyz") => None,
        Method::GET | Method::HEAD => Some(Right::Read),
        Method::POST if of_graph.is_some_and(|(_, route)| WRITES.contains(&route)) => Some(Right::Write),
        Method::POST if crate::routes::is_what_if(path) => Some(Right::Read),
        Method::POST if path == SKIP => Some(Right::Write),
        _ => Some(Right::Admin),
    }
}

fn granted(tokens: &Tokens, header: &str) -> Option<Grant> {
    let grant = tokens.grant_of(&token_in(header)?)?;
    // For the console: a browser asks for a password. It then sends it unasked, for any site, so it may only read.
    let is_bearer = header.split_once(' ')?.0.eq_ignore_ascii_case("bearer");
    Some(if is_bearer { grant } else { Grant { right: Right::Read, ..grant } })
}

fn token_in(header: &str) -> Option<Vec<u8>> {
    let (scheme, credentials) = header.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("bearer") {
        return Some(credentials.trim().into());
    }
    let login = BASE64_STANDARD.decode(credentials).ok().filter(|_| scheme.eq_ignore_ascii_case("basic"))?;
    login.splitn(2, |&byte| byte == b':').nth(1).map(Vec::from)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use roundhouse_keys::Keys;

    use super::*;

    #[test]
    fn a_token_in_a_comment_grants_nothing_and_one_in_the_wrong_place_is_not_quoted() {
        const TOKEN: &str = "Q2hvc2VuLUJ5LUEtVmF1bHQ=";
        let folder = tempfile::tempdir().unwrap();
        let (keys, write) =
            (Keys::at(folder.path()), |name, text| std::fs::write(folder.path().join(name), text).unwrap());
        keys.make_missing(&[]).unwrap();
        for start in ["#", "# ", "\u{feff}#", "  ##"] {
            write("write.token", format!("{start}{TOKEN}\nthe#successor-of-it # since May\n"));
            write("limited.tokens", format!("{start}{TOKEN} admin berlin\n"));
            let tokens = keys.tokens().unwrap();
            for shown in [TOKEN.into(), format!("{}{TOKEN}", start.trim_start())] {
                assert_eq!(granted(&tokens, &format!("Bearer {shown}")), None, "{shown}");
            }
            assert!(granted(&tokens, "Bearer the#successor-of-it").is_some());
        }
        write("limited.tokens", format!("\nberlin,paris admin {TOKEN}"));
        let error = format!("{:?}", keys.tokens().err().unwrap());
        assert!(error.contains("line 2") && !error.contains(TOKEN), "{error}");
    }

    #[test]
    fn a_reader_may_post_a_what_if_and_nothing_else() {
        let needs = |route| needed(&Method::POST, &format!("/v1/graphs/city/{route}"));
        assert_eq!(needs("betweenness/what-if"), Some(Right::Read));
        assert_eq!([needs("updates"), needs("updates/betweenness/what-if")], [Some(Right::Write), Some(Right::Admin)]);
    }

    #[test]
    fn no_header_without_a_token_grants_anything() {
        let folder = tempfile::tempdir().unwrap();
        Keys::at(folder.path()).make_missing(&[]).unwrap();
        let tokens = Keys::at(folder.path()).tokens().unwrap();
        proptest!(|(scheme in "Bearer|Basic|.{0,6}", rest in "[0-9a-f:= ]{0,40}")| {
            for credentials in [BASE64_STANDARD.encode(&rest), rest] {
                prop_assert_eq!(granted(&tokens, &format!("{scheme} {credentials}")), None);
            }
        });
    }
}
