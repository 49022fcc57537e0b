//! Many reads at once from real memory nodes, by a caller that sleeps whenever it may.

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use sk_memory_client::{Fetcher, JobPages, Urgency};
use sk_memory_link::datagram::SessionKey;
use sk_protocol::ids::{AttemptId, JobId, NodeName, Role};
use sk_protocol::memory::{READ_SESSIONS, ReadEntry, ReadGrant};
use sk_protocol::page::{PAGE_BYTES, SpaceId};
use sk_testkit::stand_in::{Pages, StandIn};
use sk_testkit::{Fuzzer, Rack, TIMEOUT, network, wait_until};

const PAGES: usize = 2048;

/// A buffer that knows which of the job's pages belong in it.
struct Chosen {
    indexes: Vec<usize>,
    bytes: Vec<u8>,
}

impl Deref for Chosen {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

impl DerefMut for Chosen {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }
}

struct Caller {
    fetcher: Fetcher<Chosen>,
    job: JobPages,
    pages: Arc<Pages>,
    random: StdRng,
    compute: StandIn,
}

impl Caller {
    fn new(rack: &Rack) -> Self {
        rack.kill("compute-0");
        let compute = StandIn::join(rack.dir(), "compute-0");
        let (job, pages) = (compute.open_job(1, 1 << 40), Pages::new((0..PAGES as u64).map(|n| n * 32), 1));
        pages.write(&job, SpaceId(1)).recv().unwrap().unwrap();
        Self { fetcher: compute.client.fetcher(), job, pages, random: StdRng::seed_from_u64(1), compute }
    }

    fn submit(&mut self, urgency: Urgency, count: usize) {
        let indexes = (0..count).map(|_| self.random.random_range(0..PAGES)).collect();
        self.submit_chosen(urgency, indexes);
    }

    /// Guesses some of five pages in one region, and then reads some of them.
    fn guess_and_read(&mut self, guessed: &[usize], read: &[usize]) {
        let first = self.random.random_range(0..PAGES / 16) * 16;
        let guess: Vec<_> = guessed.iter().map(|offset| self.pages.versions[first + offset]).collect();
        self.fetcher.ask_early(&self.job, &guess);
        self.submit_chosen(Urgency::Demand, read.iter().map(|offset| first + offset).collect());
        self.finish();
    }

    fn submit_chosen(&mut self, urgency: Urgency, indexes: Vec<usize>) {
        let count = indexes.len();
        let wanted = indexes.iter().map(|&index| self.pages.versions[index]).collect();
        self.fetcher.submit(
            &self.job,
            urgency,
            wanted,
            Chosen { indexes, bytes: vec![0; count * PAGE_BYTES] },
        );
    }

    fn submit_every_size(&mut self) {
        for count in [1, 1, 1, 2, 3, 8, 15, 16, 40, 64, 200, 512].repeat(3) {
            Urgency::ALL.into_iter().for_each(|urgency| self.submit(urgency, count));
        }
    }

    /// Checks the next read that comes back, and gives its size.
    fn next(&mut self) -> usize {
        loop {
            if let Some(fetched) = self.fetcher.poll(Instant::now()) {
                fetched.outcome.unwrap();
                for (&index, page) in fetched.into.indexes.iter().zip(fetched.into.chunks(PAGE_BYTES)) {
                    assert!(page == &self.pages.contents[index * PAGE_BYTES..][..PAGE_BYTES]);
                }
                return fetched.into.indexes.len();
            }
            let left = self.fetcher.deadline().unwrap().saturating_duration_since(Instant::now());
            let _ = poll(
                &mut [PollFd::new(&self.fetcher, PollFlags::IN)],
                Timespec::try_from(left).ok().as_ref(),
            );
        }
    }

    fn finish(&mut self) {
        while !self.fetcher.is_idle() {
            self.next();
        }
    }
}

#[test]
fn reads_in_flight_outlive_a_frozen_node_and_a_dead_one() {
    for options in ["--memory 3", "--memory 3 --encrypt"] {
        let rack = Rack::up(options);
        let mut caller = Caller::new(&rack);
        ["manager-0", "manager-1", "manager-2"].into_iter().for_each(|node| rack.freeze(node));
        let faults: [&dyn Fn(); 4] =
            [&|| (), &|| rack.freeze("memory-0"), &|| rack.resume("memory-0"), &|| rack.kill("memory-1")];
        for fault in faults {
            caller.submit_every_size();
            caller.next();
            fault();
            caller.submit_every_size();
            caller.finish();
        }
    }
}

const UDP: u8 = 17;

/// Of an IPv4 packet.
fn is_datagram(packet: &[u8]) -> bool {
    packet[9] == UDP
}

#[test]
fn reads_are_right_when_small_packets_are_lost_and_repeated_and_none_shows_a_page() {
    let (mut random, page) = (StdRng::seed_from_u64(2), Pages::new([0], 1));
    let [answers, fragments, leaks] = [(); 3].map(|()| Arc::new(AtomicUsize::new(0)));
    let counts = [&answers, &fragments, &leaks].map(Arc::clone);
    network::enter_faulty(1500, move |packet| {
        let is_fragment = packet[0] >> 4 == 4 && packet[6] & 0x20 != 0;
        let shows_page = packet.windows(16).any(|bytes| bytes == &page.contents[..16]);
        for (count, is) in
            counts.iter().zip([is_datagram(packet) && packet.len() > 1400, is_fragment, shows_page])
        {
            count.fetch_add(is.into(), Relaxed);
        }
        match random.random_range(0..100) {
            0..3 if is_datagram(packet) => 0,
            3..10 => 2,
            _ => 1,
        }
    });
    let rack = Rack::up("--memory 3 --encrypt");
    let mut caller = Caller::new(&rack);
    caller.submit_every_size();
    caller.finish();
    while answers.load(Relaxed) < 10_000 {
        [1, 2, 20].into_iter().for_each(|count| caller.submit(Urgency::Demand, count));
        caller.finish();
    }
    assert_eq!([fragments.load(Relaxed), leaks.load(Relaxed)], [0, 0]);
}

#[test]
fn reads_go_by_tcp_while_datagrams_are_blocked_and_return_to_them_afterwards() {
    let (is_blocked, datagrams) = (Arc::new(AtomicBool::new(true)), Arc::new(AtomicUsize::new(0)));
    let seen = (is_blocked.clone(), datagrams.clone());
    network::enter_faulty(9000, move |packet| {
        seen.1.fetch_add(is_datagram(packet).into(), Relaxed);
        usize::from(!is_datagram(packet) || !seen.0.load(Relaxed))
    });
    let rack = Rack::up("--memory 2");
    let mut caller = Caller::new(&rack);
    let mut datagrams_for_many_reads = || {
        for _ in 0..1000 {
            caller.submit(Urgency::Demand, 1);
            caller.finish();
        }
        datagrams.swap(0, Relaxed)
    };
    wait_until("few reads try a datagram first", || datagrams_for_many_reads() < 100);
    is_blocked.store(false, Relaxed);
    wait_until("reads go by datagram", || datagrams_for_many_reads() > 1000);
}

#[test]
fn a_prefetch_of_pages_that_have_one_source_is_one_request() {
    const COUNT: usize = 40;
    let (requests, wanted) = (Arc::new(AtomicUsize::new(0)), Arc::new(Mutex::new(Vec::<[u8; 12]>::new())));
    let (seen, digests) = (requests.clone(), wanted.clone());
    network::enter_faulty(9000, move |packet| {
        let names = |digest: &[u8; 12]| packet.windows(digest.len()).any(|bytes| bytes == digest);
        let may_be_request = (COUNT * size_of::<ReadEntry>()..PAGE_BYTES).contains(&packet.len());
        seen.fetch_add((may_be_request && digests.lock().unwrap().iter().all(names)).into(), Relaxed);
        1
    });
    let rack = Rack::up("--memory 3");
    let mut caller = Caller::new(&rack);
    caller.pages = Pages::new((0..PAGES as u64).map(|n| n * 513 + n / 3), 2);
    caller.pages.write(&caller.job, SpaceId(1)).recv().unwrap().unwrap();
    let mut by_source = BTreeMap::<_, Vec<usize>>::new();
    for (index, page) in caller.pages.versions.iter().enumerate() {
        by_source.entry(caller.fetcher.source_of(&caller.job, page.number)).or_default().push(index);
    }
    assert_eq!(by_source.len(), 3);
    for indexes in by_source.values() {
        *wanted.lock().unwrap() =
            indexes[..COUNT].iter().map(|&at| caller.pages.versions[at].digest.0).collect();
        // A busy host makes a node seem slow, and it is then avoided for a while.
        wait_until("one request asks for all", || {
            requests.store(0, Relaxed);
            caller.submit_chosen(Urgency::Prefetch, indexes[..COUNT].to_vec());
            caller.finish();
            requests.load(Relaxed) == 1
        });
    }
}

#[test]
fn a_read_asks_for_no_page_that_was_asked_for_early() {
    let pages = Arc::new(AtomicUsize::new(0));
    let seen = pages.clone();
    network::enter_faulty(9000, move |packet| {
        seen.fetch_add((is_datagram(packet) && packet.len() > PAGE_BYTES).into(), Relaxed);
        1
    });
    let rack = Rack::up("--memory 3");
    let mut caller = Caller::new(&rack);
    // A busy host makes some answers late, and their pages are then asked for again.
    for (guessed, read) in [(&[1][..], &[1][..]), (&[0, 1, 2], &[1]), (&[1], &[0, 1, 2]), (&[0, 1], &[1, 2])]
    {
        let either = std::collections::BTreeSet::from_iter(guessed.iter().chain(read)).len();
        wait_until("each page comes once", || {
            pages.store(0, Relaxed);
            (0..20).for_each(|_| caller.guess_and_read(guessed, read));
            pages.load(Relaxed).abs_diff(20 * either) < 5
        });
    }
}

#[test]
fn a_read_is_right_whatever_was_asked_for_early_and_whatever_becomes_of_that_node() {
    let rack = Rack::up("--memory 3");
    let mut caller = Caller::new(&rack);
    caller.submit_every_size();
    caller.finish();
    // The nodes answer this guess before they have its version.
    let newer = Pages::new((0..PAGES as u64).map(|n| n * 32), 2);
    caller.fetcher.ask_early(&caller.job, &newer.versions[..1]);
    newer.write(&caller.job, SpaceId(1)).recv().unwrap().unwrap();
    caller.pages = newer;
    caller.submit_chosen(Urgency::Demand, vec![0]);
    caller.finish();

    ["manager-0", "manager-1", "manager-2"].into_iter().for_each(|node| rack.freeze(node));
    let subset = |bits: usize| Vec::from_iter((0..5).filter(|offset| bits >> offset & 1 != 0));
    let faults: [&dyn Fn(); 4] =
        [&|| (), &|| rack.freeze("memory-0"), &|| rack.resume("memory-0"), &|| rack.kill("memory-1")];
    for fault in faults {
        fault();
        for guessed in 1..32 {
            (1..32).for_each(|read| caller.guess_and_read(&subset(guessed), &subset(read)));
        }
    }
}

#[test]
fn a_datagram_is_answered_once_and_only_at_its_readers_address_and_not_after_a_fence() {
    let rack = Rack::up("--memory 2");
    let Caller { compute, pages, job: _job, .. } = Caller::new(&rack);
    let node = NodeName::new(Role::Memory, 0);
    let address = rack.node("memory-0").address;
    let (link, grant) = compute.runtime.block_on(async {
        let link = compute.endpoint.connect(node, &address, READ_SESSIONS).await.unwrap();
        let mut link = link.into_async().unwrap();
        link.send(&compute.membership.id().incarnation).await.unwrap();
        let grant: ReadGrant = link.receive().await.unwrap().unwrap();
        (link, grant)
    });
    let (key, mut sequences) = (SessionKey::new(&grant).unwrap(), 0..);
    let mut request = || {
        let (attempt, mut datagram) = (AttemptId { job: JobId(1), attempt: 0 }, Vec::new());
        key.seal_request(sequences.next().unwrap(), attempt, [pages.versions[0]].into_iter(), &mut datagram);
        datagram
    };
    let host = address.rsplit_once(':').unwrap().0;
    let [reader, victim] = ["127.0.0.1:0", "127.0.0.99:0"].map(|address| UdpSocket::bind(address).unwrap());
    let is_answered = |socket: &UdpSocket, datagram: &[u8], timeout| {
        socket.send_to(datagram, (host, grant.ports[0])).unwrap();
        socket.set_read_timeout(Some(timeout)).unwrap();
        socket.recv(&mut [0; 2 * PAGE_BYTES]).is_ok()
    };
    let (briefly, mut fuzzer) = (Duration::from_millis(200), Fuzzer::from_environment());

    let first = request();
    for length in 0..first.len() {
        reader
            .send_to(&[&first[..length], &fuzzer.noise(20 * length)].concat(), (host, grant.ports[0]))
            .unwrap();
    }
    assert!(!is_answered(&victim, &first, briefly));
    assert!(is_answered(&reader, &first, TIMEOUT));
    assert!(!is_answered(&reader, &first, briefly));
    assert!(is_answered(&reader, &request(), TIMEOUT));
    let _successor = compute.runtime.block_on(compute.membership.rejoin()).unwrap();
    wait_until("the fenced node's memory is reclaimed", || rack.used_bytes("memory") == 0);
    assert!(!is_answered(&reader, &request(), briefly));
    drop(link);
}
