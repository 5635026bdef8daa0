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

use crate::error::{Discreet, Error};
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
    let (needed, reach) = rule(request.method(), request.uri().path());
    let Some(needed) = needed else { return next.run(request).await };
    let header = request.headers().get(AUTHORIZATION).and_then(|header| header.to_str().ok());
    let version = tokens.version();
    match header.and_then(|header| granted(&tokens, header)) {
        Some(grant) if !reach.is_open_to(&grant) => {
            // Its graphs are not named: a slip in the file of tokens may have put a token in their place.
            Error::new(StatusCode::FORBIDDEN, "forbidden", "this token is only for some graphs: see /v1/graphs")
                .into_response()
        }
        Some(grant) if grant.right >= needed => {
            let shown = header.and_then(token_in).unwrap_or_default();
            if request.uri().path() == "/v1/status" {
                request.extensions_mut().insert(TokenFaults(tokens.faults()));
            }
            request.extensions_mut().insert(grant.clone());
            let mut response = next.run(request).await;
            if let Some(Discreet(error)) = response.extensions_mut().remove().filter(|_| grant.graphs.is_some()) {
                *response.body_mut() = error.into_response().into_body();
            }
            let mut admission = Admission { tokens, shown, grant, version };
            // A read may have waited for a batch. A write has been applied by now, and must be told so.
            if needed == Right::Read && !admission.holds() {
                return unauthorized(&admission.tokens, needed);
            }
            response.map(|body| until_revoked(body, admission))
        }
        Some(_) => Error::new(StatusCode::FORBIDDEN, "forbidden", demand(needed)).into_response(),
        None => unauthorized(&tokens, needed),
    }
}

/// What is wrong with this gateway's token files, for the status.
#[derive(Clone)]
pub(crate) struct TokenFaults(pub Vec<String>);

fn demand(needed: Right) -> String {
    format!("this needs a token with the right to {}, as `Authorization: Bearer TOKEN`", needed.name())
}

fn unauthorized(tokens: &Tokens, needed: Right) -> Response {
    // Clients take 401 as final.
    if tokens.is_in_doubt() {
        return Error::unavailable("this gateway cannot read its tokens just now").into_response();
    }
    let error = Error::new(StatusCode::UNAUTHORIZED, "unauthorized", demand(needed));
    ([(WWW_AUTHENTICATE, "Basic realm=\"Roundhouse\"")], error).into_response()
}

/// What a request was let in by.
struct Admission {
    tokens: Arc<Tokens>,
    shown: Vec<u8>,
    grant: Grant,
    /// That of the `tokens` when they were last asked.
    version: u64,
}

impl Admission {
    /// Whether the token is still there, and for the same graphs.
    fn holds(&mut self) -> bool {
        let version = self.tokens.version();
        let is_honoured = || self.tokens.grant_of(&self.shown).is_some_and(|now| now.graphs == self.grant.graphs);
        let holds = version == self.version || is_honoured();
        if holds {
            self.version = version;
        }
        holds
    }
}

/// Cuts a stream off once its token is revoked. A subscription would never end otherwise.
fn until_revoked(body: Body, mut admission: Admission) -> Body {
    if body.size_hint().exact().is_some() {
        return body;
    }
    let checked =
        move |data| if admission.holds() { data } else { Err(axum::Error::new("the token has been revoked")) };
    Body::from_stream(body.into_data_stream().map(checked))
}

/// Which limited tokens a route is open to.
#[derive(Clone, Copy)]
enum Reach<'a> {
    /// Those for this graph. A name that is percent-encoded is covered only if its plain beginning is, which decoding leaves as it is.
    Graph(&'a str),
    /// All. The route tells nothing of other graphs, or looks at the token itself.
    Everyone,
    /// None. The status, the metrics and the console tell of all graphs.
    Nobody,
}

impl Reach<'_> {
    fn is_open_to(self, grant: &Grant) -> bool {
        match self {
            Self::Graph(name) => grant.covers(name),
            Self::Everyone => true,
            Self::Nobody => grant.graphs.is_none(),
        }
    }
}

/// The right that a request needs, if any, and its reach. A new route that changes anything is for the admin until it is listed here.
///
/// Whatever needs more than [`Right::Read`] must also heed a ticket. A test walks all routes for both.
fn rule<'a>(method: &Method, path: &'a str) -> (Option<Right>, Reach<'a>) {
    let (is_safe, is_post) = (matches!(*method, Method::GET | Method::HEAD), method == Method::POST);
    let usual = Some(if is_safe { Right::Read } else { Right::Admin });
    if let Some(rest) = path.strip_prefix("/v1/graphs/") {
        let (graph, route) = rest.split_once('/').unwrap_or((rest, ""));
        let right = match route {
            "updates" | "matching/claims" | "matching/claims/import" if is_post => Some(Right::Write),
            _ if is_post && crate::routes::is_what_if(path) => Some(Right::Read),
            _ => usual,
        };
        return (right, Reach::Graph(graph));
    }
    match path {
        // Load balancers ask for these, and they tell nothing of the data.
        "/healthz" | "/readyz" if is_safe => (None, Reach::Everyone),
        "/v1/graphs" | "/v1/dropped" | "/openapi.json" => (usual, Reach::Everyone),
        _ if path.starts_with("/v1/batches/") => (usual, Reach::Everyone),
        _ => (usual, Reach::Nobody),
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
            let tokens = keys.tokens();
            for shown in [TOKEN.into(), format!("{}{TOKEN}", start.trim_start())] {
                assert_eq!(granted(&tokens, &format!("Bearer {shown}")), None, "{shown}");
            }
            assert!(granted(&tokens, "Bearer the#successor-of-it").is_some());
        }
        write("limited.tokens", format!("\nberlin,paris admin {TOKEN}"));
        let error = format!("{:?}", keys.tokens().faults());
        assert!(error.contains("line 2") && !error.contains(TOKEN), "{error}");
    }

    #[tokio::test]
    async fn a_limited_token_is_not_told_which_graph_holds_the_log_up() {
        let folder = tempfile::tempdir().unwrap();
        let keys = Keys::at(folder.path());
        keys.make_missing(&[]).unwrap();
        let tokens = [keys.token(Right::Read).unwrap(), keys.add_token(Right::Read, "city", None).unwrap()];
        let refusal = roundhouse_protocol::Refusal::Behind("the log is full, and graph rival waits for room".into());
        let mut router = guarded(Router::new().fallback(async || Error::from(refusal)), keys.tokens().into());
        for (token, is_told) in tokens.into_iter().zip([true, false]) {
            let request = Request::get("/v1/graphs/city").header(AUTHORIZATION, format!("Bearer {token}"));
            let response = tower::Service::call(&mut router, request.body(Body::empty()).unwrap()).await.unwrap();
            let body = axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap();
            let text = str::from_utf8(&body).unwrap();
            assert!(text.contains("the log is full") && text.contains("rival") == is_told, "{text}");
        }
    }

    #[tokio::test]
    async fn a_token_whose_file_the_system_fails_to_read_is_neither_honoured_nor_refused_for_good() {
        let folder = tempfile::tempdir().unwrap();
        let (keys, path) = (Keys::at(folder.path()), folder.path().join("write.token"));
        keys.make_missing(&[]).unwrap();
        let [reader, writer] = [Right::Read, Right::Write].map(|right| keys.token(right).unwrap());
        let status = async |token: &str| {
            let mut router = guarded(Router::new().fallback(async || ()), keys.tokens().into());
            let request = Request::get("/v1/graphs").header(AUTHORIZATION, format!("Bearer {token}"));
            tower::Service::call(&mut router, request.body(Body::empty()).unwrap()).await.unwrap().status()
        };
        std::fs::remove_file(&path).unwrap();
        assert_eq!([status(&reader).await, status(&writer).await], [200, 401]);
        // Nothing is mapped at its beginning, so a read ends as on a failing disk.
        std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
        assert_eq!([status(&reader).await, status(&writer).await], [200, 503]);
    }

    #[test]
    fn a_reader_may_post_a_what_if_and_nothing_else() {
        let needs = |route| rule(&Method::POST, &format!("/v1/graphs/city/{route}")).0;
        assert_eq!(needs("betweenness/what-if"), Some(Right::Read));
        assert_eq!([needs("updates"), needs("updates/betweenness/what-if")], [Some(Right::Write), Some(Right::Admin)]);
    }

    #[test]
    fn no_header_without_a_token_grants_anything() {
        let folder = tempfile::tempdir().unwrap();
        Keys::at(folder.path()).make_missing(&[]).unwrap();
        let tokens = Keys::at(folder.path()).tokens();
        proptest!(|(scheme in "Bearer|Basic|.{0,6}", rest in "[0-9a-f:= ]{0,40}")| {
            for credentials in [BASE64_STANDARD.encode(&rest), rest] {
                prop_assert_eq!(granted(&tokens, &format!("{scheme} {credentials}")), None);
            }
        });
    }
}
