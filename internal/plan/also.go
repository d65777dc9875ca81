package plan

// The other counters of a question ride on its reports and lists. Every winner is named or has a
// subtotal, and a subtotal always has them. A name may lack them, where a branch's leaders or a
// threshold of 0 stood in for a report on it. Step 3 then opens its fingerprint too.

import (
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
)

// addAlso has a read bring the job's other counters, if it has a report or a list.
func (r *rounds) addAlso(read *Read) {
	if r.also == 0 || read.Ask.Report == nil && read.Ask.List == nil {
		return
	}
	if read.Ask.Also = uint32(r.also); read.Ask.List != nil {
		read.Up *= 1 + float64(r.also.Len()*valueBytes)/report.EntryBytes
	}
	read.Up += float64(read.NewAlsoValues() * valueBytes)
}

// lackingAlso returns the names that reach τ and are not open, and whose other counters some present branch has not given.
func (q *Query) lackingAlso() (ids []item.ID) {
	if q.also == 0 || q.listedAll {
		return nil
	}
	given := map[*proof.Names]bool{}
	for _, b := range q.present() {
		if r := q.members[b].fresh(); r != nil && r.Also != nil {
			given[r.Names] = true
		} else {
			given[proof.NoNames] = true
		}
	}
	for i, id := range q.names.IDs() {
		if lower, _ := q.sum.Named(i); lower < q.tau || q.list != nil && q.list.Opened(id.Fingerprint(q.bits())) {
			continue
		}
		for names := range given {
			if _, named := names.Index(id); !named {
				ids = append(ids, id)
				break
			}
		}
	}
	return ids
}
