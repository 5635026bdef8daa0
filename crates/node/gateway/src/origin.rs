//! Keeps web pages away from a gateway that asks for no token.
//!
//! A browser sends a page's requests to any address, loopback included. A page of another site gives itself away by
//! `Origin` or `Sec-Fetch-Site`. One that has pointed its own DNS name at the gateway (*DNS rebinding*) counts as the
//! same site, and gives itself away by `Host`.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};

use crate::error::Error;

/// The names by which clients may call a gateway, beside its addresses and `localhost`, which no stranger can point elsewhere.
///
/// Where the gateway listens says nothing: a container's port may be published on the browser's loopback. And a name
/// without a dot is no safer than another, as anybody on the local network can answer for it.
#[derive(Clone, Debug)]
pub struct Names(pub BTreeSet<String>);

/// The same routes, for all but the web pages of other sites.
pub fn same_origin(router: Router, names: Names) -> Router {
    router.layer(from_fn_with_state(Arc::new(names), check))
}

async fn check(State(names): State<Arc<Names>>, request: Request, next: Next) -> Response {
    match objection(&names, request.headers()) {
        Some(message) => Error::new(StatusCode::FORBIDDEN, "forbidden", message).into_response(),
        None => next.run(request).await,
    }
}

fn objection(names: &Names, headers: &HeaderMap) -> Option<&'static str> {
    let header = |name: &str| headers.get(name).map(|value| value.to_str().unwrap_or("?"));
    let host = header("host");
    if host.is_some_and(|host| !names.include(host) && !is_placeholder(host, headers)) {
        return Some(
            "a gateway without tokens does not answer to this Host: add it to `gateway_names` in the configuration",
        );
    }
    let is_foreign = match (header("sec-fetch-site"), header("origin")) {
        // The browser's own word, which also holds behind a proxy that changes the host.
        (Some("same-origin"), _) => false,
        (_, Some(origin)) => origin.split_once("://").is_none_or(|(_, authority)| Some(authority) != host),
        // A link to the console.
        (Some(_), None) if header("sec-fetch-dest") == Some("document") => false,
        (site, None) => site.is_some_and(|site| site != "none"),
    };
    is_foreign.then_some("a gateway without tokens serves no web page but its own console")
}

/// Whether `host` is only the word that a program puts into a head which it writes by hand, as in `Host: x`.
///
/// A browser names the port unless that is 80. And it always sends `Accept-Encoding`, which no page can take out.
fn is_placeholder(host: &str, headers: &HeaderMap) -> bool {
    !host.contains(['.', ':']) && !["accept-encoding", "origin"].into_iter().any(|name| headers.contains_key(name))
}

impl Names {
    fn include(&self, authority: &str) -> bool {
        authority.parse::<Authority>().is_ok_and(|authority| {
            let name = authority.host().to_ascii_lowercase();
            name == "localhost"
                || name.ends_with(".localhost")
                || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
                || self.0.iter().any(|known| known.eq_ignore_ascii_case(&name))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_served(names: &Names, head: &str) -> bool {
        let headers = head.split("; ").filter_map(|line| line.split_once(": "));
        let headers = headers.map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
        objection(names, &headers.collect()).is_none()
    }

    #[test]
    fn programs_and_the_console_are_served_and_other_pages_are_not() {
        let local = Names(["Ash.example".into()].into());
        for head in [
            "",
            "Host: 127.3.0.1:7400",
            "Host: [::1]:7400",
            "Host: LOCALHOST",
            "Host: ash.example:8000",
            "Host: localhost:7400; Origin: http://localhost:7400",
            "Host: 127.0.0.1:7400; Origin: https://proxy.example; Sec-Fetch-Site: same-origin",
            "Host: localhost; Sec-Fetch-Site: cross-site; Sec-Fetch-Dest: document",
        ] {
            assert!(is_served(&local, head), "{head}");
        }
        for head in [
            "Host: 127.0.0.1:7400; Origin: http://evil.example",
            "Host: localhost:7400; Origin: http://localhost:8000",
            "Host: localhost:7400; Origin: null",
            "Host: localhost; Origin: http://evil.example; Sec-Fetch-Site: cross-site; Sec-Fetch-Dest: document",
            "Host: localhost; Sec-Fetch-Site: cross-site; Sec-Fetch-Dest: image",
        ] {
            assert!(!is_served(&local, head), "{head}");
        }
        for name in ["evil.example:7400", "127.0.0.1.evil.example", "localhost.evil.example", "evil.", "intranet:7400"]
        {
            let head = format!("Host: {name}; Origin: http://{name}; Sec-Fetch-Site: same-origin");
            assert!(!is_served(&local, &head), "{head}");
        }
    }

    #[test]
    fn a_program_may_write_any_word_for_the_host_and_a_page_may_not() {
        let none = Names(BTreeSet::new());
        for head in ["Host: x", "Host: roundhouse; User-Agent: probe; Connection: close", "Host: "] {
            assert!(is_served(&none, head), "{head}");
        }
        for head in [
            "Host: intranet; Accept-Encoding: gzip, deflate",
            "Host: intranet; Accept-Encoding: identity; Range: bytes=0-",
            "Host: intranet; Origin: http://intranet",
            "Host: intranet:7400",
            "Host: evil.example",
        ] {
            assert!(!is_served(&none, head), "{head}");
        }
    }
}
