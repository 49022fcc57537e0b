//! Noise, huge lengths, senseless requests and silence take nothing down.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use sk_protocol::archive::ArchiveRpc;
use sk_protocol::codec;
use sk_protocol::compute::{self, ATTACH_SERVICE, Attach, ComputeRpc, FromJob, ToJob};
use sk_protocol::ids::{AttemptId, JobId, NodeName, Role};
use sk_protocol::job::{JobSpec, Program, Resources};
use sk_protocol::manager::{self, ManagerRpc};
use sk_protocol::memory::{self, MemoryRpc};
use sk_protocol::size::ByteSize;
use sk_protocol::storage::{ChunksRpc, NamesRpc};
use sk_testkit::{Fuzzer, Rack, TIMEOUT, finish};
use sk_transport::{MetricsRpc, Packet, Payload, Peer, Rpc, Service};

/// A request that is held or ignored has still been delivered.
const BRIEFLY: Duration = Duration::from_millis(200);

/// A request as a connection carries it.
fn frame_of(request: &impl Serialize) -> Vec<u8> {
    let request = codec::encode(request);
    [&[0; 8], &(request.len() as u64).to_le_bytes()[..], &request].concat()
}

pub fn services_of(role: Role) -> Vec<Service> {
    let consensus = Service::new("consensus");
    let mut services = match role {
        Role::Manager => vec![
            Service::of::<ManagerRpc>(),
            Service::of::<manager::ManagerRelayRpc>(),
            manager::HEARTBEATS,
            consensus,
        ],
        Role::Compute => vec![Service::of::<ComputeRpc>(), ATTACH_SERVICE, compute::REATTACH_SERVICE],
        Role::Memory => {
            vec![
                Service::of::<MemoryRpc>(),
                memory::CHANGES,
                memory::DEMAND_READS,
                memory::PREFETCH_READS,
                memory::READ_SESSIONS,
            ]
        }
        Role::Storage => vec![
            Service::of::<NamesRpc>(),
            Service::of::<ChunksRpc>(),
            Service::of::<ArchiveRpc>(),
            consensus,
        ],
    };
    services.extend([Service::of::<MetricsRpc>(), Service::of::<sk_transport::RevocationsRpc>()]);
    services
}

/// Runs `attack` beside a job, and checks that both the job and every node come through.
fn survives(attack: impl FnOnce(&Rack)) {
    let rack = Rack::up("--compute 2");
    let pids = |rack: &Rack| rack.nodes().into_iter().map(|node| node.pid).collect::<Vec<_>>();
    let before = pids(&rack);
    let mut bystander = rack.spawn("", &["sh", "-c", "echo ready; cat > /rack/note; cat /rack/note"]);
    bystander.read_line();
    attack(&rack);
    bystander.write_line("unharmed");
    assert_eq!(bystander.finish().succeeded(), "unharmed\n");
    assert_eq!(pids(&rack), before);
    assert_eq!(rack.shell("", "cat /rack/note"), "unharmed\n");
}

#[test]
fn strangers_who_send_noise_or_nothing_shut_nobody_out() {
    let mut open_files = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    open_files.current = open_files.maximum;
    rustix::process::setrlimit(rustix::process::Resource::Nofile, open_files).unwrap();
    let mut fuzzer = Fuzzer::from_environment();
    survives(|rack| {
        for node in rack.nodes() {
            for start in
                [&b""[..], b"GET / HTTP/1.1\r\n\r\n", b"\x16\x03\x01\xff\xff", b"\x16\x03\x01\x00\x40\x01"]
            {
                let mut socket = TcpStream::connect(&node.address).unwrap();
                let _ = socket.write_all(&[start, &fuzzer.noise(100_000)].concat());
                let _ = socket.read_to_end(&mut Vec::new());
            }
        }
        // More than a node lets shake hands at once.
        let address = rack.node("compute-0").address;
        let mut silent: Vec<_> = (0..1500).map(|_| TcpStream::connect(&address).unwrap()).collect();
        assert_eq!(rack.shell("-w compute-0", "echo served"), "served\n");
        for socket in &mut silent {
            socket.set_read_timeout(Some(TIMEOUT)).unwrap();
            assert_eq!(socket.read(&mut [0]).unwrap(), 0, "a silent connection is closed in the end");
        }
    });
}

#[test]
fn noise_and_huge_lengths_after_the_handshake_only_close_that_link() {
    let mut fuzzer = Fuzzer::from_environment();
    survives(|rack| {
        let config = rack.config();
        for peer in [Peer::Admin, Peer::Node(NodeName::new(Role::Compute, 1))] {
            let endpoint = rack.endpoint(&peer);
            for (&name, node) in config.nodes.iter().filter(|(name, _)| name.index == 0) {
                for service in services_of(name.role) {
                    for bytes in [vec![0xFF; 4096], fuzzer.noise(4096), fuzzer.noise(5)] {
                        let link = endpoint.connect_blocking(name, &node.address, service, TIMEOUT).unwrap();
                        let mut link = link.into_sync().unwrap();
                        let _ = link.write_all(&bytes);
                        let _ = link.socket().shutdown(Shutdown::Write);
                        link.socket().set_read_timeout(Some(BRIEFLY)).unwrap();
                        let _ = link.read(&mut [0]);
                    }
                }
            }
        }
    });
}

#[test]
fn senseless_requests_from_a_user_take_nothing_down() {
    let mut fuzzer = Fuzzer::from_environment();
    survives(|rack| {
        let (config, user) = (rack.config(), rack.account(61_002));
        let (leader, compute) = (rack.leader().parse().unwrap(), NodeName::new(Role::Compute, 0));
        let (endpoint, address) = (user.endpoint(), &config.nodes[&compute].address);
        let manager = endpoint.client::<ManagerRpc>(leader, &config.nodes[&leader].address);
        let node = endpoint.client::<ComputeRpc>(compute, address);
        let storage = NodeName::new(Role::Storage, 0);
        let archive = endpoint.client::<ArchiveRpc>(storage, &config.nodes[&storage].address);
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            for _ in 0..100 {
                let submissions = (0..20).map(|_| submission(&mut fuzzer)).collect::<Vec<_>>();
                let requests = submissions.into_iter().chain((0..20).map(|_| fuzzer.value()));
                futures::future::join_all(requests.map(|request| manager.call(request, BRIEFLY))).await;
                let _ = node.call(fuzzer.value(), BRIEFLY).await;
                let _ = archive.call(fuzzer.value(), BRIEFLY).await;
                let link = endpoint.connect(compute, address, ATTACH_SERVICE).await.unwrap();
                let mut link = link.into_async().unwrap();
                let _ = link.send(&fuzzer.value::<Attach>()).await;
                let _ = link.send(&fuzzer.value::<Packet<ToJob>>()).await;
            }
            let manager = sk_membership::ManagerClient::new(&endpoint, &config);
            let active = manager::JobFilter { active_only: true, ..Default::default() };
            for job in manager.jobs(active).await.unwrap() {
                let _ = manager.cancel(job.attempt.job).await;
            }
        });
    });
}

#[test]
fn a_log_is_empty_at_any_offset_beyond_its_end() {
    survives(|rack| {
        let user = rack.account(61_002);
        let id = user.cli("submit --parsable --wait -- echo words").succeeded();
        let attempt = AttemptId { job: JobId(id.trim().parse().unwrap()), attempt: 0 };
        let compute = NodeName::new(Role::Compute, 0);
        let node = user.endpoint().client::<ComputeRpc>(compute, &rack.config().nodes[&compute].address);
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            for (offset, rest) in [(0, "words\n"), (1 << 63, ""), (u64::MAX - 1, ""), (u64::MAX, "")] {
                let answer = node.call(compute::Request::ReadLog { attempt, offset }, TIMEOUT).await;
                assert_eq!(answer, Ok(Ok(compute::Response::Log(rest.into()))), "at {offset}");
            }
        });
    });
}

#[test]
fn a_user_who_asks_much_and_reads_nothing_ties_up_bounded_memory() {
    survives(|rack| {
        let (config, user) = (rack.config(), rack.account(61_002));
        // Tasks that never start, with long paths. A listing of them takes 4M.
        let path = "x/".repeat(2000);
        let first = user.cli("submit --parsable -- sleep 1000").succeeded();
        user.cli(&format!("submit -d afterok:{first} --array 1-500 -o {path} -e {path} -- true")).succeeded();
        let frame = frame_of(&manager::Request::Jobs { filter: Default::default(), uid: 0 });

        let leader = rack.leader();
        let (name, service) = (leader.parse().unwrap(), Service::of::<ManagerRpc>());
        let hoard = (0..40).filter_map(|_| {
            let link = user.endpoint().connect_blocking(name, &config.nodes[&name].address, service, TIMEOUT);
            let mut link = link.ok()?.into_sync().unwrap();
            link.write_all(&frame.repeat(20)).ok()?;
            link.read_exact(&mut [0]).ok().map(|()| link)
        });
        let _hoard: Vec<_> = hoard.collect();
        let held = rack.monitor_resident_bytes(&leader);
        assert!(held < 1 << 30, "the manager holds {held} bytes");
    });
}

#[test]
fn a_user_who_asks_for_a_log_thousands_of_times_at_once_ties_up_bounded_memory() {
    let rack = Rack::up("");
    let (config, user) = (rack.config(), rack.account(61_002));
    let write = "for _ in 1 2 3 4; do head -c 256K /dev/urandom; sleep 0.4; done";
    finish(user.command("submit --wait -- sh -c").arg(write)).succeeded();
    let (compute, attempt) = (NodeName::new(Role::Compute, 0), AttemptId { job: JobId(1), attempt: 0 });
    let (address, request) =
        (&config.nodes[&compute].address, || compute::Request::ReadLog { attempt, offset: 0 });
    // One connection reads none of its answers, and the other all.
    let link = user.endpoint().connect_blocking(compute, address, Service::of::<ComputeRpc>(), TIMEOUT);
    let mut unread = link.unwrap().into_sync().unwrap();
    unread.write_all(&frame_of(&request()).repeat(1500)).unwrap();
    let node = user.endpoint().client::<ComputeRpc>(compute, address);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let read = |_| async { _ = node.call(request(), TIMEOUT).await };
        futures::future::join_all((0..1500).map(read)).await;
    });
    let status = std::fs::read_to_string(format!("/proc/{}/status", rack.pid("compute-0"))).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")).unwrap();
    assert!(peak.trim().parse::<u64>().unwrap() < 256 << 10, "the monitor held {peak} KiB");
}

#[test]
fn a_program_that_is_too_long_to_execute_is_not_kept() {
    let rack = Rack::up("");
    let (config, user) = (rack.config(), rack.account(61_002));
    let resources = Resources { cpus: 1, memory: ByteSize(1 << 30), ..Default::default() };
    let program = Program { environment: vec![Default::default(); 1 << 20], ..Default::default() };
    let ended = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let manager = sk_membership::ManagerClient::new(&user.endpoint(), &config);
        let mut job =
            manager.submit(JobSpec::new("long".into(), user.user.clone(), resources)).await.unwrap();
        while job.compute.is_none() {
            job = manager.watch(&job).await.unwrap();
        }
        let (node, address) = job.compute.clone().unwrap();
        let link = user.endpoint().connect(node.name, &address, ATTACH_SERVICE).await.unwrap();
        let (attempt, incarnation, mut link) = (job.attempt, node.incarnation, link.into_async().unwrap());
        link.send(&Attach { attempt, incarnation, program, merge_output: false, terminal: None })
            .await
            .unwrap();
        while !job.state.has_ended() {
            job = manager.watch(&job).await.unwrap();
        }
        job
    });
    assert!(ended.reason.as_ref().is_some_and(|reason| reason.contains("too long")), "{ended:?}");
}

/// Chance alone would hardly ever get past admission, so half of these ask for something possible.
fn submission(fuzzer: &mut Fuzzer) -> manager::Request {
    let mut spec: JobSpec = fuzzer.value();
    if fuzzer.value() {
        spec.resources.cpus = 1;
        spec.resources.memory.0 = 64 << 20;
        (spec.resources.cache, spec.resources.node, spec.dependency) = Default::default();
    }
    manager::Request::Submit {
        token: fuzzer.value(),
        age: Duration::ZERO,
        since: manager::Since::Unknown,
        spec: spec.into(),
    }
}

fn fuzz_decoder<T: Serialize + DeserializeOwned>(fuzzer: &mut Fuzzer) {
    for _ in 0..5000 {
        let (encoded, payloads) = Payload::detach(|| codec::encode(&fuzzer.value::<T>()));
        let (mut bytes, payloads) = (encoded, bytes::Bytes::from(payloads.concat()));
        let decodes = |bytes: &[u8]| Payload::attach(payloads.clone(), || codec::decode::<T>(bytes)).is_ok();
        assert!(decodes(&bytes), "{} cannot read itself", std::any::type_name::<T>());
        for _ in 0..4 {
            fuzzer.damage(&mut bytes);
            decodes(&bytes);
        }
    }
}

fn fuzz_service<R: Rpc>(fuzzer: &mut Fuzzer) {
    fuzz_decoder::<R::Request>(fuzzer);
    fuzz_decoder::<R::Response>(fuzzer);
}

#[test]
fn no_damaged_message_makes_its_decoder_panic() {
    let fuzzer = &mut Fuzzer::from_environment();
    fuzz_service::<ManagerRpc>(fuzzer);
    fuzz_service::<ComputeRpc>(fuzzer);
    fuzz_service::<MemoryRpc>(fuzzer);
    fuzz_service::<NamesRpc>(fuzzer);
    fuzz_service::<ChunksRpc>(fuzzer);
    fuzz_service::<ArchiveRpc>(fuzzer);
    fuzz_decoder::<(manager::Heartbeat, sk_protocol::view::RackView)>(fuzzer);
    fuzz_decoder::<(Attach, Packet<ToJob>, Packet<FromJob>)>(fuzzer);
    for _ in 0..5000 {
        type PageHeaders = (memory::Hello, memory::Downstream, memory::Upstream);
        let mut bytes = postcard::to_stdvec(&fuzzer.value::<PageHeaders>()).unwrap();
        postcard::from_bytes::<PageHeaders>(&bytes).unwrap();
        for _ in 0..4 {
            fuzzer.damage(&mut bytes);
            _ = postcard::from_bytes::<PageHeaders>(&bytes);
        }
    }
}
