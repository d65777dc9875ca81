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
	"sync/atomic"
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
	// A 429 must come within a second, so a question waits beyond refusalPatience only while there are at most mostPatient in all.
	// A crowd of over mostHeld needs more of that second to be admitted, and waits a quarter as long.
	refusalPatience, mostPatient = 400 * time.Millisecond, 4
	// Without etcd, an answer waits for most branches to be heard until footingPatience after its question arrived.
	footingPatience = 8 * time.Second
	// A change waits up to confirmPatience for the other coordinators, beyond its wait for the branches.
	confirmPatience = 5 * time.Second
	checkEvery      = 50 * time.Millisecond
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

// awaitWitnessed is awaitCurrent for a caller that has found the coordinator ready. It may have been so only because it was outdated.
// What mends that may itself be old, so the witnesses then get the rest of their time.
func (n *Node) awaitWitnessed(ctx context.Context, patience time.Duration) error {
	for {
		if err := n.awaitCurrent(ctx, patience); err != nil || !n.fleet.AwaitsLateWitnesses() {
			return err
		}
		if err := n.awaitReady(ctx, questionPatience); err != nil {
			return err
		}
	}
}

// awaitEditable returns nil once the ledger may be offered a roster. One that stays outdated takes only the roster that it lacks.
func (n *Node) awaitEditable(ctx context.Context, patience time.Duration) error {
	if err := n.awaitReady(ctx, patience); err != nil {
		return err
	}
	if err := n.awaitWitnessed(ctx, catchUpPatience); err != nil && n.ledger.Outdated() == nil && n.fleet.AwaitsLateWitnesses() {
		return err
	}
	return nil
}

func outdated(err error) error {
	return httpapi.Laterf(http.StatusServiceUnavailable,
		"%v. Ask another, and see that this one reaches etcd, or stop it, put back its newest fleet.db and start it. If the newer state is gone for good, run 'treetop accept-roster'", err)
}

// current wraps a route that shows the roster or the revocations, or an answer that was kept.
// Until the coordinator is ready, the branches have not had their chance to show that those are out of date.
func (n *Node) current(handler httpapi.Handler) httpapi.Handler {
	return n.plain(func(w http.ResponseWriter, r *http.Request) error {
		if err := n.awaitReady(r.Context(), questionPatience); err != nil {
			return err
		}
		if err := n.awaitSure(r.Context()); err != nil {
			return err
		}
		return handler(w, r)
	})
}

// awaitSure returns nil once the ledger has every change that was confirmed before the call.
func (n *Node) awaitSure(ctx context.Context) error {
	arrived := time.Now()
	n.readFirst(ctx, arrived)
	for {
		f := &footing{arrived: arrived}
		if err := n.takeFooting(ctx, f); err != nil {
			return err
		}
		// Nothing has been built on the footing, so news only calls for another.
		if err := n.awaitFooting(ctx, f); !errors.Is(err, errOvertaken) {
			return err
		}
	}
}

func (n *Node) rules() roster.Rules { return n.ledger.Rules(n.config.Identity.Authority()) }

// enforceNews puts the ledger's rules in force, also for the answers that were kept, and returns the channel of the next news.
func (n *Node) enforceNews() <-chan struct{} {
	n.enforcing.Lock()
	defer n.enforcing.Unlock()
	news := n.ledger.News()
	if rules := n.rules(); rules != n.enforced {
		n.fleet.Enforce()
		n.engine.Outdate()
		n.enforced = rules
	}
	return news
}

// A reading is a read of etcd that has succeeded. news is the ledger's as it ended.
type reading struct {
	began time.Time
	news  <-chan struct{}
}

// hasReadSince reports whether the ledger has read the roster and revocations as they were stored at some time after t.
// Without etcd nobody else stores any, unless the ledger is apart from other coordinators.
func (n *Node) hasReadSince(t time.Time) bool {
	last := n.lastRead.Load()
	return n.shared == nil && !n.ledger.IsApart() || last != nil && last.began.After(t)
}

// readSince tries to make hasReadSince true. Questions that call it together share one read.
func (n *Node) readSince(ctx context.Context, t time.Time) bool {
	select {
	case n.reading <- struct{}{}:
		defer func() { <-n.reading }()
	case <-ctx.Done():
		return false
	}
	if began := time.Now(); n.shared != nil && !n.hasReadSince(t) && n.ledger.Reread(ctx) == nil {
		n.lastRead.Store(&reading{began, n.ledger.News()})
	}
	return n.hasReadSince(t)
}

// readFirst has etcd read for a question that has just arrived, so that any news during its rounds is of a change that it need not see.
// While etcd is down, questions do not wait for that. In a crowd they wait only while a refusal would still be in time.
func (n *Node) readFirst(ctx context.Context, arrived time.Time) {
	if n.hasReadSince(arrived) || n.readsFail.Load() {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		read, cancel := context.WithTimeout(context.WithoutCancel(ctx), readPatience)
		defer cancel()
		if !n.readSince(read, arrived) {
			n.readsFail.Store(true)
		}
	}()
	for {
		select {
		case <-done:
			return
		case <-ctx.Done():
			return
		case <-time.After(checkEvery):
			asking, waited := n.asking.Load(), time.Since(arrived)
			if asking > mostPatient && waited >= refusalPatience || asking > mostHeld && waited >= refusalPatience/4 {
				return
			}
		}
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

// A footing is the roster and revocations on which a question began.
type footing struct {
	arrived time.Time
	stamp   roster.Stamp
	news    <-chan struct{}
	// upToDate means that they have every change that was confirmed before it arrived. Until then, any news may be of such a change.
	upToDate atomic.Bool
	// countsNone is set once its answer turns out to list the whole roster as behind. Branches with old disks then vote too, or a small
	// fleet could not even be told of that. No other answer gets their votes, since its bounds may rest on the reports of a revoked branch.
	countsNone atomic.Bool
}

func (n *Node) areAllBehind(missing []client.Missing) bool {
	return len(missing) == len(n.ledger.Roster().Entries) && !slices.ContainsFunc(missing, func(m client.Missing) bool { return m.Reason != client.Behind })
}

// takeFooting fills in a footing once the ledger is not known to be outdated.
func (n *Node) takeFooting(ctx context.Context, f *footing) error {
	patience := catchUpPatience
	if n.shared == nil {
		// Only a person can end the wait, and after it a 429 would be late.
		patience = 0
	}
	for f.news == nil || n.ledger.Outdated() != nil {
		if err := n.awaitWitnessed(ctx, patience); err != nil {
			return err
		}
		f.upToDate.Store(n.hasReadSince(f.arrived))
		f.stamp, _ = n.ledger.Stamp()
		f.news = n.enforceNews()
	}
	return nil
}

// establish reports whether the footing is up to date: etcd has had no news since the question arrived, or most branches have had none.
func (n *Node) establish(f *footing) bool {
	if f.upToDate.Load() {
		return true
	}
	last := n.lastRead.Load()
	if last != nil && last.began.After(f.arrived) && (last.news == f.news || n.ledger.News() == f.news) ||
		n.mostConcur(f) && n.ledger.Outdated() == nil {
		f.upToDate.Store(true)
	}
	return f.upToDate.Load()
}

func (n *Node) mostConcur(f *footing) bool {
	all, steady := n.fleet.Concurring(f.arrived, f.stamp, f.countsNone.Load())
	return n.ledger.IsMajority(all) && n.ledger.MeetsEveryQuorum(steady)
}

// awaitFooting holds an answer until its footing is established, and returns a problem if it is not in time.
func (n *Node) awaitFooting(ctx context.Context, f *footing) error {
	if n.establish(f) {
		return nil
	}
	// etcd may be back, and nothing else has it read for a question that did not wait for it.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go n.readSince(ctx, f.arrived)
	for n.fleet.Canvass(f.arrived); !n.establish(f); time.Sleep(checkEvery) {
		if n.ledger.News() != f.news {
			return errOvertaken
		} else if ctx.Err() != nil || time.Since(f.arrived) > footingPatience {
			if n.ledger.IsApart() {
				return errApart
			}
			return errNoFooting
		}
	}
	return nil
}

var errNoFooting = httpapi.Laterf(http.StatusServiceUnavailable,
	"this coordinator reaches neither etcd nor most of the branches, so it cannot tell whether its roster or revocations are out of date: ask another, or mend either")

const adviceApart = "start it with --etcd again. If the others are stopped for good, run 'treetop accept-roster --dead-coordinators'"

var errApart = httpapi.Laterf(http.StatusServiceUnavailable,
	"this coordinator runs without --etcd, and its branches cannot show that no other has changed the roster or revocations: ask another, or %s", adviceApart)

// isOvertaken waits until ctx ends, or until it is clear that a question has missed a change that may have been confirmed before it arrived.
func (n *Node) isOvertaken(ctx context.Context, f *footing) bool {
	for news := f.news; ; {
		select {
		case <-ctx.Done():
			return n.ledger.News() != news && !n.establish(f)
		case <-time.After(rereadEvery):
			n.establish(f)
		case <-news:
			if !n.establish(f) {
				return true
			}
			// If the store lacks what a branch has shown, reading it has proved nothing. A stamp that is shown during the read may be of a later change.
			news = n.ledger.News()
			shown := n.ledger.Doubts()
			if len(shown) > 0 && n.readSince(ctx, time.Now()) && slices.ContainsFunc(n.ledger.Doubts(), func(s roster.Evidence) bool { return slices.Contains(shown, s) }) {
				return true
			}
		}
	}
}

// errOvertaken ends a question that could only be answered by starting again, with more than three round trips in all.
var errOvertaken = httpapi.Laterf(http.StatusServiceUnavailable, "%v, or were when the question began: ask again", roster.ErrOutdated)

// vouched returns what ask answers under a roster and revocations that are current, once the marks that it raised are saved.
func vouched[A any](ctx context.Context, n *Node, q schedule.Question, ask func(context.Context, *schedule.Question) (A, error), countsNone func(A) bool) (none A, _ error) {
	n.asking.Add(1)
	defer n.asking.Add(-1)
	f := &footing{arrived: time.Now()}
	n.readFirst(ctx, f.arrived)
	wasOutdated := n.ledger.Outdated() != nil
	if err := n.takeFooting(ctx, f); err != nil {
		return none, err
	}
	if n.shared != nil {
		q.Waited += time.Since(f.arrived)
		q.Admitted = q.Admitted || q.Waited > 2*refusalPatience
	}
	// Its own rounds may not reach most branches, and it must not take a round trip more.
	if !f.upToDate.Load() && (q.Where != nil || q.MaxAge > 0) {
		n.fleet.Canvass(f.arrived)
	}
	attempt, cancel := context.WithCancel(ctx)
	overtaken := make(chan bool, 1)
	go func() {
		overtaken <- n.isOvertaken(attempt, f)
		cancel()
	}()
	answer, err := ask(attempt, &q)
	if err == nil {
		f.countsNone.Store(countsNone(answer))
		err = n.awaitFooting(attempt, f)
	} else if wasOutdated && q.Waited > refusalPatience && errors.Is(err, schedule.ErrBusy) {
		err = errOvertaken
	}
	cancel()
	if failed := <-overtaken && ctx.Err() == nil; failed && n.shared != nil {
		// etcd may be about to bring what a branch has shown. If it does not, the next question is told what to do.
		return none, errOvertaken
	} else if failed {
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

// confirm publishes a change, and succeeds once no coordinator can answer without it. It reports whether only this one's disk knows of it.
func (n *Node) confirm(ctx context.Context) (unwitnessed bool, _ error) {
	n.fleet.Enforce()
	change, _ := n.ledger.Stamp()
	var call int64
	called := make(chan error, 1)
	go func() {
		var err error
		call, err = n.ledger.CallSeats(ctx)
		called <- err
	}()
	n.fleet.Publish(ctx)
	if err := <-called; err != nil {
		n.log.Warn("cannot tell the other coordinators of a change", "error", err)
		return false, unconfirmed("etcd has stopped answering")
	}
	for began := time.Now(); ; time.Sleep(checkEvery) {
		witnesses := n.fleet.Witnesses(change)
		unaware := n.ledger.Unaware(call, witnesses)
		if unaware == 0 {
			return n.shared == nil && len(witnesses) == 0, nil
		} else if ctx.Err() != nil || time.Since(began) > confirmPatience {
			n.log.Warn("a change is in force here, but not confirmed", "coordinators_out_of_reach", unaware)
			if n.ledger.Trouble() != nil {
				return false, unconfirmed("this coordinator cannot write to its disk or to etcd, and too few branches have heard of it")
			}
			return false, unconfirmed("another coordinator is down or cut off from etcd, or a disk is full or slow, and too few branches have heard of it " +
				"(if that one is gone for good, run 'treetop accept-roster --dead-coordinators')")
		}
	}
}

func unconfirmed(why string) error {
	return httpapi.Laterf(http.StatusServiceUnavailable,
		"the change is stored, and in force at every coordinator that reaches etcd, but it is not confirmed: %s. Send it again once that is mended", why)
}

// answerApplication has the branches witness a join, and any revocation that it makes, before it is confirmed.
func (n *Node) answerApplication(ctx context.Context, from string, chain []*x509.Certificate, body []byte) (reply []byte, granted bool) {
	before, _ := n.ledger.Stamp()
	reply, granted = n.desk.Answer(ctx, from, chain, body)
	switch after, _ := n.ledger.Stamp(); {
	case granted && after.Revocations != before.Revocations:
		// The grant stands even if this fails, and is logged: the confirmation may need this very branch as a witness.
		_, _ = n.confirm(ctx)
	case granted && after != before:
		n.publish(ctx)
	}
	return reply, granted
}

func (n *Node) acceptRoster(w http.ResponseWriter, r *http.Request) error {
	var request struct {
		Reason           string `json:"reason"`
		DeadCoordinators bool   `json:"dead_coordinators"`
	}
	if err := readJSON(r, &request); err != nil {
		return err
	}
	if err := n.awaitReady(r.Context(), questionPatience); err != nil {
		return err
	}
	if request.DeadCoordinators {
		return n.acceptDeaths(w, r, request.Reason)
	}
	evidence := n.ledger.Outdated()
	lost, err := n.ledger.WriteOff(r.Context(), n.config.Identity.StolenAuthorities()...)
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

// acceptDeaths stops changes from waiting for the coordinators that give no sign of life.
func (n *Node) acceptDeaths(w http.ResponseWriter, r *http.Request, reason string) error {
	call, err := n.ledger.CallSeats(r.Context())
	if err != nil {
		return n.unsaved(err)
	}
	for began := time.Now(); n.ledger.Unaware(call, nil) > 0 && time.Since(began) < confirmPatience; {
		time.Sleep(checkEvery)
	}
	ended, err := n.ledger.EndSeats(r.Context(), call)
	if err != nil {
		return n.unsaved(err)
	} else if ended == 0 {
		return httpapi.Problemf(http.StatusConflict, "there is nothing to accept: every coordinator that has not been stopped is running")
	}
	n.log.Warn("an administrator has declared the silent coordinators dead", "by", n.http.Caller(r), "reason", reason, "seats", ended)
	now := n.ledger.Roster()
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

// followAccepted saves the acceptances that this coordinator hears of from etcd or a branch, and whom it has heard, each second and once more when ctx ends.
func (n *Node) followAccepted(ctx context.Context) {
	for failing := false; ; {
		stopping := ctx.Err() != nil
		err := n.saveAccepted(context.WithoutCancel(ctx))
		if err == nil {
			err = n.saveHeard(context.WithoutCancel(ctx))
		}
		if err != nil && !failing {
			n.log.Error("cannot save an accepted loss, or which certificates were heard", "error", err)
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
