package check

import (
	"slices"
	"time"

	"github.com/fernway/treetop/client"
)

// writtenOff checks that an answer names each accepted loss that could have changed it, and no branch that has had none.
func (j *judge) writtenOff(i int) {
	x := j.Exchanges[i]
	_, _, missing := x.scope()
	for _, name := range x.branches() {
		n := node{branchPart, slices.Index(j.Branches, name)}
		named := slices.ContainsFunc(x.coverage().WrittenOff, func(w client.WriteOff) bool { return w.Branch == name })
		if name == j.Rogue {
			continue
		} else if named {
			j.ofExchange(i, AcceptedLoss, j.troubled(n, time.Time{}, x.Received, acceptLoss), "it names a loss of %s that nobody wrote off", name)
			continue
		}
		inWindow := slices.ContainsFunc(missing, func(m client.Missing) bool { return m.Branch == name && m.Lost != nil })
		known := !x.windowed() && !j.Forgetful && slices.ContainsFunc(j.faults[n], func(f *Fault) bool {
			return f.AcceptedBy != nil && f.Ended.Before(x.oldest()) && j.remembers(&Exchange{Coordinator: *f.AcceptedBy, Sent: f.Began, Received: f.Ended}, x)
		})
		if inWindow || known {
			j.ofExchange(i, AcceptedLoss, false, "it does not name the loss of %s that was written off", name)
		}
	}
}
