mod adversaries;
mod emulator;
mod scenarios;
mod targets;
