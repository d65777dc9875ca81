package plan

// The other counters of a question ride on its reports and lists. Every winner is named or has a
// subtotal, and a subtotal always has them. A name may lack them, where a branch's leaders or a
// threshold of 0 stood in for a report on it. Step 3 then opens its fingerprint too.

import (
	"slices"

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

// sumAlso returns the Result's Also and Unpaired.
func (q *Query) sumAlso() (also [][]proof.Amount, unpaired item.CounterSet) {
	if q.also == 0 {
		return nil, 0
	}
	rows := q.result.Rows()
	ids := make([]item.ID, len(rows))
	for i, row := range rows {
		ids[i] = q.Secret.ID([]byte(row.Key))
	}
	names, bounds := proof.NewNames(slices.Clone(ids)), boundsOf(q.result.Reports)
	also = make([][]proof.Amount, item.MaxCounters)
	for _, counter := range q.also.All() {
		amounts := proof.Also(counter, names, bounds, q.list)
		for _, id := range ids {
			i, _ := names.Index(id)
			also[counter] = append(also[counter], amounts[i])
		}
	}
	for _, r := range q.result.Reports {
		if r != nil {
			unpaired |= r.Unpaired
		}
	}
	return also, unpaired | q.unpaired
}
