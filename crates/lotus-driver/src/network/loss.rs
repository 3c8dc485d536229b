//! Measures a peer connection's packet loss, and injects it (`journal/packet-loss.md`).

#![allow(unsafe_code)]

use std::os::fd::AsRawFd;
use std::time::Duration;

use lotus_runtime::{PacketCounts, Time};
use mio::net::TcpStream;

use super::stream::Stream;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// Loss rates are in parts of this.
pub(super) const MILLION: u32 = 1_000_000;

/// The totals of one connection at its last sample. They wrap.
#[derive(Default)]
pub(super) struct LossMeter {
    next_sample_time: Time,
    totals: PacketCounts,
}

impl LossMeter {
    /// Returns the packets since the last sample, if another is due.
    #[inline]
    pub fn take_sample(&mut self, stream: &Stream, now: Time) -> Option<PacketCounts> {
        if now < self.next_sample_time {
            return None;
        }
        self.next_sample_time = now + SAMPLE_INTERVAL;
        let tcp = read_tcp_counts(&stream.socket).unwrap_or_default();
        let udp =
            stream.dual_path.as_ref().map(|path| path.get_packet_counts()).unwrap_or_default();
        let sent_total = tcp.sent_count.wrapping_add(udp.sent_count);
        let sent_count = sent_total.wrapping_sub(self.totals.sent_count);
        // The total falls when a retransmission proves needless.
        let lost_change =
            tcp.lost_count.wrapping_add(udp.lost_count).wrapping_sub(self.totals.lost_count);
        let lost_count = lost_change.cast_signed().max(0).cast_unsigned();
        self.totals = PacketCounts {
            sent_count: sent_total,
            lost_count: self.totals.lost_count.wrapping_add(lost_count),
        };
        Some(PacketCounts { sent_count, lost_count })
    }
}

/// Returns the data segments, and the retransmissions that the receiver has not reported as duplicates.
#[cfg(target_os = "linux")]
fn read_tcp_counts(socket: &TcpStream) -> Option<PacketCounts> {
    // The 32-bit words of `struct tcp_info` in linux/tcp.h. The `libc` crate lacks the last two.
    const TOTAL_RETRANS: usize = 25;
    const DATA_SEGS_OUT: usize = 39;
    const DSACK_DUPS: usize = 54;
    let mut words = [0_u32; DSACK_DUPS + 1];
    let mut length = size_of_val(&words) as libc::socklen_t;
    // SAFETY: The kernel writes at most `length` bytes to `words`, and any bytes are valid there.
    let result = unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            words.as_mut_ptr().cast(),
            &raw mut length,
        )
    };
    (result == 0 && length as usize == size_of_val(&words)).then(|| PacketCounts {
        sent_count: words[DATA_SEGS_OUT],
        lost_count: words[TOTAL_RETRANS].wrapping_sub(words[DSACK_DUPS]),
    })
}

#[cfg(not(target_os = "linux"))]
fn read_tcp_counts(socket: &TcpStream) -> Option<PacketCounts> {
    let _ = socket.as_raw_fd();
    None
}

/// Makes the kernel drop `loss_ppm` of the packets that reach `socket`, before TCP sees them.
#[cfg(target_os = "linux")]
pub(super) fn set_inbound_loss(socket: &TcpStream, loss_ppm: u32) -> std::io::Result<()> {
    use libc::{BPF_ABS, BPF_ALU, BPF_JGE, BPF_JMP, BPF_K, BPF_LD, BPF_MOD, BPF_RET, BPF_W};
    let create_instruction = |code: u32, true_offset, value| {
        socket2::SockFilter::new(code as u16, true_offset, 0, value)
    };
    let random_number = (libc::SKF_AD_OFF + libc::SKF_AD_RANDOM).cast_unsigned();
    socket2::SockRef::from(socket).attach_filter(&[
        create_instruction(BPF_LD | BPF_W | BPF_ABS, 0, random_number),
        create_instruction(BPF_ALU | BPF_MOD | BPF_K, 0, MILLION),
        create_instruction(BPF_JMP | BPF_JGE | BPF_K, 1, loss_ppm),
        // A filter returns how many bytes to keep.
        create_instruction(BPF_RET | BPF_K, 0, 0),
        create_instruction(BPF_RET | BPF_K, 0, u32::MAX),
    ])
}

#[cfg(not(target_os = "linux"))]
pub(super) fn set_inbound_loss(_: &TcpStream, _: u32) -> std::io::Result<()> {
    Err(std::io::ErrorKind::Unsupported.into())
}
