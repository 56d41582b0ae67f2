//! Waits for readable sockets, and limits how often packets wake the thread.
//!
//! Invariant: packets cause at most one wake-up per tick on average, and a readable socket waits at most one
//! tick. Rationale: a wake-up costs several times as much CPU as a packet. An idle thread has saved up
//! wake-ups, so it reacts at once. A caller that knows when it needs its input replaces the tick by a [`ReadDeferral`].

use std::{
    io,
    os::fd::{AsFd, BorrowedFd},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use nix::{
    poll::{PollFd, PollFlags, ppoll},
    sys::{
        epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout},
        eventfd::{EfdFlags, EventFd},
    },
};
use stockade_types::{MAX_MEMBERS, ReplicaId};

use crate::{socket::Socket, token_bucket::TokenBucket};

const WAKER_TOKEN: u64 = u64::MAX;
const MAX_SAVED_WAKEUPS: u32 = 16;

#[derive(Debug)]
struct WakerState {
    event: EventFd,
    /// The thread is in a wait that is not bounded by the tick.
    is_blocked: AtomicBool,
    is_wake_requested: AtomicBool,
}

/// Interrupts [`Transport::wait`](crate::Transport::wait) from another thread.
#[derive(Clone, Debug)]
pub struct Waker(Arc<WakerState>);

impl Waker {
    /// Makes the current or next `wait` return at once.
    pub fn wake(&self) {
        // The write fails only if the counter is saturated, and then the descriptor is readable already.
        let _ = self.0.event.write(1);
    }

    /// Makes the current or next `wait` return within one tick. Under load it costs no system call.
    pub fn wake_within_tick(&self) {
        self.0.is_wake_requested.store(true, SeqCst);
        if self.0.is_blocked.swap(false, SeqCst) {
            self.wake();
        }
    }

    /// Like [`wait_until_readable`], but [`Self::wake_within_tick`] also ends it. `descriptors` must cover the event.
    fn wait_for_request<const N: usize>(&self, descriptors: [BorrowedFd<'_>; N], deadline: Instant) -> bool {
        self.0.is_blocked.store(true, SeqCst);
        let has_input = self.0.is_wake_requested.load(SeqCst) || wait_until_readable(descriptors, deadline);
        self.0.is_blocked.store(false, SeqCst);
        has_input
    }
}

/// How long input waits before it is polled.
#[derive(Clone, Copy)]
pub(crate) enum Pause<'a> {
    None,
    /// Until a wake-up is available.
    Tick,
    /// With the urgent peer's socket. An interruption takes a wake-up, so without one this is [`Self::Tick`].
    Deferred(ReadDeferral, &'a Socket),
}

pub(crate) struct Poller {
    epoll: Epoll,
    waker: Waker,
    tick: Duration,
    wakeups: TokenBucket,
    events: Vec<EpollEvent>,
}

fn create_wakeup_budget(tick: Duration, now: Instant) -> TokenBucket {
    TokenBucket::new(1.0 / tick.as_secs_f64(), tick * MAX_SAVED_WAKEUPS, 1.0, now)
}

impl Poller {
    pub fn new(tick: Duration, now: Instant) -> io::Result<Self> {
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        let event = EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?;
        epoll.add(&event, EpollEvent::new(EpollFlags::EPOLLIN, WAKER_TOKEN))?;
        let state = WakerState { event, is_blocked: false.into(), is_wake_requested: false.into() };
        Ok(Self {
            epoll,
            waker: Waker(Arc::new(state)),
            tick,
            wakeups: create_wakeup_budget(tick, now),
            events: vec![EpollEvent::empty(); MAX_MEMBERS + 2],
        })
    }

    pub fn set_tick(&mut self, tick: Duration) {
        if std::mem::replace(&mut self.tick, tick) != tick {
            self.wakeups = create_wakeup_budget(tick, Instant::now());
        }
    }

    pub fn create_waker(&self) -> Waker {
        self.waker.clone()
    }

    pub fn register_socket(&self, socket: &Socket, token: usize) -> io::Result<()> {
        Ok(self.epoll.add(socket, EpollEvent::new(EpollFlags::EPOLLIN, token as u64))?)
    }

    /// Has no effect on a socket that is not registered.
    pub fn deregister_socket(&self, socket: &Socket) {
        let _ = self.epoll.delete(socket);
    }

    /// Waits for `pause`, and then for a readable socket, a wake-up or `deadline`.
    ///
    /// Returns when the wait was due to end, which is earlier than its end if the thread then waited for a processor.
    pub fn wait(&mut self, deadline: Instant, pause: Pause, ready_tokens: &mut Vec<usize>) -> Instant {
        let now = Instant::now();
        let tick_delay = self.wakeups.get_refill_delay(1.0, now);
        let event = self.waker.0.event.as_fd();
        let (mut due_at, mut takes_wakeup) = (deadline.min(now + tick_delay), true);
        match pause {
            Pause::Deferred(deferral, socket) if tick_delay.is_zero() => {
                due_at = deadline.min(deferral.until);
                let descriptors = [event, socket.as_fd()];
                takes_wakeup = match deferral.defers_wakeups {
                    true => wait_until_readable(descriptors, due_at),
                    false => self.waker.wait_for_request(descriptors, due_at),
                };
            }
            Pause::Deferred(deferral, _) => {
                due_at = due_at.min(deferral.until);
                wait_until_readable([event], due_at);
            }
            Pause::Tick => _ = wait_until_readable([event], due_at),
            Pause::None => {}
        }
        due_at = due_at.max(now);
        let is_woken = self.poll_ready(ready_tokens);
        if !is_woken && ready_tokens.is_empty() {
            due_at = due_at.max(deadline);
            if self.waker.wait_for_request([self.epoll.0.as_fd()], deadline) {
                takes_wakeup = true;
                self.poll_ready(ready_tokens);
            }
        }
        self.waker.0.is_wake_requested.swap(false, SeqCst);
        let now = Instant::now();
        if takes_wakeup {
            let wakeup_tokens = self.wakeups.get_tokens(now);
            self.wakeups.charge_tokens(wakeup_tokens.min(1.0));
        }
        due_at.min(now)
    }

    /// Replaces `ready_tokens` by the readable sockets, without blocking. Returns whether a waker fired.
    pub fn poll_ready(&mut self, ready_tokens: &mut Vec<usize>) -> bool {
        ready_tokens.clear();
        // The only possible error is an interruption by a signal.
        let event_count = self.epoll.wait(&mut self.events, EpollTimeout::ZERO).unwrap_or(0);
        let mut is_woken = false;
        for event in &self.events[..event_count] {
            match event.data() {
                WAKER_TOKEN => is_woken = self.waker.0.event.read().is_ok(),
                token => ready_tokens.push(token as usize),
            }
        }
        is_woken
    }
}

/// Returns whether a descriptor became readable before `deadline`. Unlike `epoll_wait`, `ppoll` takes a timeout finer
/// than a millisecond.
fn wait_until_readable<const N: usize>(descriptors: [BorrowedFd<'_>; N], deadline: Instant) -> bool {
    let timeout = deadline.saturating_duration_since(Instant::now());
    let mut descriptors = descriptors.map(|descriptor| PollFd::new(descriptor, PollFlags::POLLIN));
    !timeout.is_zero() && ppoll(&mut descriptors, Some(timeout.into()), None).is_ok_and(|count| count > 0)
}

/// Lets the input of all members but one wait, because the caller cannot use it yet.
#[derive(Clone, Copy, Debug)]
pub struct ReadDeferral {
    pub until: Instant,
    /// Its input ends the deferral.
    pub urgent_peer: ReplicaId,
    /// Whether [`Waker::wake_within_tick`] may wait as well.
    pub defers_wakeups: bool,
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use stockade_types::ReplicaId;

    use super::*;

    /// Makes socket `readable_token` readable, of which 0 is the urgent one, and waits with a deferral of `duration`.
    /// Returns whether the wait lasted that long.
    fn is_deferral_kept(
        readable_token: usize,
        is_woken: bool,
        defers_wakeups: bool,
        duration: Duration,
    ) -> bool {
        let mut poller = Poller::new(Duration::from_millis(4), Instant::now()).unwrap();
        let sockets = [0, 1].map(|token| {
            let socket = Socket::listen("127.0.0.1:0".parse().unwrap(), 1 << 17).unwrap();
            poller.register_socket(&socket, token).unwrap();
            socket
        });
        let address = sockets[readable_token].get_local_address().unwrap();
        UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&[0], address).unwrap();
        if is_woken {
            poller.create_waker().wake_within_tick();
        }
        let (until, mut ready_tokens) = (Instant::now() + duration, Vec::new());
        let deferral = ReadDeferral { until, urgent_peer: ReplicaId::from_index(0), defers_wakeups };
        poller.wait(until + duration, Pause::Deferred(deferral, &sockets[0]), &mut ready_tokens);
        assert_eq!(ready_tokens, [readable_token]);
        Instant::now() >= until
    }

    #[test]
    fn only_the_urgent_socket_and_an_undeferred_wakeup_end_a_deferral() {
        let (short, long) = (Duration::from_millis(100), Duration::from_secs(60));
        assert!(is_deferral_kept(1, false, false, short));
        assert!(is_deferral_kept(1, true, true, short));
        assert!(!is_deferral_kept(0, false, true, long));
        assert!(!is_deferral_kept(1, true, false, long));
    }
}
