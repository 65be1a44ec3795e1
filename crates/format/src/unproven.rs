//! What a member says without a proof.

/// A member's word. Any member may lie, so each way to the value names why using it is safe, and a
/// search for these methods lists every place that acts on such a word.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Unproven<T>(T);

/// The cases in which `docs/concepts/promises.md` assumes that a member tells the truth.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Assumption {
    /// The user has marked the member as its firm's own.
    OwnMember,
    /// An order fails for lack of money, or of its offer, if no member that answers shows any.
    OneHonestAnswer,
}

impl<T> Unproven<T> {
    pub fn new(said: T) -> Self {
        Self(said)
    }

    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Unproven<U> {
        Unproven(change(self.0))
    }

    /// `check` must hold it against a hash, a certificate or the main ledger.
    pub fn proven_by<E>(self, check: impl FnOnce(&T) -> Result<(), E>) -> Result<T, E> {
        check(&self.0).map(|()| self.0)
    }

    /// For a transfer that names all that was said, so that a lie can only get it refused.
    pub fn for_the_head_to_check(self) -> T {
        self.0
    }

    pub fn assumed(self, _: Assumption) -> T {
        self.0
    }

    /// For a figure that is documented as a member's word, and that decides nothing.
    pub fn for_display(self) -> T {
        self.0
    }
}
