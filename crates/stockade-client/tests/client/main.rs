//! The client against mock replicas that share one log and can each misbehave.

mod failover;
mod mock;
mod negative_answers;
mod overload;
mod reading;
mod recoveries;
mod services;
mod submitting;
