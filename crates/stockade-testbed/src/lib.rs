//! Runs real replica processes behind a link emulator and checks the promises from outside.

pub mod adversary;
pub mod artifact_service;
pub mod clock;
pub mod commands;
pub mod emulator;
pub mod histogram;
pub mod inventory;
pub mod measurements;
mod parallel;
pub mod peak;
pub mod ports;
mod range_check;
pub mod report;
pub mod result_service;
pub mod runner;
pub mod scenario;
pub mod search;
pub mod simulation;
pub mod table;
