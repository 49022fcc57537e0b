//! What links cost on loopback: `taskset -c 0 cargo run --release -p sk-transport --example speed`.
//!
//! On one CPU, wall time is the work of both ends together, and no wake-up crosses CPUs.

use std::io::{Read, Write};
use std::marker::PhantomData;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sk_protocol::ids::{NodeName, Role};
use sk_transport::{Authority, Endpoint, Listener, Payload, Peer, Rpc, Service};

const NODE: NodeName = NodeName::new(Role::Memory, 0);
const PAGES: Service = Service::new("pages").bulk();
const TIMEOUT: Duration = Duration::from_secs(10);
const ROUNDS: usize = 500;

struct Store<T>(PhantomData<T>);

impl<T: Serialize + DeserializeOwned + Send + 'static> Rpc for Store<T> {
    const SERVICE: &'static str = "store";
    const BULK: bool = true;
    type Request = T;
    type Response = ();
}

async fn report(what: &str, mut action: impl AsyncFnMut()) {
    let mut times = Vec::new();
    for _ in 0..ROUNDS {
        let started = Instant::now();
        action().await;
        times.push(started.elapsed());
    }
    times.sort();
    println!("  {what:28} median {:7.1} µs", times[ROUNDS / 2].as_secs_f64() * 1e6);
}

async fn store<T>(what: &str, endpoint: &Endpoint, listener: &Listener, request: T)
where
    T: Serialize + DeserializeOwned + Clone + Send + 'static,
{
    listener.serve::<Store<T>, _>(|_, _| async {});
    let client = endpoint.client::<Store<T>>(NODE, listener.local_address().to_string());
    report(what, async || client.call(request.clone(), TIMEOUT).await.unwrap()).await;
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let credential = Authority::generate().unwrap().issue(&Peer::Node(NODE)).unwrap();
    for trusted in [true, false] {
        println!("{}", if trusted { "in the clear" } else { "encrypted" });
        let endpoint = Endpoint::new(&credential, trusted).unwrap();
        let listener = Listener::bind(&endpoint, "127.0.0.1:0").unwrap();
        let (address, mut links) = (listener.local_address().to_string(), listener.accept(PAGES));
        let mut connect = async || {
            let near = endpoint.connect(NODE, &address, PAGES).await.unwrap();
            [near, links.recv().await.unwrap().1].map(|link| link.into_sync().unwrap())
        };
        report("connect", async || drop(connect().await)).await;

        let ([mut near, mut far], mut page) = (connect().await, [7; 4096]);
        report("ask for a page, raw link", async || {
            near.write_all(&page[..36]).and_then(|()| far.read_exact(&mut page[..36])).unwrap();
            far.write_all(&page).and_then(|()| near.read_exact(&mut page)).unwrap();
        })
        .await;

        let chunk = Bytes::from(vec![7; 4 << 20]);
        store("empty call", &endpoint, &listener, ()).await;
        store("4 MiB call, as Bytes", &endpoint, &listener, chunk.clone()).await;
        store("4 MiB call, as Payload", &endpoint, &listener, Payload(chunk)).await;
    }
}
