package roster

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// A roster that is sent while it is in force gets no new version. But a reload that is waiting at another coordinator must
// give way to it as to any edit. So such rosters are numbered, and the record has the last number that each process has given.

// noteResent numbers a roster that has changed nothing.
func (r *record) noteResent(process string) {
	r.mergeResent(map[string]int64{process: r.resentBesides("") + 1})
}

// mergeResent keeps the two highest numbers. Whichever process asks, the highest of the others is among them.
func (r *record) mergeResent(other map[string]int64) {
	r.Resent = mergeMaps(r.Resent, other, func(a, b int64) int64 { return max(a, b) })
	if len(r.Resent) <= 2 {
		return
	}
	newestFirst := slices.SortedFunc(maps.Keys(r.Resent), func(a, b string) int {
		return cmp.Or(cmp.Compare(r.Resent[b], r.Resent[a]), strings.Compare(a, b))
	})
	for _, process := range newestFirst[2:] {
		delete(r.Resent, process)
	}
}

func (r *record) resentBesides(process string) (last int64) {
	for by, number := range r.Resent {
		if by != process {
			last = max(last, number)
		}
	}
	return last
}

// ResentElsewhere rises whenever another coordinator has taken a roster that changed nothing.
func (l *Ledger) ResentElsewhere() int64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.all.resentBesides(l.seat.id)
}
