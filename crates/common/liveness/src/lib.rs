//! Tells a TCP peer that has vanished from one that is idle, paused or slow to read.
//!
//! Only the peer's kernel is asked, which answers whatever its program does. Time alone never counts: TCP
//! must also have tried in vain. So a process that is stopped or starved, at either end, loses nothing.
//! `silence.c` in the shim applies the same rule inside PostgreSQL, where no Rust runs.

use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

use libc::{IPPROTO_TCP, TCP_KEEPCNT, TCP_KEEPIDLE, TCP_KEEPINTVL, c_int, socklen_t, tcp_info};
use tokio::time::sleep;

/// A peer that is silent for this long may no longer keep others waiting.
pub const ABSENT_AFTER: Duration = Duration::from_secs(6);
/// A peer that is silent for this long is given up, though it holds no lock.
pub const GONE_AFTER: Duration = Duration::from_secs(60);

const LOOK_EVERY: Duration = Duration::from_millis(500);
const ANSWER_WITHIN_MS: u32 = 1000;

/// The longest pause between two tries, also of a closed window. Linux has it since 6.15.
const TCP_RTO_MAX_MS: c_int = 44;
const WATCHED_PAUSE_MS_MAX: c_int = 2000;
const USUAL_PAUSE_MS_MAX: c_int = 120_000;

/// Keepalives, as seconds before the first, seconds between two, and their number. Both last for `GONE_AFTER`.
const USUAL_PROBES: [c_int; 3] = [30, 1, 30];
const WATCHED_PROBES: [c_int; 3] = [2, 1, 58];

/// Has the kernel give up an idle connection whose peer is gone.
pub fn keep_alive(socket: &impl AsRawFd) {
    set_probes(socket.as_raw_fd(), USUAL_PROBES);
    set(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_KEEPALIVE, 1);
}

/// Returns when the peer is gone. The socket must be open whenever this is polled.
pub async fn until_gone(socket: RawFd) {
    let mut watch = Watch::new(&socket);
    watch.restores = false;
    watch.until_silent_for(GONE_AFTER).await;
}

/// How many segments TCP has had to send again on this connection.
pub fn resent_segments(socket: &impl AsRawFd) -> u32 {
    info_of(socket.as_raw_fd()).map_or(0, |info| info.tcpi_total_retrans)
}

/// Probes a peer closely, from the first look until it is dropped. Before that look it makes no system call.
///
/// The socket must have had `keep_alive`, and must outlive it. One that is not TCP's is never silent.
pub struct Watch {
    socket: RawFd,
    is_probing: bool,
    restores: bool,
    /// Zero unless the last look found bytes being resent into an open window.
    tries_when_seen_open: u8,
    acknowledged_bytes: u64,
}

impl Watch {
    pub fn new(socket: &impl AsRawFd) -> Watch {
        let (is_probing, tries_when_seen_open, acknowledged_bytes) = Default::default();
        let socket = socket.as_raw_fd();
        Watch { socket, is_probing, restores: true, tries_when_seen_open, acknowledged_bytes }
    }

    async fn next_look(&mut self) -> Duration {
        sleep(LOOK_EVERY).await;
        let Some(info) = info_of(self.socket) else { return Duration::ZERO };
        // TCP gives up at once if a pause that is under way is far over the new bound.
        if !self.is_probing && info.tcpi_rto / 1000 <= WATCHED_PAUSE_MS_MAX as u32 {
            self.is_probing = true;
            set_probes(self.socket, WATCHED_PROBES);
            set(self.socket, IPPROTO_TCP, TCP_RTO_MAX_MS, WATCHED_PAUSE_MS_MAX);
        }
        self.silence(&info)
    }

    /// Returns how long the silence has lasted by then.
    pub async fn until_silent_for(&mut self, limit: Duration) -> Duration {
        loop {
            let silence = self.next_look().await;
            if silence >= limit {
                return silence;
            }
        }
    }

    /// For a peer that is absent. Returns false once it is gone.
    pub async fn comes_back(&mut self) -> bool {
        loop {
            sleep(LOOK_EVERY).await;
            let quiet = info_of(self.socket).map_or(Duration::ZERO, |info| quiet_time(&info));
            if !(ABSENT_AFTER..GONE_AFTER).contains(&quiet) {
                return quiet < ABSENT_AFTER;
            }
        }
    }

    /// A peer that does not read answers the probes of its closed window. Once it reads again, TCP may still sit
    /// out its pause, so a try must have been made in vain since the window was seen open. The order of tries and
    /// acknowledgements does not tell that: a peer that hears nothing still sends its own tries.
    fn silence(&mut self, info: &tcp_info) -> Duration {
        let is_open = info.tcpi_snd_wnd > 0;
        if !is_open {
            self.tries_when_seen_open = 0;
        } else if self.tries_when_seen_open == 0 || info.tcpi_bytes_acked != self.acknowledged_bytes
        {
            self.tries_when_seen_open = info.tcpi_retransmits;
        }
        self.acknowledged_bytes = info.tcpi_bytes_acked;
        let is_resent_in_vain = is_open
            && info.tcpi_retransmits > 0
            && info.tcpi_last_data_sent > ANSWER_WITHIN_MS
            && (info.tcpi_last_data_sent < info.tcpi_last_ack_recv
                || info.tcpi_retransmits > self.tries_when_seen_open);
        if is_resent_in_vain || info.tcpi_probes > 1 { quiet_time(info) } else { Duration::ZERO }
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        if self.is_probing && self.restores {
            set_probes(self.socket, USUAL_PROBES);
            set(self.socket, IPPROTO_TCP, TCP_RTO_MAX_MS, USUAL_PAUSE_MS_MAX);
        }
    }
}

fn quiet_time(info: &tcp_info) -> Duration {
    Duration::from_millis(info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv).into())
}

fn set_probes(socket: RawFd, [idle_seconds, interval_seconds, count]: [c_int; 3]) {
    set(socket, IPPROTO_TCP, TCP_KEEPCNT, count);
    set(socket, IPPROTO_TCP, TCP_KEEPINTVL, interval_seconds);
    set(socket, IPPROTO_TCP, TCP_KEEPIDLE, idle_seconds);
}

/// It fails only where the kernel or the socket has no such option, and then the rest still serve.
#[expect(unsafe_code)]
fn set(socket: RawFd, level: c_int, name: c_int, value: c_int) {
    let length = size_of_val(&value) as socklen_t;
    // SAFETY: the kernel reads `length` bytes of `value`.
    unsafe { libc::setsockopt(socket, level, name, (&raw const value).cast(), length) };
}

#[expect(unsafe_code)]
fn info_of(socket: RawFd) -> Option<tcp_info> {
    // SAFETY: it consists of integers. A kernel that does not tell of the window leaves it open.
    let mut info = tcp_info { tcpi_snd_wnd: 1, ..unsafe { std::mem::zeroed() } };
    let (place, mut length) = ((&raw mut info).cast(), size_of_val(&info) as socklen_t);
    // SAFETY: the kernel writes at most `length` bytes of `info`.
    let status =
        unsafe { libc::getsockopt(socket, IPPROTO_TCP, libc::TCP_INFO, place, &mut length) };
    (status == 0).then_some(info)
}
