//! What nodes tell each other about releases, whichever they run.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{
    Claim, Domain, Hash, HeadId, Manifest, PublicKey, SecretKey, Signature, hash_of,
};
use serde::{Deserialize, Serialize};

pub const MAX_MESSAGE_BYTES: usize = 4096;

/// "Do you have this release?"
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Question {
    pub head: HeadId,
    pub release: String,
    /// New each time, so that a word which has been taken back is not heard again.
    pub nonce: Hash,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum Call {
    Ask(Question),
    Switch(Agreement),
}

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Reply {
    /// All of the member's nodes have it, and so has its watchtower.
    pub member: Option<Signature>,
    /// This node of a group has it.
    pub node: Option<Signature>,
    pub agreement: Option<Agreement>,
    /// Each head key that the node holds and then its fuel key, for a group that is to replace them.
    pub keys: Vec<PublicKey>,
}

/// Every member's yes to one question, in the manifest's order.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Agreement {
    #[serde(flatten)]
    pub question: Question,
    pub signatures: Vec<Signature>,
}

impl Question {
    /// For the member as a whole, or else for that `node` of its group.
    pub fn yes(&self, node: Option<&str>, key: &SecretKey) -> Signature {
        key.sign(Domain::Link, &self.digest(node))
    }

    pub fn is_yes(&self, node: Option<&str>, key: PublicKey, signature: Signature) -> bool {
        Claim { domain: Domain::Link, hash: self.digest(node), key, signature }.is_valid()
    }

    fn digest(&self, node: Option<&str>) -> Hash {
        hash_of("release", &(self, node))
    }
}

impl Agreement {
    pub fn is_after(&self, release: &crate::Release) -> bool {
        self.question.release.parse().is_ok_and(|it: crate::Release| it > *release)
    }

    pub fn is_by(&self, manifest: &Manifest) -> bool {
        let mut words = manifest.members.iter().zip(&self.signatures);
        self.question.head == manifest.head_id()
            && self.signatures.len() == manifest.members.len()
            && words.all(|(card, word)| self.question.is_yes(None, card.keys.head, *word))
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::encode;
    use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};

    use super::*;

    fn agreement(node: Option<&str>) -> (Agreement, Manifest) {
        let head = TestHead::new(LEDGER_ID, 0, 2, testkit::terms());
        let question = Question { head: head.id, release: "1.0.0+9".into(), nonce: Hash([1; 32]) };
        let signatures = head.members.iter().map(|it| question.yes(node, &it.head)).collect();
        (Agreement { question, signatures }, head.manifest)
    }

    #[test]
    fn an_agreement_needs_each_whole_members_word_on_one_question() {
        let (good, manifest) = agreement(None);
        assert!(good.is_by(&manifest) && !agreement(Some("a")).0.is_by(&manifest));
        let edits: [fn(&mut Agreement); 4] = [
            |it| _ = it.signatures.pop(),
            |it| it.signatures[1] = it.signatures[0],
            |it| it.question.release = "1.0.1+9".into(),
            |it| it.question.nonce = Hash([2; 32]),
        ];
        for edit in edits {
            let mut bad = good.clone();
            edit(&mut bad);
            assert!(!bad.is_by(&manifest));
        }
    }

    #[test]
    fn the_messages_are_frozen() {
        let question =
            Question { head: HeadId([1; 32]), release: "x".into(), nonce: Hash([2; 32]) };
        let asked = [&[1; 32][..], &[1, 0, 0, 0, b'x'], &[2; 32]].concat();
        assert_eq!(question.digest(None), headwater_format::hash_bytes("release", &[&asked, &[0]]));
        assert_eq!(encode(&Call::Ask(question.clone())), [&[0], &asked[..]].concat());
        let agreement = Agreement { question, signatures: Vec::new() };
        assert_eq!(encode(&Call::Switch(agreement.clone())), [&[1], &asked[..], &[0; 4]].concat());
        let reply = Reply {
            member: Some(Signature::default()),
            agreement: Some(agreement),
            ..Reply::default()
        };
        assert_eq!(encode(&reply), [&[1][..], &[0; 65], &[1], &asked, &[0; 8]].concat());
    }
}
