//! A member's status page, and the overview of many. Their files hold no data and need no token.

use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use axum::{Router, routing::get};

use crate::app::Routes;

/// Nothing inline or from elsewhere, and no way for text to become markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'";
const SCRIPT: &str = "text/javascript; charset=utf-8";
const MEMBER_PAGE: &str = include_str!("../../web/index.html");
const FILES: [(&str, &str, &str); 9] = [
    ("/web/session.js", SCRIPT, include_str!("../../web/session.js")),
    ("/web/overview.js", SCRIPT, include_str!("../../web/overview.js")),
    ("/web/page.css", "text/css; charset=utf-8", include_str!("../../web/page.css")),
    ("/web/icon.svg", "image/svg+xml", include_str!("../../web/icon.svg")),
    ("/web/main.js", SCRIPT, include_str!("../../web/main.js")),
    ("/web/render.js", SCRIPT, include_str!("../../web/render.js")),
    ("/web/plots.js", SCRIPT, include_str!("../../web/plots.js")),
    ("/web/words.js", SCRIPT, include_str!("../../web/words.js")),
    ("/web/describe.js", SCRIPT, include_str!("../../web/describe.js")),
];

pub fn routes() -> Routes {
    with_pages(&[("/", MEMBER_PAGE)])
}

/// Its scripts ask `/v1/heads`, `/v1/heads/{place}` and its `/last-hour`, which the caller must serve.
pub fn overview_page() -> Router {
    with_pages(&[("/", include_str!("../../web/overview.html")), ("/head", MEMBER_PAGE)])
}

fn with_pages<S: Clone + Send + Sync + 'static>(
    pages: &[(&'static str, &'static str)],
) -> Router<S> {
    let pages = pages.iter().map(|&(path, text)| (path, "text/html; charset=utf-8", text));
    let files = FILES.into_iter().chain(pages);
    files.fold(Router::new(), |routes, (path, content_type, text)| {
        let headers = [
            (CONTENT_TYPE, content_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (REFERRER_POLICY, "no-referrer"),
            (CACHE_CONTROL, "no-cache"),
        ];
        routes.route(path, get(move || async move { (headers, text) }))
    })
}
