//! Child processes that do not outlive a failed test.

use std::{
    ops::{Deref, DerefMut},
    process::{Child, Command, ExitStatus},
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};

/// A process that is killed when this is dropped.
pub struct ChildProcess(Child);

impl ChildProcess {
    #[track_caller]
    pub fn start(command: &mut Command) -> Self {
        Self(command.spawn().unwrap_or_else(|error| panic!("cannot start {command:?}: {error}")))
    }

    pub fn get_pid(&self) -> Pid {
        Pid::from_raw(self.0.id() as i32)
    }

    pub fn send_signal(&self, signal: Signal) {
        kill(self.get_pid(), signal).unwrap();
    }

    /// Sends `signal` and waits for the exit.
    pub fn stop_with_signal(mut self, signal: Signal) -> ExitStatus {
        self.send_signal(signal);
        // `wait` would close standard input, which also stops a replica.
        let _stdin = self.0.stdin.take();
        self.0.wait().unwrap()
    }
}

impl Deref for ChildProcess {
    type Target = Child;

    fn deref(&self) -> &Child {
        &self.0
    }
}

impl DerefMut for ChildProcess {
    fn deref_mut(&mut self) -> &mut Child {
        &mut self.0
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}
