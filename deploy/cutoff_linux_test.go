//go:build e2e

package deploy

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/cli/doctor"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
	"github.com/fernway/treetop/internal/ship/cache/squid"
)

func TestASetUpFailsBesideACacheThatSystemdDidNotStart(t *testing.T) {
	t.Parallel()
	for _, cache := range []string{"nginx", "squid"} {
		t.Run(cache, func(t *testing.T) {
			t.Parallel()
			newShop(t, cache).start(cache) // an unrelated one
			s := newShop(t, cache)
			s.start(cache)
			s.serve("before", 1) // nginx listens before it takes the title by which it is found
			m := s.machine()
			m.Run = func(ctx context.Context, command ...string) (string, error) {
				switch strings.Join(command, " ") {
				case "systemctl is-active " + cache:
					return "", errors.New("inactive")
				case "systemctl try-reload-or-restart " + cache:
					return "", nil
				}
				return s.run(ctx, command...)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			if err := m.Setup(ctx, cache); err == nil || !strings.Contains(err.Error(), "has not opened the spool") {
				t.Fatalf("the set-up ended with %v", err)
			}
			s.stop(cache)
			s.open()
			s.expectCounted(s.serve("after", 100))
		})
	}
}

func TestASecondSetUpFailsIfNginxRefusesItsReload(t *testing.T) {
	t.Parallel()
	s := newShop(t, "nginx")
	s.open()
	before := s.serve("before", 10)
	s.spoilReloads()
	s.interruptSetup()
	s.start("nginx")
	after := s.serve("after", 10)
	s.must(s.machine().Setup(t.Context(), "nginx"))
	s.expectCounted(before, after)
}

// namingItsLogLater returns a shop whose Squid named no log at its set-up, and now names the usual one.
func namingItsLogLater(t *testing.T) *shop {
	s := newShop(t, "squid")
	s.write("/etc/squid/conf.d/treetop.conf", "")
	s.open()
	s.write("/etc/squid/conf.d/z.conf", "access_log daemon:"+squidsLog+" combined\n")
	s.start("squid")
	return s
}

func (s *shop) expectEachLoggedOnce() {
	prefix := strings.TrimPrefix(s.serve("once", 10).prefix, "shop.example")
	logged := func() int { return strings.Count(read(s.T, s.root+squidsLog), prefix) }
	eventually(s.T, func() error {
		if logged() < 10 {
			return errors.New("the log lacks requests")
		}
		return nil
	})
	s.stop("squid")
	s.awaitClosed(s.root + squidsLog) // by any second daemon too
	if n := logged(); n != 10 {
		s.Fatalf("requests are logged twice: 10 have %d lines", n)
	}
}

func TestASecondSetUpMendsALogThatSquidWritesTwice(t *testing.T) {
	t.Parallel()
	s := namingItsLogLater(t)
	before := doctor.Squid(s.root+squid.Settings, s.spool)
	s.must(s.machine().Setup(t.Context(), "squid"))
	if after := doctor.Squid(s.root+squid.Settings, s.spool); len(before) != 1 || len(after) != 0 {
		t.Errorf("the doctor finds %v, and after the set-up %v", before, after)
	}
	s.start("squid")
	s.expectEachLoggedOnce()
}

func TestALogThatSquidIsGivenLaterIsWrittenOnce(t *testing.T) {
	if knownbug.Open(t, 2243, "requests are logged twice") {
		return
	}
	namingItsLogLater(t).expectEachLoggedOnce()
}
