//! A survey, for people and for scripts.

use anyhow::Result;
use serde_json::json;
use sk_protocol::ids::NodeName;
use sk_protocol::memory::SpaceUsage;
use sk_protocol::page::{Mapping, SpaceId};
use sk_protocol::size::ByteSize;

use super::PAGE;
use super::memory::Survey;
use crate::output;

pub fn json(survey: &Survey) -> Result<()> {
    let space = |(id, space): (&SpaceId, &SpaceUsage)| {
        let mapping = |mapping: &Mapping| json!({"address": mapping.address, "bytes": mapping.pages * PAGE});
        json!({
            "space": id,
            "held_bytes": space.pages * PAGE,
            "shared_bytes": space.shared_pages * PAGE,
            "mappings": space.layout.as_ref().map(|layout| Vec::from_iter(layout.iter().map(mapping))),
        })
    };
    let node = |(name, frames): (&NodeName, &u64)| json!({"name": name, "used_bytes": frames * PAGE});
    output::print_json(&json!({
        "spaces": Vec::from_iter(survey.spaces.iter().map(space)),
        "nodes": Vec::from_iter(survey.frames.iter().map(node)),
    }))
}

pub fn tables(survey: &Survey) -> Result<()> {
    if survey.spaces.is_empty() {
        return output::print(
            "All of this job's memory is in its compute node's cache; --flush writes it back.",
        );
    }
    let size = |pages: u64| ByteSize(pages * PAGE).to_string();
    let spaces = survey.spaces.iter().map(|(id, space)| {
        let of_layout =
            |sum_up: &dyn Fn(&[Mapping]) -> String| space.layout.as_deref().map_or("-".into(), sum_up);
        [
            id.to_string(),
            of_layout(&|layout| layout.len().to_string()),
            of_layout(&|layout| size(layout.iter().map(|mapping| mapping.pages).sum())),
            size(space.pages),
            size(space.shared_pages),
        ]
    });
    output::print_table(["SPACE", "MAPPINGS", "MAPPED", "HELD", "SHARED"], spaces)?;
    output::print("")?;
    output::print_table(
        ["NODE", "USED"],
        survey.frames.iter().map(|(node, &frames)| [node.to_string(), size(frames)]),
    )
}
