//! How a service declares itself to the transport.

use std::cell::RefCell;
use std::ops::Deref;
use std::time::Duration;

use bytes::Bytes;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// What a connection is for. A node offers all its services on one port.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Service {
    pub name: &'static str,
    /// Carries pages or file data, and so leaves TLS after the handshake on a trusted network.
    pub bulk: bool,
    /// Takes per-user credentials too. Otherwise only nodes and the administrator get in.
    pub open_to_users: bool,
}

impl Service {
    pub const fn new(name: &'static str) -> Self {
        Self { name, bulk: false, open_to_users: false }
    }

    pub const fn bulk(self) -> Self {
        Self { bulk: true, ..self }
    }

    pub const fn open_to_users(self) -> Self {
        Self { open_to_users: true, ..self }
    }

    pub const fn of<R: Rpc>() -> Self {
        Self { name: R::SERVICE, bulk: R::BULK, open_to_users: R::OPEN_TO_USERS }
    }
}

/// A service made of requests that each get one response. The constants are [`Service`]'s fields.
pub trait Rpc: 'static {
    const SERVICE: &'static str;
    const BULK: bool = false;
    const OPEN_TO_USERS: bool = false;
    type Request: Serialize + DeserializeOwned + Send + 'static;
    type Response: Serialize + DeserializeOwned + Send + 'static;

    /// For how long the server may keep this request while it waits for news.
    fn held_for(_: &Self::Request) -> Duration {
        Duration::ZERO
    }

    /// Whether the response may be far larger than this request. A server makes those only as fast as they are read.
    fn has_large_response(_: &Self::Request) -> bool {
        false
    }
}

/// Large data in a request or response, which travels behind the message and is never copied into it.
///
/// Anywhere else it is serialized like plain [`Bytes`].
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Payload(pub Bytes);

// Serde gives a type no way to reach its serializer's state, so the payloads pass through the thread.
thread_local! {
    static DETACHED: RefCell<Option<Vec<Bytes>>> = const { RefCell::new(None) };
    static ATTACHED: RefCell<Option<Bytes>> = const { RefCell::new(None) };
}

impl Payload {
    /// Runs `encode`, which writes only the lengths of payloads, and returns them in order.
    pub fn detach<T>(encode: impl FnOnce() -> T) -> (T, Vec<Bytes>) {
        DETACHED.set(Some(Vec::new()));
        (encode(), DETACHED.take().unwrap_or_default())
    }

    /// Runs `decode`, whose payloads become consecutive slices of `payloads`.
    pub fn attach<T>(payloads: Bytes, decode: impl FnOnce() -> T) -> T {
        ATTACHED.set(Some(payloads));
        let decoded = decode();
        ATTACHED.set(None);
        decoded
    }
}

impl Serialize for Payload {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match DETACHED.with_borrow_mut(|detached| detached.as_mut().map(|list| list.push(self.0.clone()))) {
            Some(()) => self.0.len().serialize(serializer),
            None => self.0.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Payload {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        ATTACHED.with_borrow_mut(|attached| {
            let Some(rest) = attached else { return Bytes::deserialize(deserializer).map(Self) };
            match usize::deserialize(deserializer)? {
                length if length <= rest.len() => Ok(Self(rest.split_to(length))),
                _ => Err(D::Error::custom("a payload is longer than its frame")),
            }
        })
    }
}

impl Deref for Payload {
    type Target = Bytes;

    fn deref(&self) -> &Bytes {
        &self.0
    }
}

impl From<Bytes> for Payload {
    fn from(bytes: Bytes) -> Self {
        Self(bytes)
    }
}

impl From<Vec<u8>> for Payload {
    fn from(bytes: Vec<u8>) -> Self {
        Self(bytes.into())
    }
}

impl std::fmt::Debug for Payload {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Payload({} bytes)", self.0.len())
    }
}
