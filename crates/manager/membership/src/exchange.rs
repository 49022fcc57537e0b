//! The data that a probe sends there and back, and the verdict on how long that took.
//!
//! The time that either end waited for a CPU does not count. A host with far too much work would otherwise have all its
//! links taken for slow, and the repairs that follow would only add to its work.

use std::io;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::manager::ProbeReport;
use sk_transport::{AsyncReader, AsyncWriter, Link, Payload, answers_within};
use tokio::time::{sleep, timeout};

use crate::traffic::{Traffic, WIDE_BYTES_PER_SECOND};

/// With the default limit, a link passes from about 16 Mbit/s. Each piece waits for the one before, as in TCP's slow
/// start, since whole probes of a few peers would fill a narrow link's queue for seconds.
const PIECE_BYTES: [usize; 4] = [24 << 10, 48 << 10, 96 << 10, 216 << 10];
/// Each lost packet that has none behind it stalls TCP for 0.2 s. So a link to a memory node fails if it loses this many
/// in this many round trips of a byte, which one that loses a packet in twenty nearly always does.
const LOSSES_MAX: u32 = 3;
const ROUND_TRIPS: usize = 200;
const TRAFFIC_SAMPLE: Duration = Duration::from_millis(150);
/// How many times the limit a peer may stay silent while its kernel answers pings.
pub const BUSY_TIMEOUT_FACTOR: u32 = 5;

/// Belongs to one thread, and stands still while that waits for a CPU.
#[derive(Clone, Copy)]
pub struct Stopwatch {
    began: Instant,
    waited_before: Duration,
}

impl Stopwatch {
    pub fn start() -> Self {
        Self { waited_before: waited_for_cpus(), began: Instant::now() }
    }

    fn waited(&self) -> Duration {
        waited_for_cpus().saturating_sub(self.waited_before)
    }

    pub fn elapsed(&self) -> Duration {
        self.began.elapsed().saturating_sub(self.waited())
    }
}

/// Zero on a kernel that keeps no such count. See `Documentation/scheduler/sched-stats.rst` in its source.
pub fn waited_for_cpus() -> Duration {
    let counts = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    Duration::from_nanos(counts.split(' ').nth(1).and_then(|count| count.parse().ok()).unwrap_or(0))
}

pub async fn echo(link: Link) -> io::Result<()> {
    let (traffic, watch) = (Traffic::from_now(), Stopwatch::start());
    let report =
        || ProbeReport { bytes_per_second: traffic.bytes_per_second(), waited_for_cpus: watch.waited() };
    echo_with(link, report).await
}

/// Reports at the start, when a piece has come or seems slow to, and when it has gone back.
async fn echo_with(link: Link, report: impl Fn() -> ProbeReport) -> io::Result<()> {
    let mut link = link.into_async()?;
    link.send(&report()).await?;
    for _ in PIECE_BYTES {
        let mut received = timeout(TRAFFIC_SAMPLE, link.receive::<Payload>()).await;
        link.send(&report()).await?;
        if received.is_err() {
            received = Ok(link.receive().await);
        }
        let Some(piece) = received?? else { break };
        link.send(&piece).await?;
        link.send(&report()).await?;
    }
    while let Some(byte) = link.receive::<u8>().await? {
        link.send(&byte).await?;
    }
    Ok(())
}

/// The time that the link has taken. It counts from the peer's first report, if there has been one.
#[derive(Clone, Copy)]
struct Progress {
    watch: Stopwatch,
    report: ProbeReport,
}

impl Progress {
    fn start() -> Self {
        Self { watch: Stopwatch::start(), report: ProbeReport::default() }
    }

    /// Too much, if the peer has waited for a CPU since its last report.
    fn elapsed(&self) -> Duration {
        self.watch.elapsed().saturating_sub(self.report.waited_for_cpus)
    }
}

/// Whether the data came back in time, or else had to share the link with much other traffic at both ends.
pub async fn passes(link: Link, address: &str, limit: Duration, counts_losses: bool) -> io::Result<bool> {
    let retransmissions = link.count_retransmissions();
    let ((mut reader, mut writer), traffic) = (link.into_async()?.split(), Traffic::from_now());
    let progress = Mutex::new(Progress::start());
    let is_in_time = tokio::select! {
        biased;
        sent = send_pieces(&mut reader, &mut writer, &progress, limit) => match sent {
            Err(error) if error.kind() == io::ErrorKind::TimedOut => false,
            sent => sent.map(|()| true)?,
        },
        () = next_report_is_overdue(&progress, address, limit) => false,
    };
    if !is_in_time {
        let peers_rate = progress.lock().report.bytes_per_second;
        return Ok(traffic.bytes_per_second().min(peers_rate) >= WIDE_BYTES_PER_SECOND);
    }
    if !counts_losses {
        return Ok(true);
    }
    // Only losses count here, and not time, which a busy host takes as well. A link that has had none is soon let off.
    let (began, before) = (Instant::now(), retransmissions());
    for _ in 0..ROUND_TRIPS {
        let losses = retransmissions() - before;
        if losses >= LOSSES_MAX || began.elapsed() > limit / 4 + limit * losses {
            break;
        }
        writer.send(&0u8).await?;
        if timeout(2 * limit, reader.receive::<u8>()).await.is_err() {
            return Ok(retransmissions() - before < LOSSES_MAX - 1);
        }
    }
    Ok(retransmissions() - before < LOSSES_MAX)
}

/// Times out at the first report that shows the link to be late.
async fn send_pieces(
    reader: &mut AsyncReader,
    writer: &mut AsyncWriter,
    progress: &Mutex<Progress>,
    limit: Duration,
) -> io::Result<()> {
    let judge = |report: Option<ProbeReport>| -> io::Result<()> {
        let mut progress = progress.lock();
        progress.report = report.ok_or(io::ErrorKind::UnexpectedEof)?;
        if progress.elapsed() <= limit { Ok(()) } else { Err(io::ErrorKind::TimedOut.into()) }
    };
    for (number, bytes) in PIECE_BYTES.into_iter().enumerate() {
        let receive = async {
            if number == 0 {
                reader.receive::<ProbeReport>().await?;
                *progress.lock() = Progress::start();
            }
            judge(reader.receive().await?)?;
            reader.receive::<Payload>().await?;
            judge(reader.receive().await?)
        };
        let piece = Payload::from(vec![0; bytes]);
        tokio::try_join!(writer.send(&piece), receive)?;
    }
    Ok(())
}

/// A peer whose kernel answers may only be waiting for a CPU, which it can tell us once it has one.
async fn next_report_is_overdue(progress: &Mutex<Progress>, address: &str, limit: Duration) {
    let elapsed = || progress.lock().elapsed();
    sleep(limit * 3 / 4).await;
    while elapsed() < limit * BUSY_TIMEOUT_FACTOR {
        let (has_answered, ()) = tokio::join!(answers_within(address, limit / 4), sleep(limit / 4));
        if !has_answered && elapsed() >= limit {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use sk_protocol::ids::{NodeName, Role};
    use sk_protocol::manager::PROBES;
    use sk_transport::{Authority, Endpoint, Listener, Peer};

    use super::*;

    /// The prober's end, its peer's, and the peer's address.
    async fn link() -> (Link, Link, String) {
        let name = NodeName::new(Role::Memory, 0);
        let credential = Authority::generate().unwrap().issue(&Peer::Node(name)).unwrap();
        let endpoint = Endpoint::new(&credential, true).unwrap();
        let listener = Listener::bind(&endpoint, "127.0.0.1:0").unwrap();
        let (mut links, address) = (listener.accept(PROBES), listener.local_address().to_string());
        let link = endpoint.connect(name, &address, PROBES).await.unwrap();
        (link, links.recv().await.unwrap().1, address)
    }

    #[tokio::test]
    async fn a_link_that_echoes_passes() {
        let (near, far, address) = link().await;
        assert!(tokio::join!(passes(near, &address, Duration::from_secs(30), true), echo(far)).0.unwrap());
    }

    #[tokio::test]
    async fn a_probe_that_gets_no_echo_fails_and_leaves_little_in_the_links_queue() {
        let (near, far, address) = link().await;
        let swallow = async {
            let (mut far, mut bytes) = (far.into_async().unwrap(), 0);
            while let Ok(Some(piece)) = far.receive::<Payload>().await {
                bytes += piece.len();
            }
            bytes
        };
        let (passed, bytes) = tokio::join!(passes(near, &address, Duration::from_millis(400), true), swallow);
        assert!(!passed.unwrap());
        assert!((1..=32 << 10).contains(&bytes), "{bytes}");
    }

    /// The peer takes a third of the limit for each of its nine reports.
    async fn passes_with_late_peer(waited_for_cpus: fn(Duration) -> Duration) -> bool {
        let ((near, far, address), limit) = (link().await, Duration::from_secs(1));
        let began = Instant::now();
        let report = move || {
            std::thread::sleep(limit / 3);
            ProbeReport { bytes_per_second: 0, waited_for_cpus: waited_for_cpus(began.elapsed()) }
        };
        crate::spawn_urgent_thread("peer").unwrap().spawn(echo_with(far, report));
        passes(near, &address, limit, false).await.unwrap()
    }

    #[tokio::test]
    async fn a_late_peer_passes_only_if_it_has_waited_for_cpus() {
        assert!(passes_with_late_peer(|all_the_time| all_the_time).await);
        assert!(!passes_with_late_peer(|_| Duration::ZERO).await);
    }
}
