//! A network namespace for each node, all on one switch. Cuts lose packets without a word, as real ones do.

use std::process::Command;

use anyhow::Result;

use crate::command::shell;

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

    pub fn cut(&self, from: &str, to: &str) -> Result<()> {
        let to = self.address(to);
        shell(&format!("ip -n {from} neighbour replace {to} lladdr {NOWHERE} dev eth0 nud permanent"))
            .map(drop)
    }

    pub fn mend(&self, from: &str) -> Result<()> {
        shell(&format!("ip -n {from} neighbour flush dev eth0 nud permanent")).map(drop)
    }
}
