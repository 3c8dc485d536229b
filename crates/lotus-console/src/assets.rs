//! The files of `web/`, and the headers that confine them.

use axum::Router;
use axum::http::header;
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::get;

macro_rules! embed_files {
    ($($name:literal),*) => { [$(($name, include_str!(concat!("../web/", $name)))),*] };
}

const SCRIPTS: [(&str, &str); 13] = embed_files!(
    "actions.js",
    "api.js",
    "chart.js",
    "cluster.js",
    "dom.js",
    "format.js",
    "instrument.js",
    "main.js",
    "members.js",
    "metrics.js",
    "processes.js",
    "ticket.js",
    "timeline.js"
);

/// Trusted Types without a policy make the browser refuse to parse any string as markup.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

pub(crate) fn create_routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let files = [
        ("", "text/html; charset=utf-8", include_str!("../web/index.html")),
        ("console.css", "text/css; charset=utf-8", include_str!("../web/console.css")),
        ("icon.svg", "image/svg+xml", include_str!("../web/icon.svg")),
    ];
    let scripts = SCRIPTS.map(|(name, text)| (name, "text/javascript; charset=utf-8", text));
    let redirect = get(async || Redirect::temporary("/console/"));
    let router = Router::new().route("/", redirect.clone()).route("/console", redirect);
    files.into_iter().chain(scripts).fold(router, |router, (name, content_type, text)| {
        let response = ([(header::CONTENT_TYPE, content_type)], text);
        router.route(&format!("/console/{name}"), get(response))
    })
}

pub(crate) async fn add_security_headers(response: Response) -> impl IntoResponse {
    let headers = [
        ("content-security-policy", CONTENT_SECURITY_POLICY),
        ("x-content-type-options", "nosniff"),
        ("referrer-policy", "no-referrer"),
        ("cross-origin-resource-policy", "same-origin"),
        ("cache-control", "no-store"),
    ];
    (headers, response)
}
