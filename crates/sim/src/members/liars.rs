//! All firms but one collude, with every key that they have or could have stolen.

use headwater_format::{Certificate, HeaderVersion, Operation, SecretKey};
use headwater_guard::dearer;
use headwater_head::{Event, Message};
use headwater_ledger::testkit::{self, TestHead};

use super::world::World;

pub struct Liars {
    pub honest: usize,
    /// The two manifests with their secret keys.
    pub editions: [TestHead; 2],
}

impl Liars {
    /// A rival with a far higher number, if they have every head key of that edition. They get a
    /// replaced key only once it `is_retired`.
    pub fn forge(&self, edition: usize, is_retired: bool, world: &World) -> Option<Certificate> {
        let funds = world.firms[self.honest].keys.funds.public();
        let key =
            |it: &TestHead| Some(it.members[it.manifest.member_funded_by(&funds)?].head.public());
        let own = key(&self.editions[edition]);
        if own.is_some() && !(is_retired && own != key(&self.editions[1])) {
            return None;
        }
        let mut all = world.certificates.values();
        let mut header = all.rfind(|it| it.header.edition() == edition as u32)?.header.clone();
        let HeaderVersion::V3 { changing, .. } = &mut header.version else { return None };
        (*changing, header.number) = (None, header.number + 10_000);
        Some(self.editions[edition].sign(header, Vec::new()))
    }

    /// Shows the honest member a chain of the old manifest's keys.
    pub fn mislead(&self, world: &mut World) -> bool {
        let link = world.firms[self.honest]
            .process
            .as_ref()
            .and_then(|it| it.links.keys().next().copied());
        let Some((link, forged)) = link.zip(self.forge(0, true, world)) else { return false };
        let message = Message::Certificates(vec![forged.into()]);
        world.tell(self.honest, Event::Message { link, message });
        true
    }

    /// Closes with a forgery of the old manifest if the ledger takes that, and else with a stale
    /// certificate or none.
    pub fn close(&self, is_retired: bool, world: &mut World) {
        let stale = world.dice.pick(world.certificates.values()).map(|it| (**it).clone());
        let honest = world.firms[self.honest].keys.funds.public();
        let keys: Vec<SecretKey> = world.firms.iter().map(|it| it.keys.funds.clone()).collect();
        let [old, new] = &self.editions;
        let (head, fee) = (old.id, dearer(&old.manifest, &new.manifest).terms.dispute_fee);
        for certificate in
            self.forge(0, is_retired, world).into_iter().chain(stale).map(Some).chain([None])
        {
            for key in keys.iter().filter(|it| it.public() != honest) {
                let close =
                    Operation::Close { head, by: key.public(), certificate: certificate.clone() };
                let transfer = testkit::funded(&mut world.ledger, key, fee, close);
                if world.ledger.offer(transfer).is_ok() {
                    return;
                }
            }
        }
    }
}
