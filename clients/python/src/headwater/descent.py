"""Proof that a header is an ancestor of one that later members signed."""

from .errors import require
from .header import Header, PublicHeader, chained_hash, landmarks_hash, with_landmarks
from .model import HeaderSignature, Hex32, Model
from .proofs import Manifest, verify_signed

# Landmarks of one level are this many times as far apart as those of the level below.
_SPACING = 16
_ASTRAY = "its later certificate does not descend from its own"


class SignedHeader(Model):
    header: Header | PublicHeader
    signatures: tuple[HeaderSignature, ...]


class Ancestor(Model):
    previous: Hex32
    landmarks: tuple[Hex32, ...]
    rest: Hex32


class Descent(Model):
    certificate: SignedHeader
    ancestors: tuple[Ancestor, ...]

    def verify(self, manifest: Manifest, header: Header | PublicHeader) -> Manifest:
        """Raises `Invalid` unless it leads to `header`. Returns the manifest of its signers."""
        later = self.certificate.header
        verify_signed(later, self.certificate.signatures, manifest)
        number, digest = later.number, later.hash
        for step in self.ancestors:
            summary = with_landmarks(step.rest, landmarks_hash(step.landmarks))
            is_next = chained_hash(later.head, number, step.previous, summary) == digest
            require(is_next and number > header.number, "Links", _ASTRAY)
            before = number - 1
            for level, named in enumerate((step.previous, *step.landmarks)):
                if (its_number := before - before % _SPACING**level) >= header.number:
                    number, digest = its_number, named
        require((number, digest) == (header.number, header.hash), "Links", _ASTRAY)
        return manifest.since(later)[0]
