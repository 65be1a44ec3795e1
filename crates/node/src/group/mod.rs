//! A node as one of a group of three: its settings, and its links to the two others.

mod beats;
mod config;
mod handshake;
mod mesh;
mod unlinked;
pub mod work;

pub use beats::Beats;
pub use config::{GroupConfig, Nodes, check_node_name};
pub use handshake::MateIdentity;
pub use mesh::link_to_mates;
