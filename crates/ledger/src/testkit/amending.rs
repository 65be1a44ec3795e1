//! Takes a scripted head through an amendment.

use headwater_format::{Certificate, Changing, HeaderVersion, Manifest, MemberCard, RoundInputs};

use super::{TestHead, TestMember, key};

impl TestMember {
    pub fn new(member: usize, seed: u64) -> Self {
        let key = |role| key(&format!("{role} {member}"), seed);
        Self { head: key("head"), fuel: key("fuel"), funds: key("funds") }
    }

    pub fn card(&self) -> MemberCard {
        MemberCard::new(&self.head, &self.fuel, &self.funds)
    }
}

impl TestHead {
    pub fn manifest_with(&self, members: &[TestMember]) -> Manifest {
        let members = members.iter().map(TestMember::card).collect();
        Manifest { members, ..self.manifest.amended() }
    }

    /// Signs the next snapshot at this step of an amendment.
    pub fn certify_at(&mut self, step: Option<Changing>) -> Certificate {
        let (number, (parcels, events, forged)) = (self.header.number, Default::default());
        self.header.begin_round(&RoundInputs { number, parcels, events, forged }, 3);
        if let HeaderVersion::V3 { changing, .. } = &mut self.header.version {
            *changing = step.map(Box::new);
        }
        self.certify()
    }

    /// Has the `members` of `next` sign its first snapshot. Those who leave must own nothing.
    pub fn turn(&mut self, next: Manifest, members: Vec<TestMember>) -> Certificate {
        self.header.turn(&self.manifest, &next);
        (self.manifest, self.members) = (next, members);
        self.certify()
    }
}
