//! Notes every step of a few laps of a loop.

const MOST_LAPS: u32 = 8;
/// No lap begins after this many steps, and none may end after twice as many.
const ENOUGH_STEPS: usize = 2000;

/// One step as it was taken.
pub struct Event {
    /// Of the step, in the code.
    pub index: u32,
    /// The stack pointer before it.
    pub stack: u64,
    /// Of its memory operand, or of the word that it pushed or popped.
    pub address: Option<u64>,
    pub came_to_new_page: bool,
    pub flags_were_known: bool,
    /// For a branch or a selection, whether its condition held.
    pub held: bool,
}

/// Watches for an episode to come back to where it began.
#[derive(Default)]
pub struct Recording {
    /// The step at which a lap begins, and the stack pointer there.
    start: (u32, u64),
    laps: u32,
    /// Those of every lap but the first.
    pub(super) events: Vec<Event>,
    /// Indices in `events`.
    pub(super) lap_starts: Vec<usize>,
}

pub enum Progress {
    Recording,
    Complete,
    NoLoop,
}

impl Recording {
    pub fn begin(&mut self, index: u32, stack: u64) {
        (self.start, self.laps) = ((index, stack), 0);
        self.events.clear();
        self.lap_starts.clear();
    }

    /// Notes a step. `next` and `stack` are as it left them.
    pub fn add(&mut self, event: Event, next: u32, stack: u64) -> Progress {
        self.events.push(event);
        if (next, stack) != self.start {
            return if self.events.len() < 2 * ENOUGH_STEPS { Progress::Recording } else { Progress::NoLoop };
        }
        self.laps += 1;
        if self.laps == 1 {
            // In the first lap every page is new, so it cannot show which steps keep finding new ones.
            self.events.clear();
        } else if self.laps > MOST_LAPS || (self.events.len() >= ENOUGH_STEPS && self.is_even()) {
            return Progress::Complete;
        }
        self.lap_starts.push(self.events.len());
        Progress::Recording
    }

    /// A merge takes from its two sides in turn. With an odd number of laps, one side would get ever further ahead.
    fn is_even(&self) -> bool {
        self.lap_starts.len().is_multiple_of(2) || self.lap_starts.len() == 1
    }

    /// The step that began the episode, by missing a page.
    pub(super) fn first_step(&self) -> u32 {
        self.start.0
    }
}
