package ship

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/ship/oldlogs"
	"github.com/fernway/treetop/internal/ship/spool"
)

var histories = flag.Uint64("histories", 600, "how many random histories to play")

// A history is a world in which each request has a key of its own, and a known true time.
type history struct {
	*world
	random  *rand.Rand
	ended   map[string]int64
	files   int
	deleted bool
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

// stop stops the shipper as a signal does.
func (h *history) stop() {
	h.run()
	h.ship.reader.stopping.Store(true)
	h.must(h.read())
	h.kill()
}

// boot restarts the machine. A spool's keeper looks at it last thing before, and first thing after.
func (h *history) boot() {
	keep := func() {
		if spool.Is(h.config.Log) {
			_, err := spool.Keep(h.config.Log, 1<<20)
			h.must(err)
		}
	}
	keep()
	h.reboot()
	keep()
	putBack := h.putBack
	h.putBack = func() { putBack(); h.ageOutbox() }
}

// importOld gives the log some rotated files, and imports those that match a glob.
func (h *history) importOld(glob string) {
	for range 1 + h.random.IntN(3) {
		h.log(h.requests(0))
		h.rotate(h.nextName())
	}
	h.log(h.requests(0))
	config := oldlogs.Config{Client: h.config.Client, Rules: h.config.Rules}
	for _, suffix := range h.matching(glob) {
		config.Paths = append(config.Paths, h.path(suffix))
	}
	_, err := oldlogs.Import(h.t.Context(), config)
	h.must(err)
}

// move has a spool take over from the log, as 'treetop spool setup' does.
func (h *history) move() {
	h.stop()
	h.log(h.requests(0))
	h.moveToSpool()
}

type steps map[string]func(*history)

var (
	// A history starts in one of these ways. Only those of faultyStarts leave a hole.
	starts = steps{
		"follow":               func(*history) {},
		"spool":                func(h *history) { h.useSpool() },
		"import the old files": func(h *history) { h.importOld("-*") },
		"import every file":    func(h *history) { h.importOld("*") },
	}
	faultyStarts = steps{
		"import, then spool": func(h *history) { h.importOld("-*"); h.useSpool() },
		"import, then from the end": func(h *history) {
			h.importOld("-*")
			h.config.FromEnd = true
			h.run()
			h.config.FromEnd = false
		},
	}
	anyLife = steps{
		"reboot":  func(h *history) { h.stop(); h.log(h.requests(0)); h.boot(); h.log(h.requests(0)) },
		"serve":   func(h *history) { h.log(h.requests(0)) },
		"ship":    func(h *history) { h.log(h.requests(0)); h.run() },
		"idle":    func(h *history) { time.Sleep(time.Duration(h.random.IntN(600)) * time.Second) },
		"poll":    (*history).run,
		"kill":    func(h *history) { h.kill() },
		"back up": func(h *history) { h.saved, h.putBack = h.backup(), h.saveOutbox() },
		"restore": func(h *history) { h.restore(h.saved) },
	}
	followedLife = steps{
		"move":   (*history).move,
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
		"power cut": func(h *history) { h.run(); h.requests(0); h.boot() },
		"move beside a reload": func(h *history) {
			h.move()
			h.requests(0)
			h.must(spool.RecordLoss(h.config.Log, spool.MoveUnproven))
		},
		"full disk at a page": func(h *history) {
			left := 2 + h.random.IntN(80)
			h.kill()
			h.log(h.fillPage(h.requests(0)+h.requests(0), left))
			h.log(h.requests(0)[:left] + h.requests(0))
		},
		"rotate unseen": func(h *history) { h.kill(); h.rotate(h.nextName()); h.log(h.requests(0)) },
		"delete unseen": func(h *history) { h.kill(); h.remove(""); h.reopen(); h.log(h.requests(0)) },
		"full disk":     func(h *history) { h.log(h.requests(0)[:44+h.random.IntN(40)]) },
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
		"delete": func(h *history) { h.log(h.requests(0)); h.replaceSpool(); h.deleted = true },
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
//
//test:heavy
func TestRandomHistoriesCountEachRequestOnceOrMarkItsTime(t *testing.T) {
	t.Parallel()
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), inBubble(func(t *testing.T) {
			h := &history{world: newWorld(t), random: rand.New(rand.NewPCG(seed, 0)), ended: map[string]int64{}}
			faulty := seed%5 != 0
			h.playOne(faulty, starts, faultyStarts)
			anyLife["ship"](h)
			anyLife["back up"](h)
			for range h.random.IntN(20) {
				if spool.Is(h.config.Log) {
					h.playOne(faulty, anyLife, anyFaults.with(spoolFaults))
				} else {
					h.playOne(faulty, anyLife.with(followedLife), anyFaults.with(followedFaults))
				}
			}
			if h.deleted { // only a line that comes after the shipper's look shows that the cache has the new spool
				h.run()
			}
			anyLife["ship"](h)
			h.check(faulty)
		}))
	}
}

func (s steps) with(more steps) steps {
	s = maps.Clone(s)
	maps.Copy(s, more)
	return s
}

// playOne takes one of some steps at random.
func (h *history) playOne(faulty bool, life, faults steps) {
	if faulty {
		life = life.with(faults)
	}
	name := slices.Sorted(maps.Keys(life))[h.random.IntN(len(life))]
	h.t.Logf("from /%d: %s", len(h.ended), name)
	life[name](h)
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
