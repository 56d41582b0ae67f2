mod adversaries;
mod emulator;
mod findings;
mod scenarios;
mod targets;
