package manifest

// A log's batch leaves its other key spaces out of its digests. Its id shows whether a replay is the same batch all the
// same. For a producer that sends no ids, a claim has a sum of the SpacesDigests instead.

import "github.com/fernway/treetop/internal/core/lineage"

// A spacesSum stands for the SpacesDigests of a producer's batches that follow the first so many.
// Its low bits are theirs, so it starts again when the store gets another counter. It is 0 before the first.
type spacesSum struct {
	After uint64       `json:"after,omitempty"`
	Sum   SpacesDigest `json:"sum"`
}

// term returns what a batch adds to a sum. That is 0 if it has no counts in the spaces.
func (s SpacesDigest) term(number uint64) SpacesDigest {
	if digest := s &^ counterBits; digest != 0 && digest != SpacesDigestOf(Digests{}, 0) {
		return SpacesDigest(Mix(number, uint64(digest))) &^ counterBits
	}
	return 0
}

// with returns the sum after the next batch.
func (s spacesSum) with(number uint64, digest SpacesDigest) spacesSum {
	if digest != 0 && digest&counterBits != s.Sum&counterBits {
		s = spacesSum{number - 1, digest & counterBits}
	}
	s.Sum += digest.term(number)
	return s
}

// spacesSumAt returns the producer's sum after a batch, unless the digests since then are no longer kept.
func (p Progress) spacesSumAt(number uint64) (_ SpacesDigest, kept bool) {
	sum := p.SpacesSum.Sum
	if number <= p.SpacesSum.After {
		return sum & counterBits, number == p.SpacesSum.After
	} else if p.Batch-number > uint64(len(p.Spaces)) {
		return 0, false
	}
	for n := p.Batch; n > number; n-- {
		digest, _ := p.Spaces.Back(p.Batch - n)
		sum -= SpacesDigest(digest).term(n)
	}
	return sum, true
}

// claimsSpaces reports whether the producer's claims need their sum.
func (p Progress) claimsSpaces() bool { return p.SpacesSum.Sum != 0 && p.IDs.Last() == 0 }

// spacesFail reports whether the producer's batches are known to differ from a claim's in the spaces.
func (p Progress) spacesFail(c lineage.Claim) bool {
	claimed := extrasOf(c).spaces
	if claimed.Sum == 0 || claimed.Sum&counterBits != p.SpacesSum.Sum&counterBits {
		return false
	}
	before, keptBefore := p.spacesSumAt(claimed.After)
	sum, kept := p.spacesSumAt(c.Batch)
	return keptBefore && kept && sum-before != claimed.Sum&^counterBits
}
