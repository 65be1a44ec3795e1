//! Background work in order of urgency, where a chore that fails starves none of the others.

use std::io;

/// The caller pauses for about this many steps after an error.
const STEPS_AFTER_ERROR: usize = 100;

/// Takes one step, and says whether it had any work.
pub type Chore<'a> = &'a dyn Fn() -> io::Result<bool>;

/// Steps the first that has work, and says whether any had. If one fails, the later ones get their
/// steps before its error is returned.
pub fn step_next(chores: &[Chore]) -> io::Result<bool> {
    let Some((first, later)) = chores.split_first() else { return Ok(false) };
    match first() {
        Ok(true) => Ok(true),
        Ok(false) => step_next(later),
        Err(error) => {
            (0..STEPS_AFTER_ERROR).all(|_| matches!(step_next(later), Ok(true)));
            Err(error)
        }
    }
}

#[test]
fn a_chore_that_fails_is_reported_and_holds_up_no_other() {
    let left = std::cell::Cell::new(3u8);
    let work = || Ok(left.replace(left.get().saturating_sub(1)) > 0);
    let fail = || Err(io::Error::other("no room"));
    assert!(step_next(&[&work, &fail]).unwrap());
    assert!(step_next(&[&fail, &fail, &work]).is_err());
    assert_eq!(left.get(), 0);
}
