//! Links to peers: encrypted, and authenticated by the manifest's head keys.

mod frame;
mod handshake;
mod mesh;
mod peers;
mod port;
mod pump;
mod secure;
#[cfg(test)]
mod tests;
mod tls;

pub use frame::{frame, frame_pieces};
pub use handshake::Identity;
pub use mesh::{Addresses, MAX_ADDRESSES, Mesh};
pub use peers::Peers;
pub use port::{Contact, Parties, Port, Proven, Turn};
pub use pump::{Outbox, Remote, SENT_BYTES};
pub use secure::{Binding, LINK_VERSION, MAGIC, Secured, Securer, Stream, connect, in_time};
