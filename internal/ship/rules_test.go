package ship

import (
	"strings"
	"testing"
)

func TestNoKeyKeepsAParameterThatTheFleetDrops(t *testing.T) {
	hear := func(w *world) {
		w.fleet.SettingsUnheard, w.fleet.SettingsVersion, w.fleet.Params.DropParams = false, 1, []string{"token"}
	}
	serve := func(w *world) { w.write(strings.ReplaceAll(w.lines("/film", 3), "/film", "/film?token=secret")) }
	for name, story := range map[string]func(w *world){
		"the branch is down at first": func(w *world) {
			w.down = true
			serve(w)
			w.expectError(w.poll(), "down")
			w.down = false
		},
		"the branch is cut off at first, and the log is rotated away": func(w *world) {
			w.fleet.SettingsUnheard = true
			for range 3 {
				serve(w)
				w.expectError(w.poll(), "wait in the log")
				w.rotate(".1")
				w.remove(".1")
				w.ship.reader.wait(w.t.Context(), lookEvery)
			}
		},
		"the shipper is killed while lines wait": func(w *world) {
			w.fleet.SettingsUnheard = true
			serve(w)
			w.expectError(w.poll(), "wait in the log")
			w.kill()
		},
		"the outbox takes over": func(w *world) {
			hear(w)
			w.serve("/a", 1)
			w.expectExact()
			w.loseOutbox()
			w.expectGap("outbox was lost")
			serve(w)
			w.must(w.read())
		},
		"an import is running": func(w *world) {
			hear(w)
			w.useSpool()
			w.fleet.Importing = true
			w.expectError(w.poll(), "import is unfinished")
			serve(w)
			w.must(w.read())
			w.fleet.Importing = false
		},
	} {
		t.Run(name, inBubble(func(t *testing.T) {
			w := newWorld(t)
			story(w)
			hear(w)
			_ = w.poll() // it reads before it hears
			w.must(w.poll())
			w.expectCounted()
		}))
	}
}

func TestFromEndKeepsItsStartWhileLinesWaitForTheRules(t *testing.T) {
	w := newWorld(t)
	w.config.FromEnd, w.fleet.SettingsUnheard = true, true
	w.serve("/old", 30)
	clear(w.want)
	var err error
	w.ship, err = newShipper(w.config)
	w.must(err)
	w.must(w.ship.reader.open())
	w.serve("/film?id=1", 5)
	w.expectError(w.poll(), "wait in the log")
	w.kill()
	w.fleet.SettingsUnheard, w.fleet.SettingsVersion = false, 1
	_ = w.poll() // it hears the settings after it has read
	w.expectExact()
}
