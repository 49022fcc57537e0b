//! What an event loop keeps from one piece of runahead to the next.

use rustc_hash::FxHashSet;
use sk_cache::forecast::Directory;
use sk_cache::table::Page;
use sk_protocol::page::SpaceId;
use sk_runahead::Interpreter;

/// A program may rewrite its code, so the interpreter starts afresh after this many episodes.
const EPISODES_PER_LIFE: u32 = 4096;
/// Its mappings change sooner.
const EPISODES_PER_SURVEY: u32 = 128;

/// One event loop's interpreter, which takes up to 2.5 MiB of the monitor's own allowance once it is used.
#[derive(Default)]
pub struct Engine {
    interpreter: Option<Box<Interpreter>>,
    present: FxHashSet<Page>,
    directory: Option<Directory>,
    space: Option<SpaceId>,
    episodes: u32,
}

impl Engine {
    /// For an episode, or a chunk of continuous runahead.
    pub(super) fn prepare(
        &mut self,
        space: SpaceId,
    ) -> (&mut Interpreter, &mut FxHashSet<Page>, &mut Directory) {
        let (is_new, interpreter) =
            (self.space.replace(space) != Some(space), self.interpreter.get_or_insert_default());
        if is_new {
            interpreter.forget_code();
            self.present.clear();
            self.directory = None;
        }
        (interpreter, &mut self.present, self.directory.get_or_insert_with(|| Directory::new(space)))
    }

    pub(super) fn count_episode(&mut self) {
        self.episodes = self.episodes.wrapping_add(1);
        self.space.take_if(|_| self.episodes.is_multiple_of(EPISODES_PER_LIFE));
        if self.episodes.is_multiple_of(EPISODES_PER_SURVEY) {
            self.present.clear();
        }
    }
}
