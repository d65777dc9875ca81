package manifest

// An acceptance of gaps is an event of one folder, but the gaps are in batches, which are replayed after a restore.
// So an acceptance keeps a claim of each producer whose gaps it covers, and the note passes those on. A batch's
// digest covers its gaps. A folder that bears such a claim out therefore has just the gaps that were accepted.

import (
	"slices"

	"github.com/fernway/treetop/internal/core/lineage"
)

func (l *Manifest) acceptGaps() {
	l.LogGaps = slices.Clone(l.LogGaps)
	claims := map[string]lineage.Claim{}
	for i, gap := range l.LogGaps {
		if p := l.Producers[gap.By]; len(p.Sums) > 0 {
			claims[gap.By] = p.claim()
		}
		l.LogGaps[i].Accepted = true
	}
	// A producer that has yet to replay its gaps keeps its claim.
	for producer, claim := range l.AcceptedGaps {
		if l.Owed[producer] >= claim.Batch && l.Producers[producer].Batch < claim.Batch {
			claims[producer] = claim
		}
	}
	l.AcceptedGaps = claims
}

// NewAcceptances returns those of a note's that the folder lacks, and may yet bear out.
func (l *Manifest) NewAcceptances(noted map[string]lineage.Claim) map[string]lineage.Claim {
	news := map[string]lineage.Claim{}
	for producer, claim := range noted {
		if l.AcceptedGaps[producer] != claim && l.Producers[producer].Batch <= claim.Batch {
			news[producer] = claim
		}
	}
	return news
}

func (l *Manifest) inheritAcceptances(claims map[string]lineage.Claim) {
	for producer, claim := range claims {
		l.AcceptedGaps = CloneMap(l.AcceptedGaps)
		l.AcceptedGaps[producer] = claim
		l.acceptAgain(producer)
	}
}

// acceptAgain accepts a producer's gaps if it has just those batches that it had at their acceptance.
func (l *Manifest) acceptAgain(producer string) {
	claim, found := l.AcceptedGaps[producer]
	if !found || l.Producers[producer].Batch != claim.Batch || !l.BearsOut(producer, claim) {
		return
	}
	l.LogGaps = slices.Clone(l.LogGaps)
	for i, gap := range l.LogGaps {
		l.LogGaps[i].Accepted = gap.Accepted || gap.By == producer
	}
}
