package ship

import (
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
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
		"the query has a field of its own": func(w *world) {
			w.fleet.SettingsUnheard, w.config.Rules.Fields = true, []string{"query=args"}
			w.write(strings.ReplaceAll(w.lines("/film", 3), " cache=", " args=token=secret cache="))
			w.expectError(w.poll(), "wait in the log")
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

func TestRulesLastAsLongAsTheirFleet(t *testing.T) {
	said := func(fleet string, version int64, drop ...string) client.Namesakes {
		return client.Namesakes{Fleet: fleet, SettingsVersion: version, Params: client.Params{DropParams: drop}}
	}
	unheard := client.Namesakes{Fleet: "real", SettingsUnheard: true}
	for name, c := range map[string]struct {
		first, then client.Namesakes
		key         string // or "", if the lines must wait
	}{
		"another fleet has earlier settings":  {said("trial", 9, "v"), said("real", 1, "token"), "/b?v=1"},
		"another fleet has none":              {said("trial", 9, "v"), said("real", 0), "/b?v=1&token=x"},
		"another fleet has not been heard":    {said("trial", 9, "v"), unheard, ""},
		"an earlier release kept the trial's": {said("", 9, "v"), said("real", 1, "token"), "/b?v=1"},
		"the branch is on an old disk":        {said("real", 9, "token"), said("real", 1, "v"), "/b?v=1"},
		"the branch is on a new disk":         {said("real", 9, "token"), unheard, "/b?v=1"},
		"it is upgraded on a new disk":        {said("", 9, "token"), unheard, "/b?v=1"},
		"it is rolled back, with an old disk": {said("real", 9, "token"), said("", 1, "v"), "/b?v=1"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.fleet = c.first
			w.serve("/a", 5)
			w.expectExact()
			w.kill()
			w.fleet = c.then
			w.restore(nil)
			w.expectExact()
			w.serve("/b?v=1&token=x", 3)
			if c.key == "" {
				w.expectError(w.poll(), "wait in the log")
				return
			}
			w.want = map[string]uint64{"/a": 5, c.key: 3}
			w.expectExact()
		})
	}
}
