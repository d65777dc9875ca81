package ship

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

// start makes sure that the outbox knows of every batch that the branch has from this log.
func (s *shipper) start(ctx context.Context) error {
	l := s.outbox
	producer, known := l.Producer, l.Last
	if producer == "" {
		producer = s.Name
	} else if name := producer[:strings.LastIndex(producer, ".")]; name != s.Name {
		return refusal{fmt.Errorf("the outbox in %s is of the log named %q, not %q: give each log a folder of its own", s.Dir, name, s.Name)}
	}
	expected, err := s.Client.ExpectedBatch(ctx, producer)
	if err != nil {
		return err
	}
	others, err := s.namesakes(ctx)
	if err != nil {
		return err
	}
	strangers := l.strangers(others)
	resumes := (len(strangers) > 0 || l.isOlder(others)) && s.mayResume(others)
	outdated := expected-1 > known || len(strangers) > 0
	if outdated && slices.ContainsFunc(others.Senders, func(sender string) bool { return sender != l.Sender }) {
		return refusal{fmt.Errorf("a shipper of another log is running as %q: give this one another --name", s.Name)}
	} else if outdated && !s.FromEnd && !resumes {
		return s.unknownLines()
	}
	if s.claim(outdated || l.Producer == "") {
		return refusal{fmt.Errorf("another shipper is reading %s as %q, so its lines would count twice: stop that one first", s.Log, s.Name)}
	}
	if resumes {
		err = s.resume(others.Bookmark)
	}
	if errors.Is(err, errNoBookmark) && outdated {
		return s.unknownLines()
	} else if errors.Is(err, errNoBookmark) {
		// This outbox's batches have none of the backup's lines, so they may follow it.
		s.Logger.Warn("the branch has been restored from an older backup, whose bookmark does not fit the files; the lines between the two backups are not counted")
		if l.OthersOnce == nil {
			l.OthersOnce = l.OthersUpTo
		}
		l.OthersUpTo, l.Missed = others.Batches, true
		if err := l.commit(nil); err != nil {
			return err
		}
	} else if err != nil {
		return err
	} else if resumes {
		// Lines that this outbox has sent will be sent again, so it is a stranger to itself if its batches come back.
		l.Producer, l.Others, l.OthersUpTo, l.Unacquainted, l.Missed, l.Doubted = "", nil, others.Batches, false, true, false
		l.OthersOnce, l.SkippedAt = nil, nil
		if err := l.beginAgain(s.newProducer(), nil); err != nil {
			return err
		}
		s.Logger.Warn("the branch has been restored from a backup of an earlier outbox; going on from where that ends")
	} else if outdated || l.Producer == "" {
		if err := s.takeUp(); err != nil {
			return err
		}
		// The flag may be left over from the first run, so it does not show that a person has given up these lines.
		l.Missed, l.Doubted = l.Missed || outdated, false
		if l.Producer == "" || len(strangers) > 0 {
			l.Unacquainted = outdated && len(strangers) == 0 && others.Counters == nil // a branch of an earlier build names none
			for _, stranger := range strangers {
				if l.SkippedAt == nil {
					l.SkippedAt = map[string]uint64{}
				}
				l.SkippedAt[stranger] = others.Batches[stranger]
			}
			// Another outbox has counted some of the lines in this one's batches, so none of those may be sent again.
			err = l.beginAgain(s.newProducer(), strangers)
		} else {
			l.Last = expected - 1
			err = l.commit(nil, l.cursors...)
		}
		if err != nil {
			return err
		}
	}
	// This also has the branch check the counters, before any batch is bound to them.
	if err := s.announce(ctx); err != nil {
		return err
	}
	s.Logger.Info("shipping", "log", s.Log, "producer", l.Producer, "last_batch", l.Last)
	s.started = true
	return nil
}

func (s *shipper) newProducer() string { return s.Name + "." + strings.ToLower(rand.Text()[:8]) }

// namesakes asks who else has used the name. An outbox that has no list of the others yet takes those that the
// branch has beside its own batches, or any if it has sent no lines itself.
func (s *shipper) namesakes(ctx context.Context) (client.Namesakes, error) {
	l := s.outbox
	found, err := s.Client.Namesakes(ctx, s.Name)
	s.room = found.Room
	if err == nil && l.Unacquainted && len(found.Producers) > 0 && (l.Last <= 1 || slices.Contains(found.Producers, l.Producer)) {
		l.Others, l.Unacquainted = found.Producers, false
		err = l.commit(nil)
	}
	return found, err
}

func (s *shipper) unknownLines() error {
	return refusal{fmt.Errorf("the branch has counted lines of %q that the outbox in %s does not know of. "+
		"If this is another log, give it another --name. If the outbox was lost or rolled back, or the branch was restored from a backup older than it, "+
		"give --from-end to skip what the files hold now, since some of it would count twice", s.Name, s.Dir)}
}

// checkAlone refuses to go on beside the batches of an outbox that this one does not know, since they may be of the same lines.
// It must pass before lines go to a branch that may have been restored. The first batch never has any, so that
// is at each new epoch and before each replay. Another outbox can also begin at any time, so
// it is repeated with the heartbeat and after each failure. The branch refuses a batch if what this check saw has changed since.
func (s *shipper) checkAlone(ctx context.Context) error {
	others, err := s.namesakes(ctx)
	if err != nil {
		return err
	}
	if strangers := s.outbox.strangers(others); (len(strangers) > 0 || s.outbox.isOlder(others)) && s.mayResume(others) {
		s.started, s.settled = false, false
		return errRestored
	} else if len(strangers) > 0 {
		return s.unknownLines()
	}
	s.alone, s.seen = time.Now(), others.Seen(s.outbox.Producer)
	return nil
}

// takeUp checks that the log exists before the outbox is tied to it, which catches a mistyped path. With FromEnd
// it moves every cursor to the end of its file, without saving any.
func (s *shipper) takeUp() error {
	inventory, err := newInventory(s.source, s.outbox)
	if err != nil {
		return err
	}
	defer inventory.close()
	inventory.parser = s.parser
	if !s.FromEnd {
		return nil
	}
	for _, f := range inventory.files {
		if len(f.head) == 0 {
			continue
		}
		c, err := inventory.cursorFor(f)
		if errors.As(err, new(*doubt)) {
			c = newCursor(f)
		} else if err != nil {
			return err
		}
		if err := s.skip(f, c); err != nil {
			return err
		}
	}
	return cmp.Or(inventory.unreadable, s.source.checkStill(inventory.series))
}

// announce leaves the empty batch under the bare name. A restored branch waits to hear it again.
func (s *shipper) announce(ctx context.Context) error {
	if _, err := s.fitCounters(ctx); err != nil {
		return err
	}
	branch, err := s.Client.Namesakes(ctx, s.Name)
	if err != nil {
		return err
	}
	// Every outbox must send the same batch, so it names the counter that a branch never loses. A batch
	// with one that the branch lacks is refused instead.
	counters := s.parser.Counters
	if !slices.ContainsFunc(counters, func(counter string) bool { return !slices.Contains(branch.Counters, counter) }) {
		counters = branch.Counters[:1]
	}
	receipt, err := s.Client.Deliver(ctx, client.Delivery{Producer: s.Name, Number: 1, Batch: client.NewBatch(counters...), Retrying: s.failed})
	if err == nil {
		err = s.checkAlone(ctx)
	}
	if err == nil {
		s.epoch = receipt.Epoch
	}
	return err
}
