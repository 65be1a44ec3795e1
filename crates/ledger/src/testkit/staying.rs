//! Takes a scripted head through a stay.

use headwater_format::{HeadOnLedger, Stay, Stayers};

use super::TestHead;

impl TestHead {
    /// The stay of all members but those `gone`, on the ledger's header, and the head that goes on.
    pub fn stay(&self, on_ledger: &HeadOnLedger, gone: &[usize]) -> (Stay, Self) {
        let old = self.manifest.at(on_ledger.certificate.header.edition());
        let stayers = Stayers::without(old, gone);
        let (manifest, header) = on_ledger.next_life(&self.manifest, &stayers).expect("a stay");
        let members = Vec::from_iter(stayers.places().map(|place| self.members[place].clone()));
        let consents = members.iter().map(|it| stayers.consent(old, &it.funds)).collect();
        let (id, unpaid) = (manifest.life(), on_ledger.certificate.unpaid.clone());
        let next = Self { id, manifest, members, header, approved: Vec::new(), unpaid };
        let certificate = next.sign(next.header.clone(), next.unpaid.clone());
        (Stay { life: self.id, stayers, consents, certificate }, next)
    }
}
