//! Links to peers: encrypted, and authenticated by the manifest's head keys.

pub(crate) mod frame;
mod handshake;
mod mesh;
mod pump;
#[cfg(test)]
mod tests;
pub(crate) mod tls;

pub use frame::frame;
pub use handshake::{Identity, LINK_VERSION, MAGIC};
pub use mesh::{Addresses, MAX_ADDRESSES, Mesh};
pub use pump::Outbox;
