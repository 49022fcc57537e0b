//! Real sockets between endpoints of one process.

use std::io::{Read, Write};
use std::time::Duration;

use sk_protocol::ids::{NodeName, Role};
use sk_protocol::job::User;
use sk_protocol::version::{Version, Versions};
use sk_transport::{Authority, CallError, Endpoint, Listener, Payload, Peer, Rpc, Service};
use tokio::io::AsyncWriteExt;

const SERVER: NodeName = NodeName::new(Role::Memory, 0);
const TIMEOUT: Duration = Duration::from_secs(30);

struct Echo;

impl Rpc for Echo {
    const SERVICE: &'static str = "echo";
    const BULK: bool = true;
    type Request = (u32, Payload, Payload);
    type Response = (u32, Payload, Payload);
}

struct WhoAmI;

impl Rpc for WhoAmI {
    const SERVICE: &'static str = "who-am-i";
    const OPEN_TO_USERS: bool = true;
    type Request = ();
    type Response = String;
}

struct Slow;

impl Rpc for Slow {
    const SERVICE: &'static str = "slow";
    type Request = u8;
    type Response = ();
}

struct Fixture {
    authority: Authority,
    listener: Listener,
    address: String,
}

impl Fixture {
    fn new(trusted: bool) -> Self {
        let authority = Authority::generate().unwrap();
        let endpoint = Endpoint::new(&authority.issue(&Peer::Node(SERVER)).unwrap(), trusted).unwrap();
        let listener = Listener::bind(&endpoint, "127.0.0.1:0").unwrap();
        listener.serve::<Echo, _>(|_, request| async { request });
        listener.serve::<WhoAmI, _>(|peer, ()| async move { format!("{peer:?}") });
        Self { authority, address: listener.local_address().to_string(), listener }
    }

    fn endpoint(&self, peer: &Peer, trusted: bool) -> Endpoint {
        Endpoint::new(&self.authority.issue(peer).unwrap(), trusted).unwrap()
    }

    async fn ask(&self, endpoint: &Endpoint) -> Result<String, CallError> {
        endpoint.client::<WhoAmI>(SERVER, &self.address).call((), TIMEOUT).await
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_calls_of_any_size_get_their_own_answers() {
    for trusted in [false, true] {
        let rack = Fixture::new(trusted);
        let client = rack.endpoint(&Peer::Admin, trusted).client::<Echo>(SERVER, &rack.address);
        let mut calls = tokio::task::JoinSet::new();
        for n in 0..200u32 {
            let client = client.clone();
            calls.spawn(async move {
                let request = (n, vec![n as u8; 1 << (n % 23)].into(), vec![7; n as usize].into());
                assert_eq!(client.call(request.clone(), TIMEOUT).await.unwrap(), request);
            });
        }
        calls.join_all().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_link_is_in_the_clear_only_if_both_ends_trust_the_network() {
    const RAW: Service = Service::new("raw").bulk();
    for (server_trusts, client_trusts) in [(true, true), (true, false), (false, true)] {
        let rack = Fixture::new(server_trusts);
        let mut links = rack.listener.accept(RAW);
        tokio::spawn(async move {
            let (mut reader, mut writer) = links.recv().await.unwrap().1.into_async()?.split();
            writer.write_all(b"first").await?;
            tokio::io::copy(&mut reader, &mut writer).await
        });
        let link =
            rack.endpoint(&Peer::Admin, client_trusts).connect_blocking(SERVER, &rack.address, RAW, TIMEOUT);
        let (mut reader, mut writer) = link.unwrap().into_sync().unwrap().split();
        assert_eq!(reader.is_encrypted(), !(server_trusts && client_trusts));
        let data: Vec<u8> = (0..20_000_000u32).map(|n| (n % 251) as u8).collect();
        let mut echoed = vec![0; data.len() + 5];
        std::thread::scope(|scope| {
            scope.spawn(|| writer.write_all(&data).unwrap());
            reader.read_exact(&mut echoed).unwrap();
        });
        assert!(echoed.strip_prefix(b"first") == Some(&data));
    }
}

#[tokio::test]
async fn a_user_is_known_by_certificate_and_kept_out_of_node_services() {
    let rack = Fixture::new(true);
    let user = Peer::User(User { uid: 1000, gid: 100, groups: vec![27, 44] });
    let endpoint = rack.endpoint(&user, true);
    assert_eq!(rack.ask(&endpoint).await.unwrap(), format!("{user:?}"));
    let echo = endpoint.client::<Echo>(SERVER, &rack.address).call(Default::default(), TIMEOUT).await;
    assert!(matches!(echo, Err(CallError::Rejected(_))), "{echo:?}");
}

#[tokio::test]
async fn a_client_refuses_another_node_and_another_rack() {
    let (rack, other) = (Fixture::new(true), Fixture::new(true));
    let meant = NodeName::new(Role::Memory, 1);
    let wrong_node = rack.endpoint(&Peer::Admin, true).client::<WhoAmI>(meant, &rack.address);
    assert!(matches!(wrong_node.call((), TIMEOUT).await, Err(CallError::Rejected(_))));
    assert!(matches!(rack.ask(&other.endpoint(&Peer::Admin, true)).await, Err(CallError::Rejected(_))));
}

fn versions(oldest: u32, newest: u32) -> Versions {
    Versions { oldest: Version(oldest), newest: Version(newest) }
}

impl Fixture {
    /// Also gives the server's endpoint.
    fn speaking(spoken: Versions) -> (Self, Endpoint) {
        let rack = Self::new(true);
        let server = rack.endpoint(&Peer::Node(SERVER), true).speaking(spoken);
        let listener = Listener::bind(&server, "127.0.0.1:0").unwrap();
        listener.serve::<WhoAmI, _>(|_, ()| async { String::new() });
        (Self { address: listener.local_address().to_string(), listener, ..rack }, server)
    }

    fn client_speaking(&self, oldest: u32, newest: u32) -> Endpoint {
        self.endpoint(&Peer::Admin, true).speaking(versions(oldest, newest))
    }
}

#[tokio::test]
async fn both_ends_of_a_link_have_the_newest_version_that_they_share() {
    let (rack, _) = Fixture::speaking(versions(20, 22));
    for service in [Service::new("plain"), Service::new("bulk").bulk()] {
        let mut links = rack.listener.accept(service);
        for (oldest, newest, agreed) in [(19, 20, 20), (21, 21, 21), (22, 23, 22), (11, 30, 22)] {
            let link = rack.client_speaking(oldest, newest).connect(SERVER, &rack.address, service).await;
            let (_, accepted) = links.recv().await.unwrap();
            assert_eq!([link.unwrap().version(), accepted.version()], [Version(agreed); 2]);
        }
    }
}

#[tokio::test]
async fn a_build_outside_the_range_is_told_which_end_to_upgrade() {
    let (rack, _) = Fixture::speaking(versions(20, 22));
    for (oldest, newest, advice) in [
        (18, 19, "install the rack's release here"),
        (23, 24, "upgrade it first"),
        (10, 10, "version 20 or later"),
    ] {
        let outcome = rack.ask(&rack.client_speaking(oldest, newest)).await;
        assert!(matches!(&outcome, Err(CallError::Incompatible(why)) if why.contains(advice)), "{outcome:?}");
    }
}

#[tokio::test]
async fn an_older_client_is_known_while_it_is_connected_and_refused_once_the_rack_has_risen() {
    let (rack, server) = Fixture::speaking(versions(20, 21));
    let client =
        |oldest, newest| rack.client_speaking(oldest, newest).client::<WhoAmI>(SERVER, &rack.address);
    let (older, newer) = (client(19, 20), client(20, 21));
    newer.call((), TIMEOUT).await.unwrap();
    assert_eq!(rack.listener.oldest_client(), None);
    older.call((), TIMEOUT).await.unwrap();
    assert!(
        matches!(rack.listener.oldest_client(), Some((Version(20), who)) if who.ends_with("at 127.0.0.1"))
    );

    server.follow_rack_version(Version(21));
    assert_eq!(older.call((), TIMEOUT).await, Err(CallError::Reset));
    assert!(matches!(older.call((), TIMEOUT).await, Err(CallError::Incompatible(_))));
    assert_eq!(rack.listener.oldest_client(), None);
    newer.call((), TIMEOUT).await.unwrap();
}

/// [`Slow`], as a later build might have it.
struct NewerSlow;

impl Rpc for NewerSlow {
    const SERVICE: &'static str = Slow::SERVICE;
    type Request = u64;
    type Response = ();
}

#[tokio::test]
async fn a_request_that_cannot_be_decoded_is_refused_alone() {
    let rack = Fixture::new(true);
    let (handle, mut handled) = tokio::sync::mpsc::unbounded_channel();
    rack.listener.serve::<Slow, _>(move |_, request| {
        handle.send(request).unwrap();
        tokio::time::sleep(Duration::from_millis(200))
    });
    let client = rack.endpoint(&Peer::Admin, true).client::<NewerSlow>(SERVER, &rack.address);
    let (known, unknown) = tokio::join!(client.call(1, TIMEOUT), client.call(1000, TIMEOUT));
    assert!(
        matches!(&unknown, Err(CallError::Incompatible(why)) if why.contains("expected u8")),
        "{unknown:?}"
    );
    assert_eq!(known, Ok(()));
    assert_eq!((handled.try_recv().ok(), handled.try_recv().ok()), (Some(1), None));
}

#[tokio::test]
async fn a_dead_node_is_told_from_a_silent_one_and_found_again() {
    let rack = Fixture::new(true);
    let client = rack.endpoint(&Peer::Admin, true).client::<WhoAmI>(SERVER, &rack.address);
    client.call((), TIMEOUT).await.unwrap();
    rack.listener.close();
    while client.call((), TIMEOUT).await != Err(CallError::Refused) {}

    let listener = Listener::bind(&rack.endpoint(&Peer::Node(SERVER), true), &rack.address).unwrap();
    listener.serve::<WhoAmI, _>(|_, ()| async { "back".into() });
    assert_eq!(client.call((), TIMEOUT).await.unwrap(), "back");

    let frozen = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let client =
        rack.endpoint(&Peer::Admin, true).client::<WhoAmI>(SERVER, frozen.local_addr().unwrap().to_string());
    assert_eq!(client.call((), Duration::from_millis(50)).await, Err(CallError::TimedOut));
}

/// A machine that lost power with a request in its memory sends nothing, until a packet makes it send a reset.
#[tokio::test]
async fn a_call_does_not_wait_for_a_machine_that_has_forgotten_it() {
    let rack = Fixture::new(true);
    let mut links = rack.listener.accept(Service::of::<Slow>());
    tokio::spawn(async move {
        let mut link = links.recv().await.unwrap().1.into_async().unwrap();
        link.receive::<u8>().await.unwrap();
        _ = link.receive::<()>().await;
    });
    let client = rack.endpoint(&Peer::Admin, true).client::<Slow>(SERVER, &rack.address);
    assert_eq!(client.call(1, TIMEOUT).await, Err(CallError::Reset));
}

#[tokio::test]
async fn a_slow_call_is_answered_though_its_link_was_nudged() {
    let rack = Fixture::new(true);
    rack.listener.serve::<Slow, _>(|_, _| tokio::time::sleep(Duration::from_secs(3)));
    let client = rack.endpoint(&Peer::Admin, true).client::<Slow>(SERVER, &rack.address);
    assert_eq!(client.call(1, TIMEOUT).await, Ok(()));
}

#[tokio::test]
async fn a_user_who_hoards_a_nodes_memory_shuts_only_themselves_out() {
    let rack = Fixture::new(true);
    let [greedy, modest] =
        [1000, 1001].map(|uid| rack.endpoint(&Peer::User(User { uid, gid: 0, groups: vec![] }), true));
    let largest_frame = [[0; 8], (sk_transport::MAX_FRAME_BYTES as u64).to_le_bytes()].concat();
    let mut hoard = Vec::new();
    while let Ok(link) = greedy.connect(SERVER, &rack.address, Service::of::<WhoAmI>()).await {
        let mut link = link.into_async().unwrap();
        link.write_all(&largest_frame).await.unwrap();
        hoard.push(link);
        assert!(hoard.len() < 100, "it may start any number of huge requests");
    }
    assert!(rack.ask(&greedy).await.unwrap_err().to_string().contains("too many"));
    rack.ask(&modest).await.unwrap();
    drop(hoard);
    while rack.ask(&greedy).await.is_err() {}
}

/// Answers with this many bytes.
struct Inflate;

impl Rpc for Inflate {
    const SERVICE: &'static str = "inflate";
    const OPEN_TO_USERS: bool = true;
    type Request = (usize, String);
    type Response = Payload;
}

#[tokio::test]
async fn a_request_or_an_answer_that_is_too_large_fails_its_own_call_for_good() {
    let rack = Fixture::new(true);
    rack.listener.serve::<Inflate, _>(|_, (bytes, _)| async move { vec![0; bytes].into() });
    let user = Peer::User(User { uid: 1, gid: 0, groups: vec![] });
    let client = rack.endpoint(&user, true).client::<Inflate>(SERVER, &rack.address);
    let over = sk_transport::MAX_FRAME_BYTES + 1;
    for (answer, request) in [(over, 0), (0, over), (0, 9 << 20)] {
        let (large, small) = ((answer, "x".repeat(request)), (1, String::new()));
        let outcomes = tokio::join!(client.call(large, TIMEOUT), client.call(small, TIMEOUT));
        assert_eq!(outcomes, (Err(CallError::TooLarge), Ok(vec![0].into())));
    }
}

#[tokio::test]
async fn a_stranger_whose_handshake_goes_on_and_on_is_dropped_long_before_its_time_is_up() {
    let rack = Fixture::new(true);
    let mut stranger = tokio::net::TcpStream::connect(&rack.address).await.unwrap();
    // Three records of a ClientHello that claims to have 60,000 bytes.
    let record = [&[22, 3, 1, 0x3e, 0, 1, 0, 0xea, 0x60][..], &[0; 0x3e00 - 4]].concat();
    let began = std::time::Instant::now();
    _ = stranger.write_all(&record.repeat(3)).await;
    _ = stranger.readable().await;
    assert!(began.elapsed() < Duration::from_secs(5));
}
