//! Authenticated links between the machines of a rack.
//!
//! Every connection starts with mutual TLS against the rack's own authority, then agrees on a protocol
//! version and names a service. It goes on as a raw [`Link`], or as multiplexed calls through a [`Client`].

mod allowance;
mod client;
mod context;
mod credentials;
mod encryption;
mod endpoint;
mod error;
mod frame;
mod handshake;
mod link;
mod listener;
mod metrics;
mod older_clients;
pub mod openings;
mod outage;
mod records;
mod resumable;
mod server;
mod socket;
mod tls;
mod turns;

pub use client::Client;
pub use context::{MonitorFuture, NodeContext};
pub use credentials::{Authority, Credential, CredentialError, Peer};
pub use endpoint::Endpoint;
pub use endpoint::revocations::{KnownRevocations, LinkCredential, RevocationSource, RevocationsRpc};
pub use error::CallError;
pub use frame::MAX_FRAME_BYTES;
pub use link::{AsyncLink, AsyncReader, AsyncWriter, Link, SyncLink, SyncReader, SyncWriter};
pub use listener::Listener;
pub use metrics::{Counter, Gauge, Metrics, MetricsRpc};
pub use outage::{Outage, answers_within, ping};
pub use resumable::{Packet, Resumable};
pub use sk_protocol::rpc::{Payload, Rpc, Service};
pub use turns::Turns;
