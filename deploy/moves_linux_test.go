//go:build e2e

package deploy

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/ship/spool"
)

func TestARestartOfVarnishUnderAFollowedLoggerIsAGap(t *testing.T) {
	t.Parallel()
	s := following(t, "varnish", "")
	before := s.serve("before", 10)
	s.expectCounted(before)
	s.start("varnish")
	eventually(t, func() error { return s.compare(before, client.Incomplete) })
}

func TestARestartOfVarnishInsideAMoveIsAGap(t *testing.T) {
	t.Parallel()
	s := following(t, "varnish", "")
	s.cutMoveShort("systemctl try-reload-or-restart")
	s.start("varnish")
	eventually(t, func() error {
		s.serve("again", 1)
		if !strings.Contains(read(t, s.root+"/var/log/varnish/varnishncsa.log"+spool.MovedSuffix), "/again") {
			return errors.New("varnishncsa has not found the new ring")
		}
		return nil
	})
	s.must(s.machine().Setup(t.Context(), "varnish"))
	s.expectGap()
}

func TestTwoSetUpsAtOnceCountEachRequestOnce(t *testing.T) {
	t.Parallel()
	s := following(t, "varnish", "")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var systemd sync.Mutex
	m := s.machine()
	m.Run = func(ctx context.Context, command ...string) (string, error) {
		systemd.Lock()
		defer systemd.Unlock()
		return s.run(ctx, command...)
	}
	var both errgroup.Group
	v := s.visit("during", 0)
	for range 2 {
		both.Go(func() error { return m.Setup(ctx, "varnish") })
	}
	err := both.Wait()
	v.end()
	s.must(err)
	s.expectCounted(v, s.serve("after", 100))
}

func TestASecondMoveCountsNothingOfTheFirstSpoolAgain(t *testing.T) {
	t.Parallel()
	s := following(t, "varnish", "")
	s.must(s.machine().Setup(t.Context(), "varnish"))
	spooled := s.serve("spooled", 100)
	s.expectCounted(spooled)
	s.must(s.machine().Remove(t.Context(), "varnish"))
	s.write(s.followFile(), "[Service]\nEnvironment=LOG=/var/log/varnish/varnishncsa.log\n")
	s.must(s.machine().Setup(t.Context(), "varnish"))
	s.expectGap()
	s.must(s.compare(spooled, client.Incomplete))
}

func TestAMoveFromAnEmptyLogLosesNothingThatAPausedLoggerOwes(t *testing.T) {
	t.Parallel()
	s := following(t, "varnish", "")
	log := s.root + "/var/log/varnish/varnishncsa.log"
	s.must(os.Rename(log, log+".1"))
	s.signal("varnishncsa", syscall.SIGHUP)
	eventually(t, func() error { return s.shell("test -e " + log) })
	s.signal("varnishncsa", syscall.SIGSTOP)
	owed := s.serve("owed", 100)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := s.machine().Setup(ctx, "varnish"); err == nil || !strings.Contains(err.Error(), "paused") {
		t.Fatalf("the move ended with %v", err)
	}
	s.signal("varnishncsa", syscall.SIGCONT)
	s.must(s.machine().Setup(t.Context(), "varnish"))
	s.expectCounted(owed)
}

func TestAMoveEndsThoughItsLoggerWasStartedByHand(t *testing.T) {
	t.Parallel()
	s := following(t, "varnish", "")
	s.cutMoveShort("systemctl try-reload-or-restart")
	s.start(logger)
	both := s.serve("both", 100)
	eventually(t, func() error {
		if strings.Count(read(t, s.root+"/var/log/varnish/varnishncsa.log"+spool.MovedSuffix), "/both/") < 100 || len(s.look().Last) == 0 {
			return errors.New("a logger has yet to write")
		}
		return nil
	})
	s.must(s.machine().Setup(t.Context(), "varnish"))
	s.expectGap()
	s.must(s.compare(both, client.Incomplete))
}
