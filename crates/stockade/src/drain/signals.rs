//! Defers termination signals until a command has undone its work.

use nix::sys::{
    signal::{SigSet, Signal, raise},
    signalfd::{SfdFlags, SignalFd},
};

use crate::output::{format_error, print_progress};

/// Returns SIGINT, SIGTERM and SIGHUP, except those that the process ignores, as under `nohup`.
fn read_termination_signals() -> SigSet {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let parse_mask = |line: &str| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok();
    let ignored_mask = status.lines().find_map(parse_mask).unwrap_or(0);
    let signals = [Signal::SIGINT, Signal::SIGTERM, Signal::SIGHUP].into_iter();
    signals.filter(|&signal| ignored_mask & (1 << (signal as u32 - 1)) == 0).collect()
}

/// Runs `command`, whose argument returns whether a termination signal has arrived. The signal then terminates the process, since a shell
/// continues its script after a command that exits with a status.
pub fn run_interruptibly(
    command: impl FnOnce(&mut dyn FnMut() -> bool) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let signals = read_termination_signals();
    signals.thread_block()?;
    let pending_signals = SignalFd::with_flags(&signals, SfdFlags::SFD_NONBLOCK)?;
    let mut received_signal = None;
    let result = command(&mut || {
        received_signal = pending_signals.read_signal().ok().flatten();
        received_signal.is_some()
    });
    if let Some(signal) = received_signal {
        if let Err(error) = &result {
            print_progress(format_error(error));
        }
        raise(Signal::try_from(signal.ssi_signo as i32)?)?;
    }
    signals.thread_unblock()?;
    result
}
