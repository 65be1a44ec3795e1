//! Whether a disk on which the log has failed is worth another start.

use std::io;

use crate::Database;
use crate::files::write_in_steps;

const NAME: &str = "probe";
const BYTES: usize = 1 << 20;

impl Database {
    pub fn test_disk(&self) -> io::Result<()> {
        let disk = &*self.shared.disk;
        self.shared.config.require_room(disk)?;
        let written = write_in_steps(&*disk.create(NAME)?, 0, &vec![0; BYTES]);
        written.and(disk.remove(NAME)).and_then(|()| disk.sync_directory())
    }
}
