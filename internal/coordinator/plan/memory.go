package plan

import (
	"slices"

	"github.com/fernway/treetop/internal/core/report"
)

// Where counts are flat, what a query makes of its replies is several times their size. Many
// queries can be between two plans at once, so each keeps only what it must, and says how much that is.

// A sum keeps the peaks that it has found. Up to keptPeaks of them cost less to keep than to find again.
const keptPeaks = 4096

// Sizes in memory in bytes, for estimates. An entry of a map counts with its part of the empty slots.
const (
	peakBytes     = 16
	nameBytes     = 48
	openedBytes   = 48
	subtotalBytes = 200
	keyEntryBytes = 80
	promiseBytes  = 16
)

// shed drops what the next assessment makes anew, once a round has been planned.
func (q *Query) shed(round *Round) {
	// The scheduler counts on each new report to take the memory of the old one.
	if renews := round.shareSlab(); renews || len(q.peaks) > keptPeaks {
		q.reports, q.whole, q.sum = nil, nil, nil
	}
	q.known = nil
	// A trial keeps its sum.
	if !round.Trial {
		q.peaks = nil
	}
}

// shareSlab gives the round's reports their memory, and reports whether it asks for any.
func (r *Round) shareSlab() bool {
	reports := 0
	for _, read := range r.Reads {
		if read != nil && read.Ask.Report != nil {
			reports++
		}
	}
	slab := report.NewSlab(reports)
	for _, read := range r.Reads {
		if read != nil {
			read.Slab = slab
		}
	}
	return reports > 0
}

// stateBytes returns the State and Growth of the round that has just been planned.
func (q *Query) stateBytes(round *Round) (size, growth int) {
	size = nameBytes*q.names.Len() + 2*peakBytes*len(q.peaks) + openedBytes*q.opened
	if q.Guess != nil && q.Guess != q.given {
		size += q.Guess.Bytes()
	}
	for _, key := range q.keys {
		size += keyEntryBytes + len(key)
	}
	for b := range q.members {
		size += promiseBytes * len(q.members[b].promised)
	}
	// A list keeps its best subtotals and any that tie with them, while its pages come and go.
	subtotals := max(len(q.subtotals), min(q.opened, maxNames(q.depth)+tiedSubtotals))
	if q.listedAll {
		subtotals = max(subtotals, maxNames(q.depth))
	}
	if slices.ContainsFunc(round.Reads, func(r *Read) bool { return r.ListsAll() && !r.Ask.WholeKeys }) {
		// The next plan and the verdict each make a row of every one.
		subtotals += q.mostTies * 3 / 2
	}
	if round.Paged && q.listing {
		growth = (subtotalBytes + keyBytes) * (subtotals - len(q.subtotals))
	}
	return size + (subtotalBytes+keyBytes)*subtotals - growth, growth
}
