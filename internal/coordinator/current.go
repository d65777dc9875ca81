package coordinator

// An answer rests on the roster, the revocations and the marks. This file sees to it that the first
// two are not known to be out of date, and that all three are on disk before the answer leaves.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/httpapi"
	"github.com/fernway/treetop/internal/roster"
	"github.com/fernway/treetop/internal/schedule"
)

const (
	// A branch may show a change a moment before etcd does, so an outdated coordinator waits for catchUpPatience before it refuses.
	catchUpPatience = 2 * time.Second
	// A change that another coordinator confirmed before a question arrived is shown by that question's first replies, or by a poll.
	// So a question starts again if such news comes within newsWithin. Later news is of a later change.
	// That time is counted in ticks, so that a pause of this process does not use it up.
	newsWithin, newsTick = 6 * time.Second, 250 * time.Millisecond
)

// awaitCurrent returns a problem if the ledger is outdated, and stays so for patience.
func (n *Node) awaitCurrent(ctx context.Context, patience time.Duration) error {
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		err := n.ledger.Outdated()
		if err == nil {
			return nil
		} else if time.Since(began) >= patience || ctx.Err() != nil {
			return outdated(err)
		}
	}
}

func outdated(err error) error {
	return httpapi.Laterf(http.StatusServiceUnavailable,
		"%v. Ask another, and see that this one reaches etcd, or put back its newest fleet.db. If the newer state is gone for good, run 'treetop accept-roster'", err)
}

// current wraps a route that shows the roster or the revocations, or an answer that was kept.
func (n *Node) current(handler httpapi.Handler) httpapi.Handler {
	return n.plain(func(w http.ResponseWriter, r *http.Request) error {
		if err := n.awaitCurrent(r.Context(), catchUpPatience); err != nil {
			return err
		}
		return handler(w, r)
	})
}

// enforceNews puts in force what other coordinators have changed, and returns the channel of the next news.
func (n *Node) enforceNews() <-chan struct{} {
	n.enforcing.Lock()
	defer n.enforcing.Unlock()
	if news := n.ledger.News(); news != n.enforced {
		n.fleet.Enforce()
		n.enforced = news
	}
	return n.enforced
}

// vouched returns what ask answers under a roster and revocations that are current, once the marks that it raised are saved.
func vouched[A any](ctx context.Context, n *Node, q schedule.Question, ask func(context.Context, *schedule.Question) (A, error)) (none A, _ error) {
	for ticks := newsWithin / newsTick; ; q.Admitted = true {
		if err := n.awaitCurrent(ctx, catchUpPatience); err != nil {
			return none, err
		}
		news := n.enforceNews()
		if n.ledger.Outdated() != nil {
			continue
		}
		attempt, cancel := context.WithCancel(ctx)
		overtaken := make(chan bool)
		go func() {
			for ticks > 0 && attempt.Err() == nil && n.ledger.News() == news {
				select {
				case <-news:
				case <-attempt.Done():
				case <-time.After(newsTick):
				}
				ticks--
			}
			again := ticks > 0 && n.ledger.News() != news
			if again {
				cancel()
			}
			overtaken <- again
		}()
		answer, err := ask(attempt, new(q))
		cancel()
		if <-overtaken && ctx.Err() == nil {
			continue
		} else if err != nil {
			return none, err
		}
		if err := n.awaitCurrent(ctx, catchUpPatience); err != nil {
			return none, err
		}
		if err := n.ledger.Save(ctx); err != nil {
			return none, httpapi.Laterf(http.StatusServiceUnavailable, "this coordinator cannot save how far its branches have got: ask another, and mend this one's disk")
		}
		return answer, nil
	}
}

// publish puts a change that this coordinator has stored in force, here and at the branches.
func (n *Node) publish(ctx context.Context) {
	n.fleet.Enforce()
	n.fleet.Publish(ctx)
}

func (n *Node) acceptRoster(w http.ResponseWriter, r *http.Request) error {
	var request struct {
		Reason string `json:"reason"`
	}
	if err := readJSON(r, &request); err != nil {
		return err
	}
	evidence := n.ledger.Outdated()
	lost, err := n.ledger.WriteOff(r.Context())
	if err != nil {
		return n.unsaved(err)
	} else if !lost {
		return httpapi.Problemf(http.StatusConflict, "there is nothing to accept: this coordinator knows of no newer roster or revocations")
	}
	n.publish(r.Context())
	now := n.ledger.Roster()
	n.log.Warn("an administrator has written off a newer roster or revocations", "by", n.http.Caller(r), "reason", request.Reason, "evidence", evidence, "roster_version", now.Version)
	return httpapi.WriteJSON(w, client.AcceptedRoster{Version: now.Version, Branches: len(now.Entries), Revocations: len(n.ledger.Revocations())})
}

// acceptedFile has, for each branch with an accepted loss, the first generation whose reports hold. The marks say that too,
// but fleet.db may be put back from a backup while the saved views stay, and those may hold reports from before the loss.
const acceptedFile = "accepted.json"

// saveAccepted makes an accepted loss outlast a restart.
func (n *Node) saveAccepted(ctx context.Context) error {
	n.accepting.Lock()
	defer n.accepting.Unlock()
	since := map[string]uint64{}
	for branch, mark := range n.ledger.Marks() {
		if mark.Since > 0 {
			since[branch] = mark.Since
		}
	}
	text, _ := json.Marshal(since) // strings and numbers cannot fail
	if err := n.ledger.Save(ctx); err != nil {
		return err
	}
	return roster.ReplaceFile(filepath.Join(n.config.Dir, acceptedFile), text)
}

// dropVoidViews removes the saved views if the ledger has forgotten an accepted loss, and so cannot tell which of their reports hold.
func (n *Node) dropVoidViews() error {
	path := filepath.Join(n.config.Dir, acceptedFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var since map[string]uint64
	void := err != nil || json.Unmarshal(text, &since) != nil
	for branch, generation := range since {
		void = void || n.ledger.Mark(branch).Since < generation
	}
	if !void {
		return nil
	}
	n.log.Warn("dropping the saved views, which may be from before an accepted loss that fleet.db does not have")
	if err := n.engine.DropSaved(); err != nil {
		return fmt.Errorf("drop saved views: %w", err)
	}
	return os.Remove(path)
}
