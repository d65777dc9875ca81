package plan

import (
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

// A Lookup fetches every counter of one key or of item.AllKeys, in one round. It sends the key's id, since a history is dozens of lookups and a key can be long.
type Lookup struct {
	rounds
	id       []byte
	counters int
	replies  []*report.Reply
}

// NewLookup returns a job that looks up a key in a fleet with so many counters.
func NewLookup(fleet Fleet, key string, counters int, branches []Branch) *Lookup {
	return &Lookup{newRounds(fleet, branches), report.LookupOf(fleet.Secret, key), counters, make([]*report.Reply, len(branches))}
}

// Next implements Job.
func (l *Lookup) Next() *Round {
	if l.count > 0 {
		return nil
	}
	return l.begin(l.askAll("lookup", func(int, *member) *Read {
		read := newRead(&wire.Ask{Lookup: l.id}, float64(len(l.id)), float64(l.counters*valueBytes))
		read.Values = l.counters
		return read
	}))
}

// Accept implements Job.
func (l *Lookup) Accept(b int, reply *report.Reply) error {
	l.replies[b] = reply
	return nil
}

// Replies has each branch's snapshot and values, nil for a branch that was lost.
func (l *Lookup) Replies() []*report.Reply { return l.replies }
