//! What the kernel has been lent of one inode under its lease, as a state machine with no clock, thread or system call.
//!
//! To *lend* a name or attributes is to give them a lifetime in an answer, so that the kernel uses them without asking.
//! Before the lease goes back, a *recall* ends those lifetimes. The hard part is that the kernel applies an answer in the
//! thread that asked, whenever that next runs, which may be after the recall. Hence these rules:
//!
//! 1. A lifetime only confirms. The inode must be leased, the kernel's copy current, and the file free of writers.
//! 2. Attributes may be lent to any `getattr`, since dropping them voids the answers that are under way. That fails for
//!    a lookup that brings a new inode, so a job's lookup is lent none.
//! 3. Nothing voids a name's lifetime, so only our own thread, the *lender*, is given one. It pins the name first, so that
//!    its second lookup needs no lock. That call's return proves that the answer has been applied.
//! 4. A recall waits for that one call, expires the name by the inode's file handle, and drops the attributes.
//!    A folder's recall includes the inodes that last lost a name in it on this node.
//! 5. A file handle reaches only one name. So a file's name is recalled before the kernel learns a second, and is not lent again.
//! 6. A change made on this node drops the attributes, if another thread may have yet to apply an older answer.
//! 7. Absent names are never lent, since no file handle reaches them.
//! 8. Attributes last no longer than the lease, and a second at most. So a fenced or frozen node soon answers no `fstat`,
//!    and since every path passes a folder, it resolves none.
//!
//! The simulator runs this against a model of the kernel (`sk-simulator --loans`).

use std::time::Duration;

use sk_protocol::storage::Place;

const UNTIL_RECALLED: Duration = Duration::from_secs(3600);
const ATTRIBUTE_LIFETIME_MAX: Duration = Duration::from_secs(1);
/// The kernel rounds a lifetime up to its clock's ticks, and lets the last one pass.
const TICKS: Duration = Duration::from_millis(20);
/// A loan costs two lookups, so while programs are being served a name must first show that it is used again. Making a folder counts as a use.
const LOOKUPS_TO_EARN: u8 = 2;

/// How things stand with the inode at the moment of an answer.
#[derive(Clone, Copy, Debug)]
pub struct Standing {
    /// How much longer the lease can be trusted. Zero unless the inode is leased with the attributes of the answer.
    pub lease_left: Duration,
    /// Applying the answer would change nothing that the kernel acts on.
    pub is_kernel_current: bool,
    /// The file is open for writing, or has writes that are not committed.
    pub has_writer: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asker {
    Lender,
    /// Any other thread. The kernel gives 0 for one that we cannot see.
    Thread(u32),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lifetimes {
    pub name: Duration,
    pub attributes: Duration,
}

impl Lifetimes {
    pub const OF_ABSENT_NAME: Duration = Duration::ZERO;
}

/// What a recall must do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecallStep {
    /// Ask again in a moment.
    AwaitLender,
    /// Then call [`LeaseState::note_name_expired`].
    ExpireName(Ticket),
    /// Then call [`LeaseState::note_attributes_dropped`].
    DropAttributes(Ticket),
}

/// Says which loans an expiry or a drop has ended: those from before it began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ticket(u64);

#[derive(Debug)]
pub struct LeaseState {
    is_folder: bool,
    names: Names,
    /// Since the last order to the lender.
    lookups: u8,
    order: Order,
    /// The inode is on the list of names to lend when there is nothing else to do.
    awaits_idle_time: bool,
    /// The latest loan of each, while the kernel may have one.
    lent_name: Option<Ticket>,
    lent_attributes: Option<Ticket>,
    last_ticket: Ticket,
    /// Who may have yet to apply an answer that lent attributes.
    borrowers: Borrowers,
}

/// The names under which the kernel has learnt of the inode.
#[derive(Debug, PartialEq, Eq)]
enum Names {
    None,
    One(Place),
    Several,
}

/// How far the lender has come with this inode's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Order {
    None,
    Earned,
    Queued,
    Begun,
    Pinned,
    /// It has been given the lifetime, and its call has not returned.
    Answered,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Borrowers {
    None,
    One(Asker),
    Several,
}

impl Standing {
    fn allows_loan(self) -> bool {
        self.lease_left > TICKS && self.is_kernel_current && !self.has_writer
    }
}

impl LeaseState {
    pub fn new(is_folder: bool) -> Self {
        Self {
            is_folder,
            names: Names::None,
            lookups: 0,
            order: Order::None,
            awaits_idle_time: false,
            lent_name: None,
            lent_attributes: None,
            last_ticket: Ticket::default(),
            borrowers: Borrowers::None,
        }
    }

    /// The inode's only name in the kernel.
    pub fn place(&self) -> Option<&Place> {
        if let Names::One(place) = &self.names { Some(place) } else { None }
    }

    pub fn has_lent_name(&self) -> bool {
        self.lent_name.is_some()
    }

    pub fn may_have_other_names(&self, place: &Place) -> bool {
        self.names != Names::None && self.place() != Some(place)
    }

    /// The kernel is about to learn of this name. Says whether a recall must end before it does.
    #[must_use]
    pub fn note_name(&mut self, place: Place) -> bool {
        // The kernel keeps one name for a folder, and moves it.
        if self.is_folder || self.names == Names::None {
            self.names = Names::One(place);
        } else if self.place() != Some(&place) {
            self.names = Names::Several;
            self.cancel_order();
        }
        self.names == Names::Several && self.lent_name.is_some()
    }

    /// A rename on this node, after which the kernel moves its name.
    pub fn note_rename(&mut self, from: &Place, to: Place) {
        if self.place() == Some(from) {
            self.names = Names::One(to);
        }
        self.cancel_order();
    }

    /// Gives the lifetime of the attributes.
    pub fn answer_getattr(&mut self, standing: Standing, asker: Asker) -> Duration {
        if !standing.allows_loan() {
            return Duration::ZERO;
        }
        self.lent_attributes = Some(self.next_ticket());
        self.borrowers = match self.borrowers {
            Borrowers::None if asker != Asker::Thread(0) => Borrowers::One(asker),
            Borrowers::One(only) if only == asker => Borrowers::One(only),
            _ => Borrowers::Several,
        };
        standing.lease_left.min(ATTRIBUTE_LIFETIME_MAX) - TICKS
    }

    /// Gives nothing if the answer must be made void. Call [`LeaseState::note_name`] first, and [`LeaseState::take_order`] afterwards.
    pub fn answer_lookup(&mut self, standing: Standing, place: &Place, asker: Asker) -> Option<Lifetimes> {
        if !standing.allows_loan() {
            return None;
        }
        let is_only_name = self.place() == Some(place);
        if asker == Asker::Lender && self.order == Order::Pinned && is_only_name {
            (self.order, self.lent_name) = (Order::Answered, Some(self.next_ticket()));
            return Some(Lifetimes {
                name: UNTIL_RECALLED,
                attributes: self.answer_getattr(standing, asker),
            });
        }
        if asker != Asker::Lender && self.order == Order::None && is_only_name {
            self.lookups += 1;
            if self.lookups >= LOOKUPS_TO_EARN {
                (self.lookups, self.order) = (0, Order::Earned);
            }
        }
        Some(Lifetimes { name: Duration::ZERO, attributes: Duration::ZERO })
    }

    /// Says whether the inode must now be put in the lender's queue.
    pub fn take_order(&mut self) -> bool {
        self.advance(Order::Earned, Order::Queued)
    }

    pub fn note_creation(&mut self) {
        self.lookups = self.is_folder.into();
    }

    /// A program has used the name. Says whether to put it on the list for [`LeaseState::order_in_idle_time`].
    pub fn await_idle_time(&mut self) -> bool {
        !std::mem::replace(&mut self.awaits_idle_time, true)
    }

    /// The lender has nothing else to do, so it may lend a name that has been used only once.
    pub fn order_in_idle_time(&mut self, standing: Standing, is_folder_leased: bool) {
        self.awaits_idle_time = false;
        if standing.allows_loan() && self.lent_name.is_none() && is_folder_leased {
            self.advance(Order::None, Order::Queued);
        }
    }

    /// The lender is about to look the name up for the first time. Says whether that is still wanted.
    pub fn begin_loan(&mut self) -> bool {
        self.advance(Order::Queued, Order::Begun)
    }

    /// The lender holds the name open, and has seen that it is this inode's. Says whether to look it up again.
    pub fn note_pinned(&mut self) -> bool {
        self.advance(Order::Begun, Order::Pinned)
    }

    /// The lender's calls for this inode have returned.
    pub fn end_loan(&mut self) {
        if matches!(self.order, Order::Begun | Order::Pinned | Order::Answered) {
            self.order = Order::None;
        }
    }

    /// The lender will give the name no lifetime until it has been earned again.
    pub fn cancel_order(&mut self) {
        if self.order != Order::Answered {
            self.order = Order::None;
        }
    }

    /// For a change to a folder's entries or to the inode's names, between making and answering it. If this gives a ticket,
    /// the attributes must be dropped. The kernel marks them as old itself, but a late answer would undo that.
    #[must_use]
    pub fn note_change(&mut self, thread: u32) -> Option<Ticket> {
        if self.borrowers == Borrowers::One(Asker::Thread(thread)) {
            self.borrowers = Borrowers::None;
        }
        self.lent_attributes.filter(|_| self.borrowers != Borrowers::None)
    }

    /// The same for a file that has got a writer, whose stores and commits change its times without the kernel's knowledge.
    #[must_use]
    pub fn note_writer(&self) -> Option<Ticket> {
        self.lent_attributes
    }

    /// Gives nothing once the recall is over. For a lease, it begins when [`Standing::lease_left`] has become zero.
    pub fn next_recall_step(&mut self) -> Option<RecallStep> {
        self.cancel_order();
        if self.order == Order::Answered {
            return Some(RecallStep::AwaitLender);
        }
        self.lent_name.map(RecallStep::ExpireName).or(self.lent_attributes.map(RecallStep::DropAttributes))
    }

    pub fn note_name_expired(&mut self, ticket: Ticket) {
        self.lent_name.take_if(|lent| *lent == ticket);
    }

    pub fn note_attributes_dropped(&mut self, ticket: Ticket) {
        if self.lent_attributes.take_if(|lent| *lent == ticket).is_some() {
            self.borrowers = Borrowers::None;
        }
    }

    fn advance(&mut self, from: Order, to: Order) -> bool {
        let is_due = self.order == from;
        if is_due {
            self.order = to;
        }
        is_due
    }

    fn next_ticket(&mut self) -> Ticket {
        self.last_ticket.0 += 1;
        self.last_ticket
    }
}
