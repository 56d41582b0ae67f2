mod adversaries;
mod emulator;
mod scenarios;
