//go:build e2e

package e2e

import (
	"errors"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/ship/oldlogs"
)

// An importingShop has a branch with a note beside its identity.
type importingShop struct {
	node
	hq node
}

func newImportingShop(t *testing.T) *importingShop {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	s := &importingShop{hq: r.coordinator(0)}
	s.start()
	s.hq.await("b1", client.StateUp)
	return s
}

func (s *importingShop) start() {
	s.node = s.hq.branch("b1", func(config *branch.Config) { config.ProgressFile = s.hq.path("b1" + branch.ProgressSuffix) })
}

// lose restarts the branch without some of its files.
func (s *importingShop) lose(names ...string) {
	s.stop()
	for _, name := range names {
		s.wipe(name)
	}
	s.start()
}

// minutesOf has a request for key in each of some minutes after noon.
func minutesOf(key string, since, until int) []byte {
	return oldLog(key, pastNoon(since), pastNoon(until))
}

func TestALostImportOfSeveralRunsIsMadeAgain(t *testing.T) {
	for _, order := range []string{"import first", "shipper first"} {
		t.Run(order, func(t *testing.T) {
			s := newImportingShop(t)
			old, live := minutesOf("/old", -120, -60), minutesOf("/a", -60, -50)
			must(s.importLogs(map[string][]byte{"a.log.1": old, "a.log": nil}))(t)
			must(s.importLogs(map[string][]byte{"a.log.1": old, "a.log": live[:len(live)-1]}))(t) // its last newline has yet to come
			live = append(live, minutesOf("/b", -50, -40)...)
			must(s.importLogs(map[string][]byte{"a.log.1": old, "a.log": live}))(t)
			live = append(live, minutesOf("/c", -41, -30)...)
			s.check(s.shipOnce(live))
			const all = "exact /old=60 /c=11 /a=10 /b=10"
			s.hq.want("", all)

			s.lose("b1")
			if order == "shipper first" {
				s.check(s.shipOnce(live))
			}
			// The files have other names by now, and a newer one is among them.
			done := must(s.importLogs(map[string][]byte{"x.2.gz": gzipped(old), "x.1.gz": gzipped(live), "x": minutesOf("/new", -20, -10)}))(t)
			if !slices.Equal(done.Left, []string{s.path("x.1.gz"), s.path("x")}) {
				t.Errorf("the import has left %q", done.Left)
			}
			s.check(s.shipOnce(live))
			s.hq.awaitSummary("", all)
		})
	}
}

func TestALostImportStopsWhereItsShipperWentOn(t *testing.T) {
	s := newImportingShop(t)
	whole, live := gzipped(oldLog("/a", daysAgo(5), daysAgo(1))), minutesOf("/b", -10, -9)
	if done, err := s.importLogs(map[string][]byte{"a.log.1.gz": whole[:len(whole)*3/4]}); err == nil || done.Sent == 0 {
		t.Fatalf("with a file cut short: %+v, %v", done, err)
	}
	s.check(os.WriteFile(s.path("a.log.1.gz"), whole, 0o600))
	s.check(s.api.RetireFeed(t.Context(), must(s.api.Imports(t.Context()))(t).Plans[0].Name))
	s.check(s.shipOnce(live))
	s.hq.want("", "exact /a=5760 /b=1")

	s.lose("b1")
	if _, err := s.importLogs(map[string][]byte{"a.log.1.gz": whole}); !errors.Is(err, oldlogs.ErrNotNew) {
		t.Errorf("the import ended with %v", err)
	}
	s.check(s.shipOnce(live))
	s.hq.awaitSummary("", "exact /a=5760 /b=1")
}

func TestAnImportKnowsGrownFilesThatStartWithOneLine(t *testing.T) {
	s := newImportingShop(t)
	files := func(until int) map[string][]byte {
		check := minutesOf("/health", -60, -59)
		return map[string][]byte{"a.log": slices.Concat(check, minutesOf("/a", -59, until)), "b.log": slices.Concat(check, minutesOf("/b", -59, until))}
	}
	must(s.importLogs(files(-49)))(t)
	s.lose("b1")
	must(s.importLogs(files(-39)))(t)
	s.hq.awaitSummary("", "exact /a=20 /b=20 /health=2")
}

func TestAnImportThatSentNothingBindsNoFiles(t *testing.T) {
	s := newImportingShop(t)
	whole := gzipped(slices.Repeat(minutesOf("/a", -90, -89), 9000))
	if done, err := s.importLogs(map[string][]byte{"a.log.1.gz": whole[:len(whole)-4]}); err == nil || done.Sent != 0 {
		t.Fatalf("with a file cut short: %+v, %v", done, err)
	}
	must(s.importLogs(map[string][]byte{"a.log.2": minutesOf("/b", -120, -110), "a.log.1.gz": whole}))(t)
	s.hq.want(inMinutes(-120, 0), "exact /a=9000 /b=10")
}

// An earlier release saved no plan.
func TestAnImportWithNoPlanGainsOneOnlyFromItsOwnBytes(t *testing.T) {
	s := newImportingShop(t)
	text := minutesOf("/a", -60, -52)
	grown := map[string][]byte{"a.log": slices.Concat(text, minutesOf("/b", -52, -40))}
	must(s.importLogs(map[string][]byte{"a.log": text}))(t)
	s.lose("b1/imports", "b1"+branch.ProgressSuffix+".imports")
	if done, err := s.importLogs(grown); err == nil || done.Sent > 0 {
		t.Fatalf("an import with another last batch ended with %+v, %v", done, err)
	}
	must(s.importLogs(map[string][]byte{"a.log": text}))(t)
	must(s.importLogs(grown))(t)
	s.hq.awaitSummary("", "exact /b=12 /a=8")
}

func TestAnImportTakesNoOlderFileLater(t *testing.T) {
	s := newImportingShop(t)
	files := map[string][]byte{"a.log.1": minutesOf("/a", -60, -50)}
	must(s.importLogs(files))(t)
	files["a.log.2"] = minutesOf("/b", -70, -60)
	if _, err := s.importLogs(files); !errors.Is(err, oldlogs.ErrNotNew) {
		t.Errorf("the import ended with %v", err)
	}
	s.hq.want(inMinutes(-120, 0), "exact /a=10")
}

// The second run adds a line that is no newer than the first run's last. The disk goes back to between
// the two, so a new shipper reads that line, and the import's rerun has it too.
func TestAShipperAndALostRunOfAnImportShareNoLateLine(t *testing.T) {
	for _, first := range []string{"the shipper", "the import"} {
		t.Run(first+" sends first", func(t *testing.T) {
			r := newRig(t, 1, "b1")
			r.setMinute(1)
			noted := func(config *branch.Config) { config.ProgressFile = r.path("b1" + branch.ProgressSuffix) }
			b := r.branch("b1", noted)
			text := oldLog("/a", pastNoon(-60), pastNoon(-7))
			must(b.importLogs(map[string][]byte{"a.log": text}))(t)
			b.stop()
			r.copyDir("copy", "b1")
			b = r.branch("b1", noted)
			text = append(text, oldLog("/late", pastNoon(-8), pastNoon(-7))...)
			files := map[string][]byte{"a.log": text}
			must(b.importLogs(files))(t)
			b.stop()
			r.copyDir("b1", "copy")
			b = r.branch("b1", noted)

			if first == "the shipper" {
				b.check(b.shipOnce(text))
				if done, err := b.importLogs(files); !errors.Is(err, oldlogs.ErrNotNew) || done.Sent > 0 {
					t.Errorf("the import ended with %+v, %v", done, err)
				}
				return
			}
			// The shipper has heard of the first run alone by the time that it sends.
			held, rerun := b, sync.OnceFunc(func() { must(b.importLogs(files))(t) })
			held.api = must(client.New(client.Config{Servers: []string{b.url}, Transport: beforePosts(rerun)}))(t)
			b.check(held.shipOnce(text))
			r.coordinator(0).wantGap("", "/a=53", "/late=1")
		})
	}
}
