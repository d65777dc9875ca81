package coordinator

// An answer rests on the roster, the revocations and the marks. This file sees to it that the first
// two are not known to be out of date, and that all three are on disk before the answer leaves.

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/httpapi"
	"github.com/fernway/treetop/internal/roster"
	"github.com/fernway/treetop/internal/schedule"
)

const (
	// A branch may show a change a moment before etcd does, so an outdated coordinator waits for catchUpPatience before it refuses.
	catchUpPatience = 2 * time.Second
	// A question waits up to readPatience for etcd to be read. If that fails it goes ahead, and tries again every rereadEvery.
	readPatience, rereadEvery = 2 * time.Second, time.Second
	// A question that has waited for refusalPatience is not refused for its cost, since a 429 comes at once.
	refusalPatience = 500 * time.Millisecond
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
// Until the coordinator is ready, the branches have not had their chance to show that those are out of date.
func (n *Node) current(handler httpapi.Handler) httpapi.Handler {
	return n.plain(func(w http.ResponseWriter, r *http.Request) error {
		if err := n.awaitReady(r.Context(), questionPatience); err != nil {
			return err
		}
		if err := n.awaitCurrent(r.Context(), catchUpPatience); err != nil {
			return err
		}
		return handler(w, r)
	})
}

// enforceNews puts the ledger's rules in force, also for the answers that were kept, and returns the channel of the next news.
func (n *Node) enforceNews() <-chan struct{} {
	n.enforcing.Lock()
	defer n.enforcing.Unlock()
	news := n.ledger.News()
	if rules := n.ledger.Rules(n.config.Identity.Authority()); rules != n.enforced {
		n.fleet.Enforce()
		n.engine.Outdate()
		n.enforced = rules
	}
	return news
}

// hasReadSince reports whether the ledger has read the roster and revocations as they were stored at some time after t.
// Without etcd nobody else stores any.
func (n *Node) hasReadSince(t time.Time) bool {
	last := n.lastRead.Load()
	return n.shared == nil || last != nil && last.After(t)
}

// readSince tries to make hasReadSince true. Questions that call it together share one read.
func (n *Node) readSince(ctx context.Context, t time.Time) bool {
	select {
	case n.reading <- struct{}{}:
		defer func() { <-n.reading }()
	case <-ctx.Done():
		return false
	}
	if began := time.Now(); !n.hasReadSince(t) && n.ledger.Reread(ctx) == nil {
		n.lastRead.Store(&began)
	}
	return n.hasReadSince(t)
}

// readFirst has etcd read for a question that has just arrived, so that any news during its rounds is of a change that it need not see.
// While etcd is down, questions do not wait for that.
func (n *Node) readFirst(ctx context.Context, arrived time.Time) {
	if n.hasReadSince(arrived) || n.readsFail.Load() {
		return
	}
	read, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	if !n.readSince(read, arrived) && ctx.Err() == nil {
		n.readsFail.Store(true)
	}
}

// retryReads finds out when questions can wait for etcd again.
func (n *Node) retryReads(ctx context.Context) {
	for ctx.Err() == nil {
		if began := time.Now(); n.readsFail.Load() && n.readSince(ctx, began) && time.Since(began) < readPatience {
			n.readsFail.Store(false)
		}
		select {
		case <-ctx.Done():
		case <-time.After(rereadEvery):
		}
	}
}

// isOvertaken waits until ctx ends, or until it is clear that a question has missed a change that may have been
// confirmed before it arrived. Any news may be of such a change until the question is upToDate: the store has been read since it arrived.
func (n *Node) isOvertaken(ctx context.Context, arrived time.Time, upToDate bool, news <-chan struct{}) bool {
	for {
		select {
		case <-ctx.Done():
			return !upToDate && n.ledger.News() != news
		case <-time.After(rereadEvery):
			upToDate = upToDate || n.readSince(ctx, arrived) && n.ledger.News() == news
		case <-news:
			if !upToDate {
				return true
			}
			// If the store lacks what a branch has shown, reading it has proved nothing. A stamp that is shown during the read may be of a later change.
			news = n.ledger.News()
			shown := n.ledger.Doubts()
			if len(shown) > 0 && n.readSince(ctx, time.Now()) && slices.ContainsFunc(n.ledger.Doubts(), func(s roster.Stamp) bool { return slices.Contains(shown, s) }) {
				return true
			}
		}
	}
}

// errOvertaken ends a question that could only be answered by starting again, with more than three round trips in all.
var errOvertaken = httpapi.Laterf(http.StatusServiceUnavailable, "%v, or were when the question began: ask again", roster.ErrOutdated)

// vouched returns what ask answers under a roster and revocations that are current, once the marks that it raised are saved.
func vouched[A any](ctx context.Context, n *Node, q schedule.Question, ask func(context.Context, *schedule.Question) (A, error)) (none A, _ error) {
	arrived := time.Now()
	n.readFirst(ctx, arrived)
	var upToDate bool
	var news <-chan struct{}
	for news == nil || n.ledger.Outdated() != nil {
		if err := n.awaitCurrent(ctx, catchUpPatience); err != nil {
			return none, err
		}
		upToDate = n.hasReadSince(arrived)
		news = n.enforceNews()
	}
	q.Admitted = q.Admitted || n.shared != nil && time.Since(arrived) > refusalPatience
	attempt, cancel := context.WithCancel(ctx)
	overtaken := make(chan bool, 1)
	go func() {
		overtaken <- n.isOvertaken(attempt, arrived, upToDate, news)
		cancel()
	}()
	answer, err := ask(attempt, &q)
	cancel()
	if <-overtaken && ctx.Err() == nil {
		return none, cmp.Or[error](n.awaitCurrent(ctx, 0), errOvertaken)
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

// publish puts a change that this coordinator has stored in force, here and at the branches.
func (n *Node) publish(ctx context.Context) {
	n.fleet.Enforce()
	n.fleet.Publish(ctx)
}

// answerApplication has the branches witness a join, and any revocation that it makes, before it is confirmed.
func (n *Node) answerApplication(ctx context.Context, from string, chain []*x509.Certificate, body []byte) (reply []byte, granted bool) {
	before, _ := n.ledger.Stamp()
	reply, granted = n.desk.Answer(ctx, from, chain, body)
	if after, _ := n.ledger.Stamp(); granted && after != before {
		n.publish(ctx)
	}
	return reply, granted
}

func (n *Node) acceptRoster(w http.ResponseWriter, r *http.Request) error {
	var request struct {
		Reason string `json:"reason"`
	}
	if err := readJSON(r, &request); err != nil {
		return err
	}
	if err := n.awaitReady(r.Context(), questionPatience); err != nil {
		return err
	}
	evidence := n.ledger.Outdated()
	lost, err := n.ledger.WriteOff(r.Context())
	if err != nil {
		return n.unsaved(err)
	} else if !lost {
		return httpapi.Problemf(http.StatusConflict, "there is nothing to accept: this coordinator knows of no newer roster or revocations")
	}
	// Publishing can take seconds, in which an edit may make a later version.
	now := n.ledger.Roster()
	n.publish(r.Context())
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
	if len(since) == 0 || string(text) == n.accepted {
		return nil
	}
	if err := n.ledger.Save(ctx); err != nil {
		return err
	}
	if err := roster.ReplaceFile(filepath.Join(n.config.Dir, acceptedFile), text); err != nil {
		return err
	}
	n.accepted = string(text)
	return nil
}

// followAccepted saves the acceptances that this coordinator hears of from etcd or a branch, each second and once more when ctx ends.
func (n *Node) followAccepted(ctx context.Context) {
	for failing := false; ; {
		stopping := ctx.Err() != nil
		err := n.saveAccepted(context.WithoutCancel(ctx))
		if err != nil && !failing {
			n.log.Error("cannot save an accepted loss", "error", err)
		}
		if stopping {
			return
		}
		failing = err != nil
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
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
