//! The format through its public interface. Most tables of cases are also written to `vectors/`.

mod accounts;
mod addresses;
mod amendments;
mod beats;
mod fixture;
mod heads;
mod known_manifests;
mod merkle_trees;
mod receipts;
mod signatures;
mod stays;
mod trades;
mod transfers;
mod vectors;
mod versions;
mod views;
