//! `splitkernel forget`

use anyhow::Result;
use sk_protocol::ids::NodeName;

use crate::job::Queue;
use crate::output;
use crate::rack::Rack;

#[derive(clap::Args)]
pub struct Arguments {
    /// A node that is down, such as compute-7. If it ever starts again, it is listed again
    node: NodeName,
}

pub async fn execute(rack: &Rack, Arguments { node }: Arguments) -> Result<()> {
    let queue = Queue::connect(rack)?;
    queue.while_rack_is_up(queue.manager.forget_node(node)).await??;
    if queue.config.nodes.contains_key(&node) {
        output::notice(format_args!("{node} is forgotten; take it out of every machine's rack.toml too"));
    }
    Ok(())
}
