//! The routes that a load balancer or a supervisor polls.

use serde_json::json;
use stockade_proto::ErrorCode;

use super::{input::Query, route::Route};
use crate::api::{limits::ApiError, operations::Api};

pub fn answer_probe(api: &Api, route: Route<'_>, query: &Query<'_>) -> Result<String, ApiError> {
    if matches!(route, Route::Liveness) {
        return Ok(json!({"status": "alive"}).to_string());
    }
    let requires_timely = query.get_value::<u64>("timely")?.is_some_and(|value| value > 0);
    api.progress.check_ready()?;
    if requires_timely && api.submissions.is_late() {
        let message = "this replica's messages are saved late, and those of f + 1 other members are not";
        return Err(ApiError::new(ErrorCode::Unavailable, message).with_cause("late"));
    }
    Ok(json!({"status": "ready"}).to_string())
}
