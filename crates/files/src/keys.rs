//! Secret key files: one line, with a version, the secret and its public key.

use std::path::Path;

use anyhow::{Result, bail};
use headwater_format::{Hash, SecretKey};

use crate::{Readers, read_secret, write_new};

const KIND: &str = "headwater-secret-key";
const VERSION: &str = "v1";

/// The contents of `key`'s file.
pub fn key_text(key: &SecretKey) -> String {
    format!("{KIND} {VERSION} {} {}\n", Hash(key.seed()), key.public())
}

pub fn write_key(path: &Path, key: &SecretKey) -> Result<()> {
    write_new(path, key_text(key), Readers::OwnerOnly)
}

/// Errors never quote the file's contents.
pub fn read_key(path: &Path) -> Result<SecretKey> {
    let (text, name) = (read_secret(path)?, path.display());
    match text.split_whitespace().collect::<Vec<_>>()[..] {
        [KIND, VERSION, ref rest @ ..] => {
            if let [seed, public] = rest
                && let Ok(Hash(seed)) = seed.parse()
                && let key = SecretKey::from_seed(seed)
                && public.parse() == Ok(key.public())
            {
                return Ok(key);
            }
            bail!("{name} is damaged: restore it from a backup")
        }
        [KIND, ..] => bail!("{name} is from a newer version of headwater: upgrade to read it"),
        _ => bail!("{name} is not a key file: `headwater keygen` makes one"),
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_key_file_is_private_checked_and_never_overwritten() {
        let folder = tempfile::tempdir().unwrap();
        let (path, key) = (folder.path().join("keys/head.key"), SecretKey::from_seed([7; 32]));
        let complaint = || read_key(&path).unwrap_err().to_string();
        write_key(&path, &key).unwrap();
        assert!(write_key(&path, &SecretKey::generate()).is_err());
        assert_eq!(read_key(&path).unwrap().public(), key.public());

        fs::write(&path, format!("\u{feff}{}", key_text(&key).replace('\n', "\r\n"))).unwrap();
        assert_eq!(read_key(&path).unwrap().public(), key.public());

        fs::write(&path, key_text(&key).replacen("07", "08", 1)).unwrap();
        assert!(complaint().contains("damaged"));
        fs::write(&path, key_text(&key).replace("v1", "v2")).unwrap();
        assert!(complaint().contains("newer version"));
        fs::write(&path, key_text(&key)).unwrap();
        for mode in [0o644, 0o660, 0o602] {
            fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
            assert!(complaint().contains("chmod 600"));
        }
        fs::set_permissions(&path, Permissions::from_mode(0o440)).unwrap();
        assert_eq!(read_key(&path).unwrap().public(), key.public());
    }
}
