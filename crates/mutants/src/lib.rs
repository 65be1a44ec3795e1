//! Lets a test remove one safety rule at a time, to show that the loss is noticed.
//!
//! A rule is named where it is enforced, so its mutant moves with the code. Only tests turn on the
//! feature `enabled`. Without it [`mutant`] is the constant `false`, and leaves nothing in a build.

#[cfg(feature = "enabled")]
thread_local! {
    static CHOSEN: std::cell::Cell<&'static str> = const { std::cell::Cell::new("") };
    static IGNORED: std::cell::Cell<&'static str> = const { std::cell::Cell::new("") };
    static ARE_RULES_ASSERTED: std::cell::Cell<bool> = const { std::cell::Cell::new(true) };
}

/// Whether a test has asked this thread to break the rule `name`.
#[cfg(feature = "enabled")]
pub fn mutant(name: &str) -> bool {
    CHOSEN.get() == name || IGNORED.get() == name
}

/// Whether a test has asked this thread to break the rule `name`.
#[cfg(not(feature = "enabled"))]
#[inline(always)]
pub const fn mutant(_name: &str) -> bool {
    false
}

/// Runs a liar's `step`, in which it breaks the rule `name` besides any that the test has removed.
#[cfg_attr(not(feature = "enabled"), expect(unused_variables))]
pub fn ignoring<T>(name: &'static str, step: impl FnOnce() -> T) -> T {
    #[cfg(feature = "enabled")]
    let _before = Ignored(IGNORED.replace(name));
    step()
}

/// Puts that back, also after a panic.
#[cfg(feature = "enabled")]
struct Ignored(&'static str);

#[cfg(feature = "enabled")]
impl Drop for Ignored {
    fn drop(&mut self) {
        IGNORED.set(self.0);
    }
}

/// Panics with `rule` unless it `holds`, in every build.
#[track_caller]
#[inline]
pub fn assert_rule(holds: bool, rule: &str) {
    #[cfg(feature = "enabled")]
    let holds = holds || !ARE_RULES_ASSERTED.get();
    assert!(holds, "{rule}");
}

/// Runs `test` on this thread with the rule `name` broken. None if it panics.
///
/// [`assert_rule`] keeps quiet meanwhile, so the test must see the harm for itself.
#[cfg(feature = "enabled")]
pub fn with_mutant<T>(name: &'static str, test: impl FnOnce() -> T) -> Option<T> {
    let before = ARE_RULES_ASSERTED.replace(false);
    let result = run_with(name, test);
    ARE_RULES_ASSERTED.set(before);
    result.ok()
}

/// The assertion that stops `test` with the rule `name` broken, if any does.
#[cfg(feature = "enabled")]
pub fn assertion_with_mutant<T>(name: &'static str, test: impl FnOnce() -> T) -> Option<String> {
    let panic = run_with(name, test).err()?;
    Some(panic.downcast().map_or_else(|_| "another panic".to_owned(), |text| *text))
}

#[cfg(feature = "enabled")]
fn run_with<T>(name: &'static str, test: impl FnOnce() -> T) -> std::thread::Result<T> {
    let before = CHOSEN.replace(name);
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(test));
    CHOSEN.set(before);
    result
}
