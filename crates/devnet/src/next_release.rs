//! A second release to upgrade to, without a second build.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// The program has these bytes, and then its version, in the one place from which it reads that.
const LINK_MAGIC: &[u8] = b"headwater-link";

/// Writes a copy of `program`, which speaks that version of the peer `protocol`, that speaks the next.
pub fn write_next_release(program: &Path, protocol: u16, copy: &Path) -> io::Result<()> {
    let (mut bytes, opening) = (fs::read(program)?, [LINK_MAGIC, &protocol.to_le_bytes()].concat());
    let places: Vec<_> = memchr::memmem::find_iter(&bytes, &opening).collect();
    places.into_iter().for_each(|at| bytes[at + LINK_MAGIC.len()] += 1);
    fs::write(copy, bytes)?;
    fs::set_permissions(copy, Permissions::from_mode(0o755))
}
