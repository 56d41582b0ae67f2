mod adversaries;
mod capacity;
mod emulator;
mod findings;
mod routing;
mod scenarios;
mod targets;
