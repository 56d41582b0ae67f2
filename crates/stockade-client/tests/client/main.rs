//! The client against mock replicas that share one log and can each misbehave.

mod mock;
mod reading;
mod submitting;
