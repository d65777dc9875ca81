package ship

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/spool"
	"github.com/fernway/treetop/internal/window"
)

// A history is a world in which each request has a key of its own, and a known true time.
type history struct {
	*world
	random *rand.Rand
	ended  map[string]int64
	files  int
	// saved and putBack are from the last backup.
	saved   []applied
	putBack func()
}

// requests returns the lines of a few new requests, by a clock that is so far ahead.
func (h *history) requests(ahead time.Duration) (text string) {
	for range 1 + h.random.IntN(4) {
		time.Sleep(time.Duration(h.random.IntN(3)) * time.Second)
		key := fmt.Sprint("/", len(h.ended))
		h.ended[key], h.clock, h.tick = time.Now().Unix(), time.Now().Add(ahead), 0
		text += h.lines(key, 1)
	}
	return text
}

// log appends text, and dates the file by the test's clock.
func (h *history) log(text string) {
	h.write(text)
	h.must(os.Chtimes(h.config.Log, time.Time{}, time.Now()))
}

func (h *history) run() {
	h.fleet.CountedUntil = 0
	for _, a := range h.backup() {
		for _, row := range a.rows()[1:] {
			h.fleet.CountedUntil = max(h.fleet.CountedUntil, h.ended[row[0]])
		}
	}
	if h.ship == nil {
		var err error
		h.ship, err = newShipper(h.config)
		h.must(err)
		h.must(h.ship.greet(h.t.Context()))
	}
	h.must(h.poll())
}

func (h *history) nextName() string {
	h.files++
	return fmt.Sprint("-", 20000100+h.files)
}

func (h *history) matching(glob string) (suffixes []string) {
	paths, _ := filepath.Glob(h.path(glob))
	for _, path := range paths {
		suffixes = append(suffixes, strings.TrimPrefix(path, h.config.Log))
	}
	return suffixes
}

type steps map[string]func(*history)

var (
	anyLife = steps{
		"serve":   func(h *history) { h.log(h.requests(0)) },
		"ship":    func(h *history) { h.log(h.requests(0)); h.run() },
		"idle":    func(h *history) { time.Sleep(time.Duration(h.random.IntN(600)) * time.Second) },
		"poll":    (*history).run,
		"kill":    func(h *history) { h.kill() },
		"back up": func(h *history) { h.saved, h.putBack = h.backup(), h.saveOutbox() },
		"restore": func(h *history) { h.restore(h.saved) },
	}
	followedLife = steps{
		"rotate": func(h *history) { h.run(); h.rotate(h.nextName()); h.log(h.requests(0)); h.run() },
		"compress": func(h *history) {
			for _, suffix := range h.matching("-????????") {
				h.compress(suffix)
			}
		},
	}
	anyFaults = steps{
		"lose the outbox": func(h *history) { h.loseOutbox(); h.must(os.Mkdir(h.config.Dir, 0o700)) },
		"old outbox":      func(h *history) { h.putBack() },
		"wrong time":      func(h *history) { h.log(h.requests(time.Hour)) },
		"zeros":           func(h *history) { h.kill(); h.log(string(make([]byte, len(h.requests(0))))) },
	}
	followedFaults = steps{
		"rotate unseen": func(h *history) { h.kill(); h.rotate(h.nextName()); h.log(h.requests(0)) },
		"delete unseen": func(h *history) { h.kill(); h.remove(""); h.reopen(); h.log(h.requests(0)) },
		// A cut before the request shows only to a shipper that sees the piece: see torn_test.go.
		"full disk": func(h *history) { h.log(h.requests(0)[:44+h.random.IntN(40)]) },
		"copytruncate": func(h *history) {
			h.put(h.nextName(), h.content(""))
			h.log(h.requests(0))
			h.truncate()
			h.log(h.requests(0))
		},
		"cp -r": func(h *history) {
			h.kill()
			for _, suffix := range h.matching("*") {
				h.put(".copy", h.content(suffix))
				h.rename(".copy", suffix)
			}
			h.reopen()
		},
	}
	spoolFaults = steps{
		"changed byte": func(h *history) {
			text := h.requests(0)
			h.log(text)
			_, err := spool.Keep(h.config.Log, 1<<20)
			h.must(err)
			disk, err := os.OpenFile(h.config.Log, os.O_WRONLY, 0)
			h.must(err)
			defer disk.Close()
			_, err = disk.WriteAt([]byte("x"), int64(strings.LastIndex(h.content(""), "GET /")+len("GET /")))
			h.must(err)
		},
	}
)

// Each request counts once, or its time is in a gap. Ordinary life has no gap, and no fault outlasts itself.
func TestRandomHistoriesCountEachRequestOnceOrMarkItsTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), inBubble(func(t *testing.T) {
			h := &history{world: newWorld(t), random: rand.New(rand.NewPCG(seed, 0)), ended: map[string]int64{}}
			spooled, faulty := seed%4 == 0, seed%5 != 0
			all, faults := maps.Clone(anyLife), followedFaults
			if spooled {
				h.useSpool()
				faults = spoolFaults
			} else {
				maps.Copy(all, followedLife)
			}
			if faulty {
				maps.Copy(all, anyFaults)
				maps.Copy(all, faults)
			}
			story, names := []string{"ship", "back up"}, slices.Sorted(maps.Keys(all))
			for range h.random.IntN(20) {
				story = append(story, names[h.random.IntN(len(names))])
			}
			t.Logf("spooled: %t; %s", spooled, strings.Join(story, ", "))
			for _, name := range append(story, "ship") {
				all[name](h)
			}
			h.check(faulty)
		}))
	}
}

func (h *history) check(faulty bool) {
	if !faulty {
		h.expectExact()
	}
	h.expectNoneTwice()
	counted, gaps := h.counted(), h.gaps()
	for key, at := range h.ended {
		covers := func(g window.Gap) bool { return g.Since <= at && (g.Until == 0 || at <= g.Until) }
		if counted[key] == 0 && !slices.ContainsFunc(gaps, covers) {
			h.t.Fatalf("%s, of %d, is neither counted nor in the gaps %v", key, at, gaps)
		}
	}
	time.Sleep(2 * time.Minute)
	before := len(h.ended)
	anyLife["ship"](h)
	if got, want := len(h.counted())-len(counted), len(h.ended)-before; got != want || len(h.gaps()) > len(gaps) {
		h.t.Fatalf("%d of %d later requests counted, with the gaps %v", got, want, h.gaps()[len(gaps):])
	}
}
