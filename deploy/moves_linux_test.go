//go:build e2e

package deploy

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/spool"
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
