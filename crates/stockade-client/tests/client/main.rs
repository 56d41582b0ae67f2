//! The client against mock replicas that share one log and can each misbehave.
//!
//! The tests run on a paused clock, which advances only while every task waits, so no result depends on the load of
//! the machine. Such a test must use no socket or thread, and `tokio::time::Instant` instead of the standard one.

mod failover;
mod followers;
mod late_refusals;
mod mock;
mod mutations;
mod negative_answers;
mod overload;
mod reading;
mod recoveries;
mod result_mock;
mod routing;
mod services;
mod silence;
mod submitting;
