//! Answers the waiting queries between two blocks.

use std::time::Instant;

use super::Applier;
use crate::service::{MAX_QUERY_RESULT_BYTES, QueryError, ServiceAnswer, ServiceCallError, lock};

pub(in crate::service) const OVERSIZED_ANSWER: ServiceCallError =
    ServiceCallError::TooLarge { name: "the service's answer", limit_bytes: MAX_QUERY_RESULT_BYTES };

impl Applier {
    pub(super) fn answer_queries(&self, height: u64) {
        loop {
            let started_at = Instant::now();
            let Some(pending) = lock(&self.progress.queries).pop_query(started_at, height) else { return };
            let answer = match self.application.query_state(&pending.query) {
                Ok(result) if result.len() > MAX_QUERY_RESULT_BYTES => Err(OVERSIZED_ANSWER),
                Ok(result) => Ok(ServiceAnswer { height, result }),
                Err(QueryError::Unsupported) => Err(ServiceCallError::Unsupported("queries")),
                Err(QueryError::Invalid(reason)) => Err(ServiceCallError::InvalidQuery(reason)),
                Err(QueryError::Failed(error))
                    if matches!(error.downcast_ref(), Some(ServiceCallError::TooLarge { .. })) =>
                {
                    Err(OVERSIZED_ANSWER)
                }
                Err(QueryError::Failed(error)) => {
                    Err(ServiceCallError::Unavailable(format!("the service fails on the query: {error}")))
                }
            };
            lock(&self.progress.queries).charge_time(started_at, started_at.elapsed());
            pending.reply.send(answer).ok();
        }
    }
}
