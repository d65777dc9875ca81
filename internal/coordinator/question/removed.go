package question

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/sys/textfile"
)

// removedLasts is how long a list of removed branches serves. Another coordinator's last marks of one may come late.
const removedLasts = 10 * time.Second

// A removedBranch may have counted until a time, which is after its LastSeen if the store has since been restored.
type removedBranch struct {
	client.RemovedBranch
	countedUntil int64
}

// removedBranches keeps the branches that may have counted and are off the roster, since finding them reads every mark.
type removedBranches struct {
	mu      sync.Mutex
	version int64
	listed  time.Time
	all     []removedBranch
}

func (r *removedBranches) list(ledger *roster.Ledger, now *answer.Roster) []removedBranch {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Version == r.version && time.Since(r.listed) < removedLasts {
		return r.all
	}
	marks, until := ledger.Marks(), ledger.Unheard()
	for name, mark := range marks {
		if mark.HasCounted() {
			until[name] = max(until[name], mark.Seen)
		}
	}
	for _, entry := range now.Entries {
		delete(until, entry.Name)
	}
	r.version, r.listed, r.all = now.Version, time.Now(), nil
	for _, name := range slices.Sorted(maps.Keys(until)) {
		r.all = append(r.all, removedBranch{client.RemovedBranch{Branch: name, LastSeen: time.Unix(marks[name].Seen, 0).UTC()}, until[name]})
	}
	return r.all
}

// removedFrom returns the branches that an answer's own roster lacks, and whose counts it would have had. Their
// labels went with them, so only a question that names its branches is known not to concern them.
func (svc *Service) removedFrom(q *Request, asked *answer.Roster) (removed []client.RemovedBranch) {
	for label := range q.Where {
		if textfile.Fold(label) == NameLabel {
			return nil
		}
	}
	since := q.Selection.Since
	if q.Before.Since != 0 {
		since = q.Before.Since
	}
	since = max(since, svc.OldestKept())
	for _, b := range svc.removed.list(svc.Ledger, asked) {
		if b.countedUntil >= since {
			removed = append(removed, b.RemovedBranch)
		}
	}
	return removed
}
