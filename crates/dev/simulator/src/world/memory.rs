//! A memory machine: the real node and store, and what its threads would do.

use std::sync::Arc;

use rand::Rng;
use rand::seq::IteratorRandom;
use sk_memory::node::{Action, Node, Pull};
use sk_memory::store::Store;
use sk_protocol::ids::{NodeId, NodeName};
use sk_protocol::memory::Found;
use sk_protocol::placement::Room;
use sk_protocol::view::RackView;

use super::World;
use super::room::{Hardware, Moving, PULLS};
use crate::model::Frame;

pub struct MemoryMachine {
    pub node: Node<Frame>,
    pub store: Arc<Store<Frame>>,
    pub repair: Option<Repair>,
    pub hardware: Arc<Hardware>,
    pub moving: Moving,
    pub room: Option<Room>,
}

pub struct Repair {
    pull: Pull,
    /// On its way back. Any number of changes may overtake it.
    answer: Option<Vec<Result<Frame, Found>>>,
}

impl MemoryMachine {
    pub fn new(id: NodeId, view: Arc<RackView>) -> Self {
        let hardware = Arc::new(Hardware::default());
        let store = Arc::new(Store::new(view.placement.group_count(), hardware.clone()));
        // Some nodes send every table in a message of its own.
        let part_bytes = [1, 200, usize::MAX][usize::from(id.name.index) % 3];
        Self {
            node: Node::new(id, view, store.clone()).with_part_bytes(part_bytes),
            store,
            repair: None,
            hardware,
            moving: None,
            room: None,
        }
    }
}

impl World {
    /// Does nothing if there is no such memory machine.
    pub fn act_on_memory<T>(&mut self, name: NodeName, act: impl FnOnce(&mut Node<Frame>) -> T) -> Option<T> {
        let node = &mut self.memory.get_mut(&name)?.node;
        let result = act(node);
        for action in node.take_actions() {
            match action {
                Action::Forward { to, message, frames } => {
                    self.network.forward(node.id().into(), to, message, frames)
                }
                Action::Reply { to, message } => self.network.reply(node.id(), to, message),
            }
        }
        Some(result)
    }

    pub fn step_memory(&mut self, name: NodeName, takes_work: bool) {
        match self.rng.random_range(0..5) {
            0 => match self.view_for(name) {
                Some(view) if view.is_fenced(self.memory[&name].node.id()) => self.stop(name),
                Some(view) => drop(self.act_on_memory(name, |node| node.follow(view))),
                None => {}
            },
            1 => drop(self.act_on_memory(name, |node| node.hand_over_next(|_| true))),
            2 => self.step_room(name, takes_work),
            // Repair is slow on a rack that is busy enough for false verdicts.
            _ if takes_work && self.faults.has_false_verdicts && self.rng.random_ratio(3, 4) => {}
            _ => {
                let repair = self.memory.get_mut(&name).and_then(|machine| machine.repair.take());
                let repair = match repair {
                    Some(repair) => self.continue_repair(name, repair),
                    None => self.begin_repair(name),
                };
                self.memory.get_mut(&name).expect("it is running").repair = repair;
            }
        }
    }

    fn begin_repair(&mut self, name: NodeName) -> Option<Repair> {
        self.memory.get_mut(&name)?.node.review_absences(self.pace.patience_clock(self.tick));
        let MemoryMachine { node, store, .. } = &self.memory[&name];
        let (job, region) =
            store.groups().flat_map(|group| node.wanting_regions(group)).choose(&mut self.rng)?;
        Some(Repair { pull: node.plan_pull(job, region)?, answer: None })
    }

    fn continue_repair(&mut self, name: NodeName, Repair { mut pull, answer }: Repair) -> Option<Repair> {
        if answer.is_none() && pull.source().is_some() && !self.has_room_to_pull(name, pull.pages.len()) {
            return None;
        }
        let MemoryMachine { node, store, .. } = &self.memory[&name];
        let Some(source) = pull.source() else {
            self.act_on_memory(name, |node| node.finish_pull(pull));
            return None;
        };
        if let Some(answer) = answer {
            pull.absorb(store, answer);
            self.count("answers to repair");
        } else if self.connects(node.id(), source) {
            pull.pages.iter().for_each(|&page| self.count_by_form(PULLS, source.name, pull.job, page));
            let store = &self.memory[&source.name].store;
            let answer = Some(store.read_checked(pull.job, &pull.pages).collect());
            return Some(Repair { pull, answer });
        } else {
            pull.no_answer();
        }
        Some(Repair { pull, answer: None })
    }

    pub fn view_of(&self, name: NodeName) -> &Arc<RackView> {
        self.memory.get(&name).map_or_else(|| &self.compute[&name].view, |machine| machine.node.view())
    }
}
