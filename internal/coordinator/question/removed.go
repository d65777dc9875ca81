package question

import (
	"cmp"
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

// removedBranches keeps the branches that have counted and are off the roster, since finding them reads every mark.
type removedBranches struct {
	mu      sync.Mutex
	version int64
	listed  time.Time
	all     []client.RemovedBranch
}

func (r *removedBranches) list(ledger *roster.Ledger, now *answer.Roster) []client.RemovedBranch {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Version == r.version && time.Since(r.listed) < removedLasts {
		return r.all
	}
	marks := ledger.Marks()
	for _, entry := range now.Entries {
		delete(marks, entry.Name)
	}
	r.version, r.listed, r.all = now.Version, time.Now(), nil
	for name, mark := range marks {
		if mark.HasCounted() {
			r.all = append(r.all, client.RemovedBranch{Branch: name, LastSeen: time.Unix(mark.Seen, 0).UTC()})
		}
	}
	slices.SortFunc(r.all, func(a, b client.RemovedBranch) int { return cmp.Compare(a.Branch, b.Branch) })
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
		// A store that was put back does not know whom it heard after its backup.
		if max(b.LastSeen.Unix(), svc.Restored.Unix()) >= since {
			removed = append(removed, b)
		}
	}
	return removed
}
