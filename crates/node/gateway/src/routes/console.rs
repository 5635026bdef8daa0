//! The console: a page inside the binary that uses only the public routes.

use axum::Router;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::get;

const FILES: [(&str, &str, &str); 11] = [
    ("/", "text/html; charset=utf-8", include_str!("../../console/index.html")),
    ("/console.css", "text/css; charset=utf-8", include_str!("../../console/console.css")),
    ("/console.js", "text/javascript; charset=utf-8", include_str!("../../console/console.js")),
    ("/api.js", "text/javascript; charset=utf-8", include_str!("../../console/api.js")),
    ("/booking.js", "text/javascript; charset=utf-8", include_str!("../../console/booking.js")),
    ("/freight.js", "text/javascript; charset=utf-8", include_str!("../../console/freight.js")),
    ("/health.js", "text/javascript; charset=utf-8", include_str!("../../console/health.js")),
    ("/lookup.js", "text/javascript; charset=utf-8", include_str!("../../console/lookup.js")),
    ("/nodes.js", "text/javascript; charset=utf-8", include_str!("../../console/nodes.js")),
    ("/page.js", "text/javascript; charset=utf-8", include_str!("../../console/page.js")),
    ("/options.js", "text/javascript; charset=utf-8", include_str!("../../console/options.js")),
];

/// The page, and the parameters in its address that choose which graphs it shows.
pub(super) const PAGE: (&str, &[&str]) = ("/", &["matching", "betweenness"]);

/// The console's files. The browser is told to fetch nothing from anywhere else, and to let no other page frame them.
pub(super) fn files<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, media_type, text)| {
        let policy = (CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:; frame-ancestors 'none'");
        router.route(path, get(([(CONTENT_TYPE, media_type), policy], text)))
    })
}
