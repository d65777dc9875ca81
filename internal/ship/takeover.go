package ship

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

// An outbox can be lost or go back, and a branch can be restored from the time of another outbox.
// The branch then has batches that this outbox does not know, and they may hold the same lines as
// its own. So each outbox sends as a producer of its own, NAME.RANDOM, and only while the branch has
// exactly the other batches of that name that it had when the producer began. The branch checks
// that with each batch.
//
// Otherwise the outbox takes over as a new producer, whose first batch is a gap. It keeps only the
// batches after the last that may share a line's time with the branch, which knows those times from
// the bookmark of its newest batch. If those are just its own, and the branch has none of them, it keeps
// its name: the branch may owe them, as when a backup is restored on a new machine.

const (
	bookmarkFormat = "2 %d %x"
	skippedFormat  = " %d %d"
	// shunnedMark comes last, before the counters that the shipper leaves to another producer.
	shunnedMark = " but "
	// bookmarkFormat1 is that of outboxes before version 5: a place, and one or two times in milliseconds.
	bookmarkFormat1 = "1 %d %d %x %d %d"
	takeoverGap     = "the shipper's outbox was lost, or does not match the branch"
)

// bookmark returns "" for a batch that was not made by this version of the outbox.
func (st state) bookmark(l label) string {
	if l.Tag == 0 {
		return ""
	}
	all := dates{l.Latest, st.Position.Skipped}.with(dates{st.OthersLatest, st.OthersSkipped})
	text := fmt.Sprintf(bookmarkFormat, all.latest, l.Tag)
	var end string
	if len(st.Shunned) > 0 {
		end = shunnedMark + strings.Join(st.Shunned, " ")
	}
	for _, p := range all.skipped {
		if longer := text + fmt.Sprintf(skippedFormat, p[0], p[1]); !p.IsZero() && len(longer+end) <= client.MaxBookmarkBytes {
			text = longer
		}
	}
	return text + end
}

func parseBookmark(text string) (d dates, tag uint64, ok bool) {
	rest := strings.NewReader(text)
	_, err := fmt.Fscanf(rest, bookmarkFormat, &d.latest, &tag)
	for ok = err == nil; err == nil; {
		var from, to int64
		_, err = fmt.Fscanf(rest, skippedFormat, &from, &to)
		d.skipped.add(from, to)
	}
	return d, tag, ok
}

// datesOf returns those of the lines that a branch has under the shipper's name, if its bookmark tells.
func datesOf(branch client.Namesakes) (_ dates, known bool) {
	if d, _, ok := parseBookmark(branch.Bookmark); ok {
		return d, true
	}
	var place uint64
	var latest, ahead int64
	_, _ = fmt.Sscanf(branch.Bookmark, bookmarkFormat1, &place, &place, &place, &latest, &ahead) // what it lacks stays 0
	// Those times may be of requests' starts. They had ended by their arrival.
	return dates{latest: max(latest/1000, ahead/1000, branch.CountedUntil)}, latest > 0
}

// mayRepeat reports whether a batch may have a line that is among others.
func (st state) mayRepeat(l label, others dates) bool {
	if l.Tag == 0 {
		return l.Earliest <= others.latest
	}
	return others.meets(dates{l.Latest, st.Position.Skipped}, l.Earliest)
}

// wholeUntil returns the Unix time up to which a branch, which may be nil, has the log's lines or
// their gaps from earlier outboxes, or 0. The newest line may be from the future, but no count is placed there.
func wholeUntil(branch *client.Namesakes) int64 {
	if branch == nil {
		return 0
	}
	theirs, _, marked := parseBookmark(branch.Bookmark)
	if !marked {
		return 0
	}
	return max(min(theirs.latest, branch.CountedUntil)-disorder, 0)
}

// firstBatch has no lines, so any branch may be sent it.
func (st sending) firstBatch(counter string) *client.Batch {
	b := client.NewLogBatch(0, counter)
	if st.TookOver != 0 {
		b.AddGap(timeOf(st.GapSince), timeOf(st.TookOver), takeoverGap)
	}
	return b
}

// check makes sure that the branch has no batch of this name that the outbox does not know of.
func (s *sender) check(ctx context.Context) error {
	branch, err := s.ask(ctx)
	if err != nil {
		return err
	}
	if !slices.Equal(branch.Counters, s.branch.Counters) {
		s.idle = 0
	}
	st := s.outbox.current()
	others := othersThan(st.Producer, branch)
	if !st.allowsFor(others, branch) || !s.knowsOwn(st, branch) {
		return s.takeOver(ctx)
	}
	if st.Others == nil {
		if err := s.outbox.update(func(next *sending) { next.Others, next.CountedBefore = others, branch.CountedUntil }); err != nil {
			return err
		}
	}
	if s.checked.IsZero() && !s.Once {
		s.report(ctx) // a backlog may follow
	}
	s.branch, s.checked = branch, time.Now()
	return nil
}

// keepToBranch has the outbox remember the first branch that it meets, and refuses one of another name.
// That would pass for a lost disk, and be sent the first one's counts. Nor can the outbox go on from
// what it has sent, since nothing says which of the two served the lines after that.
// The same name in another fleet is the same shop, and is sent everything.
func (s *sender) keepToBranch(branch client.Namesakes) error {
	switch st, name := s.outbox.current(), branch.Branch; {
	case name == "" || name == st.Branch:
		return nil
	case st.isBlank() || st.Branch == "" && (name == s.SentTo || st.mayBeOf(branch)):
		return s.outbox.update(func(next *sending) { next.Branch = name })
	case st.Branch == "":
		// A replaced disk learns of its loss from a coordinator, which ends the wait.
		err := fmt.Errorf("the branch knows nothing of what this outbox has sent: check --server, or if those requests are its own, give --sent-to %s", name)
		if st.hasRival(branch) {
			return stray{err}
		}
		return needsFlag{err}
	default:
		folder, _ := filepath.EvalSymlinks(s.Dir) // systemd would only make its link again
		err := fmt.Errorf("the outbox is another branch's: %s has the requests of the branch %q, and this branch is %q: check --server. "+
			"If the machine has changed its name, move that folder away, and also %s and its rotated files, and have the cache open a new log",
			cmp.Or(folder, s.Dir), st.Branch, name, s.Log)
		if st.hasRival(branch) {
			return stray{err}
		}
		return refusal{err}
	}
}

// mayBeOf reports whether an outbox with no name has sent no line yet, or is known to a branch.
func (st sending) mayBeOf(branch client.Namesakes) bool {
	isKnown := func(producer string) bool { return branch.Batches[producer] > 0 || branch.Lost[producer] > 0 }
	// The first batch has no lines, and the last may never have been sent.
	offered := st.Offered - st.Base
	isNew := offered <= 1 && st.TookOver == 0 || offered <= 2 && slices.Contains(branch.Begun, st.Producer)
	return isNew || isKnown(st.Producer) || slices.ContainsFunc(slices.Collect(maps.Keys(st.Others)), isKnown)
}

func othersThan(producer string, branch client.Namesakes) map[string]uint64 {
	others := map[string]uint64{}
	maps.Copy(others, branch.Batches)
	delete(others, producer)
	return others
}

// allowsFor reports whether the other producers' batches are those that this one began beside.
// A branch that knows that it has lost some needs no gap for them, and a restore may yet bring them back.
func (st sending) allowsFor(others map[string]uint64, branch client.Namesakes) bool {
	if st.Others == nil {
		return len(others) == 0 || branch.Batches[st.Producer] > 0
	}
	others = maps.Clone(others)
	for producer, last := range st.Others {
		if branch.Lost[producer] >= last {
			others[producer] = max(others[producer], last)
		}
	}
	return maps.Equal(st.Others, others)
}

// knowsOwn reports whether the branch's last batch of this producer is the outbox's, as far as can be told.
func (s *sender) knowsOwn(st state, branch client.Namesakes) bool {
	last := branch.Batches[st.Producer]
	if last > st.Offered-st.Base {
		return false
	}
	_, tag, marked := parseBookmark(branch.Bookmark)
	if last == 0 || !marked {
		return true
	}
	ours, err := s.outbox.get(st.Base + last)
	return err != nil || ours.Tag == tag
}

// takeOver makes the outbox a new producer that has sent nothing.
func (s *sender) takeOver(ctx context.Context) error {
	branch, err := s.ask(ctx)
	if err != nil {
		return err
	}
	if err := s.mayTakeOver(branch); err != nil {
		return err
	}
	s.reader.allowForOthers(branch)
	// The branch's batches can hold only lines that are in the log by now.
	s.outbox.setForfeit(true)
	defer s.outbox.setForfeit(false)
	if err := s.reader.catchUp(ctx); err != nil {
		return err
	}
	st := s.outbox.current()
	theirs, marked := datesOf(branch)
	if len(branch.Batches) == 0 {
		theirs.latest, marked = -1, true
	} else if !marked {
		theirs.latest = max(st.Latest, time.Now().Unix())
	}
	dropped := st.Last
	for ; marked && dropped > 1; dropped-- {
		if b, err := s.outbox.get(dropped); errors.Is(err, client.ErrGone) || err == nil && st.mayRepeat(b.label, theirs) {
			break
		} else if err != nil {
			return err
		}
	}
	others := othersThan("", branch)
	keepsName := dropped == st.Base+1 && st.Offered > st.Base && st.Others != nil && others[st.Producer] == 0 && !st.allowsFor(others, branch)
	if keepsName { // its first batch must stay as it was
		if err := s.reader.addGap(ctx, gap{timeOf(wholeUntil(&branch)), takeoverGap}); err != nil {
			return err
		}
	}
	err = s.outbox.update(func(next *sending) {
		if keepsName {
			next.Others, next.OthersLatest, next.OthersSkipped = others, theirs.latest, theirs.skipped
			return
		}
		*next = sending{
			Branch: next.Branch, Producer: newProducer(s.Name), Base: dropped - 1, Offered: dropped, fleetRules: next.fleetRules, Shunned: next.Shunned,
			FormerNames: next.FormerNames,
			Others:      others, OthersLatest: theirs.latest, OthersSkipped: theirs.skipped, TookOver: time.Now().Unix(), GapSince: wholeUntil(&branch),
		}
	})
	if err != nil {
		return err
	}
	s.branch, s.checked, s.settled, s.idle = branch, time.Now(), false, 0
	s.gapsFound.Inc()
	s.Logger.Warn("the branch has counted lines that the outbox does not know of; going on after them, with a gap",
		"producer", s.outbox.current().Producer, "kept_batches", st.Last-dropped)
	return nil
}

// hasRival reports whether a shipper of another log keeps the branch fed under this one's name.
func (st state) hasRival(branch client.Namesakes) bool {
	return slices.ContainsFunc(branch.Senders, func(sender string) bool { return sender != st.Sender })
}

// mayTakeOver refuses where the unknown batches are more likely those of a mistake than of a loss.
func (s *sender) mayTakeOver(branch client.Namesakes) error {
	st := s.outbox.current()
	switch own := branch.Batches[st.Producer]; {
	case st.hasRival(branch):
		return refusal{fmt.Errorf("a shipper of another log is running as %q: give this one another --name", s.Name)}
	case s.epoch != "" && own > 0 && !st.allowsFor(othersThan(st.Producer, branch), branch):
		return refusal{fmt.Errorf("another shipper has taken over as %q: stop one of the two, or give it another --name", s.Name)}
	case s.Once && !s.FromEnd && st.Others == nil && st.TookOver == 0:
		return refusal{fmt.Errorf("the branch has counted lines of %q that the outbox in %s does not know of. If this is another log, give it another --name. "+
			"If the outbox was lost, give --from-end to go on without counting those lines twice", s.Name, s.Dir)}
	}
	return nil
}

// addGap puts a gap into the outbox, after the lines that have been read.
func (r *reader) addGap(ctx context.Context, g gap) error {
	b := client.NewLogBatch(0, r.Rules.Counters...)
	b.AddGap(g.since, time.Now(), g.reason)
	r.mu.Lock()
	r.pending = append(r.pending, storedBatch{b, label{Earliest: noLines}})
	r.mu.Unlock()
	return r.catchUp(ctx)
}
