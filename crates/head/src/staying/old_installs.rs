//! Which of a firm's processes a release before 0.11.0 has started.
//!
//! That release guards if a staged program fails, but cannot after a stay. So such a node logs no
//! stay, and such a watchtower vouches for nothing after one. That is safe, and would stall the head,
//! so the order is refused first. A process that is out of reach holds no order up.

use headwater_mutants::mutant;

pub(crate) struct OldInstalls {
    pub is_here: bool,
    /// By name, in a group: this node, and those that it has a link to.
    pub nodes: Vec<String>,
    /// While it is in contact.
    pub is_at_tower: bool,
}

impl OldInstalls {
    pub fn new(is_here: bool) -> Self {
        Self { is_here, nodes: Vec::new(), is_at_tower: false }
    }

    /// The firm has then not been through a stay, so no lost disk can have signed one.
    pub fn has_a_node(&self) -> bool {
        self.is_here || !self.nodes.is_empty()
    }

    /// Fails with what the operator must do before a stay.
    pub fn require_none(&self) -> Result<(), String> {
        let mut all = Vec::from_iter(self.nodes.iter().map(|name| format!("node {name}")));
        if all.is_empty() && self.is_here {
            all.push("the node".into());
        }
        if self.is_at_tower && !mutant("stay-with-a-staged-tower") {
            all.push("the watchtower".into());
        }
        if all.is_empty() || mutant("a-stay-bars-the-old-release") {
            return Ok(());
        }
        let all = all.join(", then ");
        Err(format!(
            "a release before 0.11.0 cannot guard after a stay, and has started some of this \
             firm's processes. \
             Put the new release in place of the installed program, and restart {all}. Then order again"
        ))
    }
}
