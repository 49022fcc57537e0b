//! What the tracer knows of one address space.

use sk_pager::Space;
use sk_sys::ptrace::{Registers, Tracee};

use super::light::Light;
use crate::paged::{Effect, ForkedSpace, Paged};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SpaceKey(pub u64);

pub struct AddressSpace {
    pub memory: Memory,
    /// The threads that run in it.
    pub users: Vec<Tracee>,
    /// The processes in it that have yet to make the calls of `rewiring`.
    pub left_out: Vec<Tracee>,
    /// The one layout call in progress.
    pub layout_call: Option<CallInProgress>,
    /// Its `coredump_filter` as the program had it, if we have emptied that. See `crashes`.
    pub own_core_filter: Option<u64>,
}

pub enum Memory {
    Light(Light),
    /// A forked child of a paged process, until it has an agent.
    Forked(ForkedSpace),
    Paged(Paged),
    /// All its threads are exiting.
    Ending,
}

pub struct CallInProgress {
    pub tracee: Tracee,
    /// As the program set them.
    pub registers: Registers,
    /// `None` if it touches no paged memory.
    pub effect: Option<Effect>,
}

impl AddressSpace {
    pub fn new(memory: Memory) -> Self {
        Self { memory, users: Vec::new(), left_out: Vec::new(), layout_call: None, own_core_filter: None }
    }

    /// For a layout call that touches no paged memory. Its end matters only if another thread could page some meanwhile.
    pub fn follow_if_shared(&mut self, tracee: Tracee, entry: &Registers) {
        if self.users.len() > 1 {
            self.layout_call = Some(CallInProgress { tracee, registers: *entry, effect: None });
        }
    }

    /// Ends the layout call in progress, if it is this thread's.
    pub fn take_call_of(&mut self, tracee: Tracee) -> Option<CallInProgress> {
        self.layout_call.take_if(|call| call.tracee == tracee)
    }

    pub fn paged(&self) -> Option<&Paged> {
        if let Memory::Paged(paged) = &self.memory { Some(paged) } else { None }
    }

    pub fn paged_mut(&mut self) -> Option<&mut Paged> {
        if let Memory::Paged(paged) = &mut self.memory { Some(paged) } else { None }
    }

    /// The pager's side of it, which a forked child has before its agent.
    pub fn space(&self) -> Option<&Space> {
        match &self.memory {
            Memory::Paged(paged) => Some(paged.space()),
            Memory::Forked(forked) => Some(forked.space()),
            Memory::Light(_) | Memory::Ending => None,
        }
    }

    pub fn light(&self) -> Option<&Light> {
        if let Memory::Light(light) = &self.memory { Some(light) } else { None }
    }

    pub fn light_mut(&mut self) -> Option<&mut Light> {
        if let Memory::Light(light) = &mut self.memory { Some(light) } else { None }
    }

    /// See [`Light::is_wanted_for_saving`]. A forked child needs its agent soon in any case.
    pub fn want_for_saving(&mut self) {
        match self.light_mut() {
            Some(light) => light.is_wanted_for_saving = true,
            None => self.want_adopted(),
        }
    }

    /// It is to be adopted at its next stop.
    pub fn want_adopted(&mut self) {
        match &mut self.memory {
            Memory::Light(light) => light.is_wanted = true,
            Memory::Forked(forked) => forked.is_wanted = true,
            Memory::Paged(_) | Memory::Ending => {}
        }
    }
}
