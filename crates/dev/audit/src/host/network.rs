//! A network namespace for each node, all on one switch. Cuts lose packets without a word, as real ones do.

use std::process::Command;
use std::time::Duration;

use anyhow::Result;

use super::delay::lay_cable;
use crate::command::shell;
use crate::record::LOGIN;

/// Nobody has this hardware address.
const NOWHERE: &str = "02:00:00:00:00:00";

pub struct Network {
    nodes: Vec<String>,
}

impl Network {
    pub fn new(nodes: &[String]) -> Result<Self> {
        shell(
            "ip link set lo up
             ip link add switch address 02:00:00:00:00:01 up type bridge
             ip address add 10.0.0.254/24 dev switch",
        )?;
        let network = Self { nodes: nodes.into() };
        for node in nodes {
            let address = network.address(node);
            shell(&format!(
                "ip netns add {node}
                 ip link add {node} master switch up type veth peer name eth0 netns {node}
                 ip -n {node} link set lo up
                 ip -n {node} address add {address}/24 dev eth0
                 ip -n {node} link set eth0 up"
            ))?;
        }
        Ok(network)
    }

    pub fn address(&self, node: &str) -> String {
        if node == LOGIN {
            return "10.0.0.254".into();
        }
        format!("10.0.0.{}", 1 + self.nodes.iter().position(|name| name == node).expect("it is a node"))
    }

    /// Runs the program that is given as its next argument on that node's machine.
    pub fn enter(&self, node: &str) -> Command {
        let mut command = Command::new("nsenter");
        command.arg(format!("--net=/run/netns/{node}"));
        command
    }

    pub fn unplug(&self, node: &str) -> Result<()> {
        shell(&format!("ip link set {node} nomaster")).map(drop)
    }

    pub fn plug_in(&self, node: &str) -> Result<()> {
        shell(&format!("ip link set {node} master switch")).map(drop)
    }

    /// Each link is cut in the direction given.
    pub fn cut(&self, links: &[(&String, &String)]) -> Result<()> {
        let cut = |(from, to): &(&String, &String)| {
            let ((ip, device), to) = (port_of(from), self.address(to));
            format!("{ip} neighbour replace {to} lladdr {NOWHERE} dev {device} nud permanent\n")
        };
        shell(&links.iter().map(cut).collect::<String>()).map(drop)
    }

    pub fn mend(&self, from: &str) -> Result<()> {
        let (ip, device) = port_of(from);
        shell(&format!("{ip} neighbour flush dev {device} nud permanent")).map(drop)
    }

    /// Puts a long or lossy cable between the node and the switch.
    pub fn delay(&self, node: &str, outwards: Duration, inwards: Duration, loss: f64) -> Result<()> {
        lay_cable([(&format!("n-{node}"), outwards), (&format!("f-{node}"), inwards)], loss)?;
        shell(&format!(
            "ip link add b-{node} up type bridge
             ip link set n-{node} master b-{node} up
             ip link set f-{node} master switch up
             ip link set {node} master b-{node}"
        ))
        .map(drop)
    }

    pub fn end_delay(&self, node: &str) -> Result<()> {
        self.plug_in(node)?;
        shell(&format!("for end in f n b; do ip link delete $end-{node}; done")).map(drop)
    }

    /// In each direction. What would wait for longer than `queue` is lost.
    pub fn throttle(&self, node: &str, mbits: u32, queue: Duration) -> Result<()> {
        let limit = format!("root tbf rate {mbits}mbit burst 32k latency {}ms", queue.as_millis());
        shell(&format!("tc qdisc add dev {node} {limit}; tc -n {node} qdisc add dev eth0 {limit}")).map(drop)
    }

    pub fn end_throttle(&self, node: &str) -> Result<()> {
        shell(&format!("tc qdisc delete dev {node} root; tc -n {node} qdisc delete dev eth0 root")).map(drop)
    }
}

/// The `ip` command for a machine, and its interface.
fn port_of(node: &str) -> (String, &str) {
    if node == LOGIN { ("ip".into(), "switch") } else { (format!("ip -n {node}"), "eth0") }
}
