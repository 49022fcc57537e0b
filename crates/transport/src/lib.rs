//! Authenticated links between the machines of a rack.
//!
//! Every connection starts with mutual TLS against the rack's own authority, then names a protocol
//! version and a service. It goes on as a raw [`Link`], or as multiplexed calls through a [`Client`].

mod allowance;
mod async_link;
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
mod records;
mod relay;
mod server;
mod tls;

pub use async_link::{AsyncLink, AsyncReader, AsyncWriter};
pub use client::Client;
pub use context::NodeContext;
pub use credentials::{Authority, Credential, CredentialError, Peer};
pub use endpoint::Endpoint;
pub use error::CallError;
pub use frame::MAX_FRAME_BYTES;
pub use link::{Link, SyncLink, SyncReader, SyncWriter};
pub use listener::Listener;
pub use metrics::{Counter, Gauge, Metrics, MetricsRpc};
pub use sk_protocol::rpc::{Payload, Rpc, Service};
