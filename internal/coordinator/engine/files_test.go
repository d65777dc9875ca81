package engine

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
)

// Questions over real nodes are tested in package coordinator, and under faults by the lab's check.

func TestASavedViewIsDroppedIfDamagedOrFromAnotherFleet(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	// The plan only turns upkeep off, so that there is one view.
	ours := Config{Secret: item.Secret{1}, Plan: TPUT, Counters: item.DefaultCounters()}
	for name, c := range map[string]struct {
		change func(config *Config, path string, data []byte)
		kept   bool
	}{
		"untouched":      {func(*Config, string, []byte) {}, true},
		"another secret": {func(c *Config, _ string, _ []byte) { c.Secret = item.Secret{2} }, false},
		"other counters": {func(c *Config, _ string, _ []byte) { c.Counters = []string{"hits"} }, false},
		"a flipped bit": {func(_ *Config, path string, data []byte) {
			data[len(data)-9] ^= 1
			check(os.WriteFile(path, data, 0o600))
		}, false},
		"cut short":       {func(_ *Config, path string, _ []byte) { check(os.Truncate(path, 5)) }, false},
		"never published": {func(_ *Config, path string, _ []byte) { check(os.Rename(path, path+".tmp")) }, false},
	} {
		config := ours
		config.Dir = t.TempDir()
		e, err := New(config)
		check(err)
		answerFromNothing(e.scheduler, time.Now(), &schedule.Question{K: 1, Selection: item.Selection{Prefix: "/\xff"}}, "a")
		e.saveFiles(false)
		check(e.remove("records"))
		paths, _ := filepath.Glob(filepath.Join(e.viewsDir(), "*"))
		check(e.awaitDisk(t.Context()))
		if len(paths) != 1 {
			t.Fatalf("it has saved %v", paths)
		}
		data, err := os.ReadFile(paths[0])
		check(err)

		c.change(&config, paths[0], data)
		e, err = New(config)
		check(err)
		check(e.Load())
		files, _ := os.ReadDir(e.viewsDir())
		if views := e.scheduler.Usage().Views; (views == 1) != c.kept || len(files) != views+1 {
			t.Errorf("%s: %d views were read, and %d files are left", name, views, len(files))
		}
	}
}

// answerFromNothing has a question answered by branches that have no items.
func answerFromNothing(s *schedule.Scheduler, now time.Time, q *schedule.Question, names ...string) {
	fleet := schedule.Fleet{Roster: &answer.Roster{}}
	for _, name := range names {
		fleet.Roster.Entries = append(fleet.Roster.Entries, answer.Entry{Name: name})
		fleet.Branches = append(fleet.Branches, schedule.Branch{Name: name, Epoch: 1, Link: plan.Link{RTT: 0.1, Up: 1e6, Down: 1e6, UpCredit: 1e7, DownCredit: 1e7, Share: 1}})
	}
	seq := lastSeq.Add(1)
	s.Observe(fleet)
	s.Ask(now, q)
	for {
		actions := s.Advance(now)
		for _, task := range actions.Compute {
			task.Run()
			s.Computed(now, task)
		}
		for _, c := range actions.Send {
			var parts []schedule.Part
			for i, read := range c.Reads.Reads {
				_ = report.NewReporter(item.Secret{}, report.PageBytes).Answer(reporttest.Table{}, read.Ask, func(tell *wire.Tell) error {
					tell.Recap = &wire.Recap{Step: now.Unix() / 300 * 300, Edges: []int64{1}}
					parts = append(parts, c.Read(i, report.Page{Branch: names[c.Place], Read: read, Snapshot: report.Snapshot{Epoch: 1, Seq: seq}, Asked: now, Tell: tell}, 0))
					return nil
				})
			}
			s.Replied(now, c, parts)
		}
		if len(actions.Answers) > 0 {
			return
		}
	}
}

// A coordinator that is killed saves nothing more, and a view that has merely changed is seldom due.
func TestAStandingViewIsSavedSoonWhenItGainsABranch(t *testing.T) {
	s, now := schedule.New(schedule.Config{Counters: 1}), time.Now()
	for i, step := range []struct {
		names []string
		due   bool
	}{{[]string{"a"}, true}, {[]string{"a"}, false}, {[]string{"a", "b"}, true}} {
		answerFromNothing(s, now, &schedule.Question{K: 1}, step.names...)
		now = now.Add(saveEvery)
		isView := func(f schedule.File) bool { return !strings.HasPrefix(f.Name, "catalogue") }
		if due := slices.ContainsFunc(s.Unsaved(now, false), isView); due != step.due {
			t.Errorf("after question %d, of %v: the view is due: %t", i, step.names, due)
		}
	}
}

// lastSeq gives each answer from nothing a newer snapshot.
var lastSeq atomic.Uint64
