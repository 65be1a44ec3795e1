//! Fixed-size values that people see as hex.

/// Text that is not the expected number of hex digits.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{what} must be {digits} hex digits")]
pub struct NotHex {
    pub(crate) what: &'static str,
    pub(crate) digits: usize,
}

macro_rules! hex_array {
    ($(#[$doc:meta])* $name:ident, $len:literal, $what:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[derive(serde_with::SerializeDisplay, serde_with::DeserializeFromStr)]
        #[derive(bytemuck::Pod, bytemuck::Zeroable)]
        #[repr(transparent)]
        pub struct $name(pub [u8; $len]);

        impl Default for $name {
            fn default() -> Self {
                Self([0; $len])
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&hex::encode(&self.0[..6]))
            }
        }

        impl std::str::FromStr for $name {
            type Err = NotHex;

            fn from_str(text: &str) -> Result<Self, NotHex> {
                hex::FromHex::from_hex(text.trim())
                    .map(Self)
                    .map_err(|_| NotHex { what: $what, digits: 2 * $len })
            }
        }
    };
}

hex_array!(Hash, 32, "a hash");
hex_array!(LedgerId, 32, "a ledger id");
hex_array!(HeadId, 32, "a head id");
hex_array!(
    /// Hashes everything in a transfer but its witnesses.
    TransferId, 32, "a transfer id"
);
hex_array!(EntryId, 32, "an entry id");
hex_array!(PublicKey, 32, "a public key");
hex_array!(
    /// A random value that only a head's members see.
    Salt, 16, "a salt"
);
hex_array!(Signature, 64, "a signature");

/// A deposit is named by the ledger transfer that made it, which covers all of its terms.
pub type DepositId = TransferId;
