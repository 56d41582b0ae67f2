mod adversaries;
mod capacity;
mod emulator;
mod findings;
mod scenarios;
mod targets;
