mod emulator;
mod scenarios;
