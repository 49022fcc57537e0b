//! Everything that is sent between machines can still be read as earlier builds wrote it.
//!
//! Consensus checks its own messages, and `memory-link` the fixed layouts of reads.

use sk_protocol::archive::ArchiveRpc;
use sk_protocol::compute::{Attach, ComputeRpc, FromJob, Reattach, ToJob};
use sk_protocol::ids::Incarnation;
use sk_protocol::manager::{Echo, Heartbeat, ManagerRelayRpc, ManagerRpc, ProbeReport};
use sk_protocol::memory::{Downstream, Hello, MemoryRpc, ReadGrant, Upstream};
use sk_protocol::storage::{ChunksRpc, NamesRpc};
use sk_testkit::examples::{check_exact, check_sent};
use sk_transport::{MetricsRpc, Packet, Rpc, openings};

fn check_service<R: Rpc>() {
    check_sent::<R::Request>(&format!("{}-request", R::SERVICE));
    check_sent::<R::Response>(&format!("{}-response", R::SERVICE));
}

#[test]
fn saved_examples_of_calls_are_still_read() {
    check_service::<ArchiveRpc>();
    check_service::<ChunksRpc>();
    check_service::<ComputeRpc>();
    // The answers include the view, which heartbeats' echoes carry too.
    check_service::<ManagerRpc>();
    check_sent::<<ManagerRelayRpc as Rpc>::Request>("manager-relay-request");
    check_service::<MemoryRpc>();
    check_service::<MetricsRpc>();
    check_service::<NamesRpc>();
    check_service::<sk_protocol::steps::StepsRpc>();
    check_service::<sk_protocol::steps::RootRpc>();
    check_service::<sk_transport::RevocationsRpc>();
}

#[test]
fn saved_examples_of_messages_on_links_are_still_read() {
    check_sent::<(openings::Hello, openings::Answer)>("handshake");
    check_sent::<(openings::RelayRequest, openings::RelayAnswer)>("relay");
    check_sent::<(Heartbeat, Echo)>("heartbeats");
    check_sent::<sk_protocol::view_change::ViewChange>("view-change");
    check_sent::<ProbeReport>("probes");
    check_sent::<(Attach, Reattach, Packet<ToJob>, Packet<FromJob>)>("attach");
    check_sent::<(sk_protocol::ids::AttemptId, u64)>("step");
    check_sent::<(Incarnation, ReadGrant)>("memory-sessions");
}

/// These are positional, so even a new field is a new format.
#[test]
fn saved_examples_of_page_changes_are_written_exactly_as_before() {
    check_exact::<(Hello, Downstream, Upstream), _>(
        "memory-changes",
        |headers| postcard::to_stdvec(headers).unwrap(),
        |bytes| postcard::from_bytes(bytes),
    );
}
