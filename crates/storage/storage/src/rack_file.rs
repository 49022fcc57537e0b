//! Follows `rack.toml`, since a node may be added to this machine while this one runs.

use std::path::PathBuf;
use std::sync::Arc;

use sk_protocol::config::RackConfig;
use sk_transport::NodeContext;

pub struct RackFile {
    rack_dir: PathBuf,
    text: String,
    config: Arc<RackConfig>,
}

impl RackFile {
    pub fn of(context: &NodeContext) -> Self {
        Self { rack_dir: context.rack_dir.clone(), text: String::new(), config: context.config.clone() }
    }

    /// A file that is being edited may be missing, empty or wrong. The last good one then stands.
    pub fn latest(&mut self) -> &RackConfig {
        if let Ok(text) = std::fs::read_to_string(self.rack_dir.join("rack.toml"))
            && text != self.text
        {
            if let Some(mut config) =
                toml::from_str::<RackConfig>(&text).ok().filter(|it| !it.nodes.is_empty())
            {
                config.nodes.values_mut().for_each(|node| node.data_dir = self.rack_dir.join(&node.data_dir));
                self.config = Arc::new(config);
            }
            self.text = text;
        }
        &self.config
    }
}
