//! Links to peers: encrypted, and authenticated by the manifest's head keys.

mod frame;
mod handshake;
mod mesh;
mod pump;
#[cfg(test)]
mod tests;
mod tls;

pub use frame::frame;
pub use handshake::{Identity, LINK_VERSION, MAGIC};
pub use mesh::{Addresses, Mesh};
pub use pump::Outbox;
