//! Now and then copies a checkpoint's balances into history, where old statements open from them.

use std::{io, thread, time::Duration};

use headwater_state::money_in_image;
use headwater_store::{Backlog, Database};

/// Of the log, for each piece of a checkpoint that is read: about twelve times a full one.
const LOGGED_BYTES_PER_PIECE: u64 = 1 << 20;
/// Leaves the disk and the core to the head, and still ends before the next checkpoint replaces this one.
const PIECE_PAUSE: Duration = Duration::from_millis(10);

/// Gives the step to repeat.
pub fn keep_some() -> impl FnMut(&Database) -> io::Result<Backlog> {
    // Random, so that members do not all read at once, and one that restarts often still keeps some.
    let (mut share, mut logged_then, mut newest) = (rand::random::<f64>(), 0, 0);
    move |db| {
        let numbers = db.checkpoints().into_iter().map(|checkpoint| checkpoint.number);
        let Some(number) = numbers.filter(|it| (newest + 1..=db.saved().saved).contains(it)).max()
        else {
            return Ok(Backlog::None);
        };
        let count = db.checkpoint_index(number)?.map_or(0, |index| index.len());
        let due_bytes = (count as u64 * LOGGED_BYTES_PER_PIECE) as f64 * share;
        if db.appended_bytes() - logged_then >= due_bytes as u64 {
            (share, logged_then, newest) = (1.0, db.appended_bytes(), number);
            let piece = |index| {
                thread::sleep(PIECE_PAUSE);
                db.piece(number, index).transpose()
            };
            let mut balances = db.new_balances(number);
            // It may be of an earlier release, or be replaced meanwhile. The next one serves as well.
            if money_in_image((0..count).map_while(piece), |it, is_offer| {
                balances.add(it, is_offer)
            })
            .is_ok()
            {
                db.keep_balances(balances);
            }
        }
        Ok(Backlog::None)
    }
}
