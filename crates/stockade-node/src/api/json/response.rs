//! The status line and headers of each kind of response.

use bytes::Bytes;
use futures_util::StreamExt;
use http_body_util::{Full, StreamBody};
use hyper::{
    Response, StatusCode,
    body::Frame,
    header::{self, HeaderValue},
};
use tonic::body::Body;

use super::route::Route;
use crate::api::{
    limits::ApiError,
    operations::{PAGE_POLICY, WindowedPage},
};

pub fn create_response(status: StatusCode, mut json: String) -> Response<Body> {
    json.push('\n');
    let mut response = Response::new(Body::new(Full::new(Bytes::from(json))));
    *response.status_mut() = status;
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response.headers_mut().insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}

pub fn create_windowed_response(page: WindowedPage) -> Response<Body> {
    let frames = page.chunks.map(|chunk| chunk.map(Frame::data).map_err(tonic::Status::from));
    let mut response =
        create_response(StatusCode::OK, String::new()).map(|_| Body::new(StreamBody::new(frames)));
    response.headers_mut().insert(header::CONTENT_LENGTH, page.size_bytes.into());
    response
}

pub fn create_route_response(route: Route<'_>, text: String) -> Response<Body> {
    let mut response = create_response(StatusCode::OK, text);
    let content_type = match route {
        Route::Metrics => prometheus_client::encoding::prometheus_text::CONTENT_TYPE,
        Route::Page => "text/html; charset=utf-8",
        Route::Script => "text/javascript; charset=utf-8",
        _ => return response,
    };
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    response.headers_mut().insert(header::CONTENT_SECURITY_POLICY, HeaderValue::from_static(PAGE_POLICY));
    response
}

pub fn create_error_response(error: &ApiError) -> Response<Body> {
    let mut response = create_response(error.get_statuses().0, error.to_json().to_string());
    if error.retry_after.is_some() {
        response
            .headers_mut()
            .insert(header::RETRY_AFTER, error.get_retry_after_ms().div_ceil(1000).max(1).into());
    }
    response
}
