//! Links to peers: encrypted, and authenticated by the manifest's head keys.

mod direct;
mod ends;
#[cfg(test)]
mod ends_tests;
mod frame;
mod handshake;
mod leavers;
mod mesh;
mod packing;
mod parties;
mod peers;
mod port;
mod pump;
mod release_call;
mod secure;
#[cfg(test)]
mod tests;
mod tls;
mod wire;

pub use ends::{Link, Loan, Remote};
pub use frame::{frame, is_refusal};
pub use handshake::{GuestCondition, Identity};
pub use mesh::{Addresses, MAX_ADDRESSES, Mesh};
pub use parties::{Beside, Contact, Parties, Proven, Turn};
pub use peers::Peers;
pub use port::Port;
pub use pump::Bulk;
pub use release_call::ReleaseCall;
pub use secure::{
    Binding, LINK_VERSION, MAGIC, Secured, Securer, Stream, connect, in_time, spoken_version,
};
pub use tls::seed_randomness;
pub use wire::SENT_BYTES;
