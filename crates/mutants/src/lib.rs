//! Lets a test remove one safety rule at a time, to show that the loss is noticed.
//!
//! A rule is named where it is enforced, so its mutant moves with the code. Only tests turn on the
//! feature `enabled`. Without it [`mutant`] is the constant `false`, and leaves nothing in a build.

#[cfg(feature = "enabled")]
thread_local! {
    static CHOSEN: std::cell::Cell<&'static str> = const { std::cell::Cell::new("") };
}

/// Whether a test has asked this thread to break the rule `name`.
#[cfg(feature = "enabled")]
pub fn mutant(name: &str) -> bool {
    CHOSEN.get() == name
}

/// Whether a test has asked this thread to break the rule `name`.
#[cfg(not(feature = "enabled"))]
#[inline(always)]
pub const fn mutant(_name: &str) -> bool {
    false
}

/// Runs `test` on this thread with the rule `name` broken. None if it panics.
#[cfg(feature = "enabled")]
pub fn with_mutant<T>(name: &'static str, test: impl FnOnce() -> T) -> Option<T> {
    let before = CHOSEN.replace(name);
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(test));
    CHOSEN.set(before);
    result.ok()
}
