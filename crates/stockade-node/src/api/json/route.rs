//! The paths of the JSON API.

use hyper::{Method, http::request::Parts};

use crate::api::limits::ClientRole;

#[derive(Clone, Copy)]
pub enum Route<'a> {
    Liveness,
    Readiness,
    Submit,
    Read,
    Lookup(&'a str),
    Block(&'a str),
    Epochs,
    Status,
    Evidence,
    Proposals,
    Record,
    MessageResult(&'a str),
    ServiceQuery,
    Metrics,
    Samples,
    Page,
    Script,
}

impl Route<'_> {
    pub fn get_required_role(self) -> ClientRole {
        match self {
            Self::Submit | Self::Record => ClientRole::Write,
            Self::Read | Self::Lookup(_) | Self::MessageResult(_) | Self::ServiceQuery => ClientRole::Read,
            Self::Liveness
            | Self::Readiness
            | Self::Block(_)
            | Self::Epochs
            | Self::Status
            | Self::Evidence
            | Self::Proposals
            | Self::Metrics
            | Self::Samples
            | Self::Page
            | Self::Script => ClientRole::Monitor,
        }
    }
}

/// Returns the routes of `path` for GET and for POST.
pub fn find_routes(path: &str) -> [Option<Route<'_>>; 2] {
    let get_route = match path {
        "/v1/messages" => return [Some(Route::Read), Some(Route::Submit)],
        "/v1/records" => return [None, Some(Route::Record)],
        "/v1/queries" => return [None, Some(Route::ServiceQuery)],
        "/" => Some(Route::Page),
        "/status.js" => Some(Route::Script),
        "/metrics" => Some(Route::Metrics),
        "/v1/samples" => Some(Route::Samples),
        "/livez" => Some(Route::Liveness),
        "/readyz" => Some(Route::Readiness),
        "/v1/epochs" => Some(Route::Epochs),
        "/v1/status" => Some(Route::Status),
        "/v1/evidence" => Some(Route::Evidence),
        "/v1/proposals" => Some(Route::Proposals),
        _ => path
            .strip_prefix("/v1/messages/")
            .map(Route::Lookup)
            .or(path.strip_prefix("/v1/blocks/").map(Route::Block))
            .or(path.strip_prefix("/v1/results/").map(Route::MessageResult)),
    };
    [get_route, None]
}

pub fn find_route(head: &Parts) -> Option<Route<'_>> {
    let [get_route, post_route] = find_routes(head.uri.path());
    match head.method {
        Method::GET | Method::HEAD => get_route,
        Method::POST => post_route,
        _ => None,
    }
}

/// Returns whether the request is for a probe, the status, the metrics or the status page.
pub fn is_monitoring(head: &Parts) -> bool {
    use Route::{Liveness, Metrics, Page, Readiness, Samples, Script, Status};
    matches!(find_route(head), Some(Liveness | Readiness | Status | Metrics | Samples | Page | Script))
}

pub fn find_required_role(head: &Parts) -> Option<ClientRole> {
    find_route(head).map(Route::get_required_role)
}
