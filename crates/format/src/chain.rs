//! Checks that headers from anyone form one chain of one head.

use crate::{BadCertificate, Certificate, Claim, Hash, HeadId, Header, Manifest};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BrokenChain {
    #[error("it is of another head")]
    OtherHead,
    #[error("it does not follow the header before it")]
    Gap,
    #[error("its certificate is another header's")]
    OtherHeader,
    #[error(transparent)]
    Certificate(#[from] BadCertificate),
}

/// Ties each header to the last. The caller must have a reason to trust that one.
pub struct HeaderChain<'a> {
    manifest: &'a Manifest,
    head: HeadId,
    last: Option<Hash>,
}

impl<'a> HeaderChain<'a> {
    /// `previous` is the header before the first, if that is known.
    pub fn new(manifest: &'a Manifest, previous: Option<&Header>) -> Self {
        Self { manifest, head: manifest.head_id(), last: previous.map(Header::hash) }
    }

    /// Returns the certificate's signatures, which the caller must check. One batch is cheapest.
    pub fn push(
        &mut self,
        header: &Header,
        certificate: Option<&Certificate>,
    ) -> Result<Vec<Claim>, BrokenChain> {
        if header.head != self.head {
            return Err(BrokenChain::OtherHead);
        }
        if self.last.replace(header.hash()).is_some_and(|last| last != header.previous) {
            return Err(BrokenChain::Gap);
        }
        match certificate {
            None => Ok(Vec::new()),
            Some(other) if other.header != *header => Err(BrokenChain::OtherHeader),
            Some(certificate) => Ok(certificate.claims(self.head, self.manifest)?),
        }
    }
}
