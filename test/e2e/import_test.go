//go:build e2e

package e2e

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/ship"
	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/ship/oldlogs"
)

// daysAgo is the midnight so many days before pastNoon.
func daysAgo(days int) time.Time { return pastNoon(-12*60).AddDate(0, 0, -days) }

// oldLog has a request for key in each minute of some time.
func oldLog(key string, since, until time.Time) []byte {
	var text []byte
	for at := since; at.Before(until); at = at.Add(time.Minute) {
		local := at.In(time.FixedZone("", -5*3600)).Format("02/Jan/2006:15:04:05 -0700")
		text = fmt.Appendf(text, "192.0.2.1 - - [%s] \"GET %s HTTP/1.1\" 200 1 \"-\" \"-\" cache=HIT\n", local, key)
	}
	return text
}

func gzipped(text []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(text)
	_ = w.Close()
	return packed.Bytes()
}

// importLogs writes some files and imports them, in no set order.
func (n node) importLogs(files map[string][]byte) (oldlogs.Progress, error) {
	config := oldlogs.Config{Client: n.api}
	for name, text := range files {
		n.check(os.WriteFile(n.path(name), text, 0o600))
		config.Paths = append(config.Paths, n.path(name))
	}
	return oldlogs.Import(n.Context(), config)
}

func TestAnImportPutsEachLineInItsOwnWindowOnce(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	whole := gzipped(oldLog("/a", daysAgo(14), daysAgo(1)))
	files := map[string][]byte{
		"a.log.3.gz": gzipped(oldLog("/a", daysAgo(30), daysAgo(14))),
		"a.log.2.gz": whole[:len(whole)/2],
		"a.log.1":    bytes.TrimSpace(oldLog("/a", daysAgo(1), pastNoon(-10))),
		"b.log.1":    oldLog("/b", daysAgo(10), pastNoon(-20)),
		"b.log":      nil,
	}
	if _, err := b.importLogs(files); err == nil || !strings.Contains(err.Error(), "a.log.2.gz") {
		t.Fatalf("with a file cut short: %v", err)
	}
	c.want(between(daysAgo(7), daysAgo(0)), "incomplete b1:behind")

	files["a.log.2.gz"] = whole
	const a, other = 30*1440 + 710, 10*1440 + 700
	if done := must(b.importLogs(files))(t); done.Lines != a+other || done.Read != done.Bytes || !done.First.Equal(daysAgo(30)) {
		t.Errorf("the import ended with %+v", done)
	}
	b.send("job", 1, "/live", 20)
	if again := must(b.importLogs(files))(t); again.Sent != 0 {
		t.Errorf("the same import sent %d more batches", again.Sent)
	}
	delete(files, "b.log.1")
	if _, err := b.importLogs(files); !errors.Is(err, oldlogs.ErrNotNew) {
		t.Errorf("an import of some of the same files: %v", err)
	}
	c.want("", fmt.Sprintf("exact /a=%d /b=%d /live=20", a, other))
	c.want(between(daysAgo(15), daysAgo(8)), "exact /a=10080 /b=2880")
	c.want(inMinutes(-30*60, -29*60), "exact /a=60 /b=60")
	c.want(inMinutes(-25, -15), "exact /a=10 /b=5")
	c.want("last=5m", "exact /live=20")
}

func TestAnImportGoesOnThoughItsLiveFilesHaveGrown(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	whole := gzipped(oldLog("/a", daysAgo(14), daysAgo(0)))
	files := func(old []byte, minutes int) map[string][]byte {
		since, until := pastNoon(-60), pastNoon(-60).Add(time.Duration(minutes)*time.Minute)
		return map[string][]byte{"a.log.1.gz": old, "a.log": oldLog("/a", since, until), "b.log": oldLog("/b", since, until)}
	}
	if done, err := b.importLogs(files(whole[:len(whole)/2], 10)); err == nil || done.Sent == 0 {
		t.Fatalf("with a file cut short: %+v, %v", done, err)
	}
	must(b.importLogs(files(whole, 20)))(t)
	grown := files(whole, 20)
	grown["a.log"] = append(grown["a.log"], oldLog("/late", pastNoon(-41), pastNoon(-40))...)
	for range 2 {
		must(b.importLogs(grown))(t)
		c.want(between(daysAgo(14), pastNoon(0)), "exact /a=20180 /b=20 /late=1")
	}
}

func TestAnImportGoesOnThoughItsEmptyLiveFileHasGainedLines(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	whole := gzipped(oldLog("/a", daysAgo(14), daysAgo(0)))
	if done, err := b.importLogs(map[string][]byte{"a.log.1.gz": whole[:len(whole)/2], "a.log": nil}); err == nil || done.Sent == 0 {
		t.Fatalf("with a file cut short: %+v, %v", done, err)
	}
	must(b.importLogs(map[string][]byte{"a.log.1.gz": whole, "a.log": oldLog("/b", pastNoon(-60), pastNoon(-50))}))(t)
	c.want(between(daysAgo(14), pastNoon(0)), "exact /a=20160 /b=10")
}

func TestAnImportThatSentNothingLeavesNoFeedThoughItsLiveFileWasEmpty(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	whole := gzipped(bytes.Repeat(oldLog("/a", pastNoon(-90), pastNoon(-89)), 9000))
	done, err := b.importLogs(map[string][]byte{"a.log.1.gz": whole[:len(whole)-4], "a.log": nil})
	if err == nil || !strings.Contains(err.Error(), "unfinished") || done.Sent != 0 {
		t.Fatalf("with a file cut short: %+v, %v", done, err)
	}
	must(b.importLogs(map[string][]byte{"a.log.1.gz": whole, "a.log": oldLog("/b", pastNoon(-60), pastNoon(-50))}))(t)
	c.want(inMinutes(-120, 0), "exact /a=9000 /b=10")
}

// resumeWithLateLines cuts an import short, and runs it again once a file has gained lines from before the point that was reached.
func resumeWithLateLines(t *testing.T) (c node, _ error) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	whole := gzipped(oldLog("/a", daysAgo(14), daysAgo(0)))
	files := map[string][]byte{"a.log.1.gz": whole[:len(whole)*3/4], "b.log": oldLog("/b", daysAgo(13), daysAgo(13).Add(10*time.Minute))}
	if done, err := b.importLogs(files); err == nil || done.Sent == 0 {
		t.Fatalf("with a file cut short: %+v, %v", done, err)
	}
	_, err := b.importLogs(map[string][]byte{"a.log.1.gz": whole, "b.log": oldLog("/b", daysAgo(13), daysAgo(13).Add(20*time.Minute))})
	return c, err
}

func TestAResumedImportSkipsNoLateLineInSilence(t *testing.T) {
	if c, err := resumeWithLateLines(t); err != nil {
		c.want(between(daysAgo(1), daysAgo(0)), "incomplete b1:behind")
	} else {
		c.want("", "exact /a=20160 /b=20")
	}
}

func TestAResumedImportTakesLateLines(t *testing.T) {
	must(resumeWithLateLines(t))(t).want("", "exact /a=20160 /b=20")
}

func TestAFinishedImportLeavesNewLinesToTheShipper(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	text := oldLog("/a", daysAgo(3), daysAgo(2))
	must(b.importLogs(map[string][]byte{"a.log": text}))(t)
	text = append(text, oldLog("/a", daysAgo(2), daysAgo(1))...)
	must(b.importLogs(map[string][]byte{"a.log": text}))(t) // there is no shipper yet
	b.check(b.shipOnce(text))
	must(b.api.ReportLogFeed(t.Context(), "nginx", "0123abcd", time.Now(), ""))(t) // as one that is stopped, and will return
	text = append(text, oldLog("/b", daysAgo(1), daysAgo(0))...)
	if _, err := b.importLogs(map[string][]byte{"a.log": text}); !errors.Is(err, oldlogs.ErrNotNew) {
		t.Errorf("the import ended with %v", err)
	}
	b.check(b.api.RetireFeed(t.Context(), "nginx"))
	b.check(b.shipOnce(text))
	c.want("", "exact /a=2880 /b=1440")
}

func TestAnImportLosesNoLineInSilence(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	text := oldLog("/a", pastNoon(-60), pastNoon(-32))
	for cause, files := range map[string]map[string][]byte{
		"would count twice": {"a.log.1": text, "a.log.1.gz": gzipped(text)},
		"the shorter":       {"a.log.1": text, "a.log.bak": text[:len(text)/3]},
		"no requests":       {"a.log.1": nil},
		"no time":           {"a.log.1": text, "a.json": []byte(`{"url":"/a","status":200,"bytes":1,"cache":"HIT"}`)},
		"notes.txt":         {"a.log.1": text, "notes.txt": []byte("these are not requests\n")},
	} {
		if _, err := b.importLogs(files); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
	c.want(inMinutes(-60, 0), "exact")

	text = append(append(text, "192.0.2.1 - - [06/Ja\n"...), oldLog("/a", pastNoon(-32), pastNoon(0))...)
	if done := must(b.importLogs(map[string][]byte{"a.log.1": text}))(t); done.Unreadable != 1 {
		t.Errorf("the import ended with %+v", done)
	}
	c.wantGap("", "/a=60")
	c.wantGap(inMinutes(-35, -30), "/a=5")
	c.want(inMinutes(-60, -35), "exact /a=25")
	c.want(inMinutes(-30, 0), "exact /a=30")
}

// shipOnce ships a.log, which gets this text, and the rotated files beside it.
func (n node) shipOnce(text []byte) error {
	n.check(os.WriteFile(n.path("a.log"), text, 0o600))
	return ship.Run(n.Context(), ship.Config{
		Log: n.path("a.log"), Dir: n.path("outbox"), Name: "nginx", Once: true,
		Rules: accesslog.Rules{Counters: item.DefaultCounters()}, Client: n.api, Logger: n.logger("shipper"),
	})
}

func TestAShipperCountsNoImportedLineAgain(t *testing.T) {
	older, old, live := oldLog("/a", daysAgo(9), daysAgo(4)), oldLog("/a", daysAgo(4), daysAgo(1)), oldLog("/a", daysAgo(1), daysAgo(0))
	start := func(t *testing.T) (c, b node) {
		r := newRig(t, 1, "b1")
		r.setMinute(1)
		c, b = r.coordinator(0), r.branch("b1")
		c.await("b1", client.StateUp)
		return c, b
	}
	wantAll := func(c node) {
		c.Helper()
		c.want("", "exact /a=12960")
		c.want(between(daysAgo(2), daysAgo(0)), "exact /a=2880")
	}
	for name, files := range map[string]map[string][]byte{
		"its rotated files":      {"a.log.2.gz": gzipped(older), "a.log.1": old},
		"half of the live file":  {"a.log.2.gz": gzipped(older), "a.log.1": old, "a.log": live[:len(live)/2]},
		"files that it does not": {"archive.2": older, "archive.1": old},
	} {
		t.Run(name, func(t *testing.T) {
			c, b := start(t)
			must(b.importLogs(files))(t)
			b.check(b.shipOnce(live))
			wantAll(c)
		})
	}
	t.Run("a joined copy", func(t *testing.T) {
		c, b := start(t)
		b.check(os.WriteFile(b.path("a.log.1"), old, 0o600))
		must(b.importLogs(map[string][]byte{"all": bytes.Join([][]byte{older, old}, nil)}))(t)
		b.check(b.shipOnce(live))
		c.wantGap("", "/a=12960")
		c.want(between(daysAgo(1), daysAgo(0)), "exact /a=1440")
	})
	t.Run("a joined copy beside a file of its own", func(t *testing.T) {
		c, b := start(t)
		b.check(os.WriteFile(b.path("a.log.1"), old, 0o600))
		must(b.importLogs(map[string][]byte{"all": bytes.Join([][]byte{older, old}, nil), "a.log": live[:len(live)/2]}))(t)
		b.check(b.shipOnce(live))
		c.wantGap("", "/a=12960")
	})
	// Only the first line of the live file is in these copies, and is their last.
	opening := live[:bytes.IndexByte(live, '\n')+1]
	for name, copied := range map[string][]byte{
		"masked":                bytes.ReplaceAll(opening, []byte("192.0.2.1"), []byte("192.0.2.0")),
		"with Windows' endings": bytes.ReplaceAll(opening, []byte("\n"), []byte(" \r\n")),
		"joined":                slices.Concat(oldLog("/a", daysAgo(1).Add(-time.Second), daysAgo(1)), opening),
	} {
		for beside, own := range map[string][]byte{"alone": nil, "beside a file of its own": old} {
			t.Run("a copy of the last minute/"+name+"/"+beside, func(t *testing.T) {
				c, b := start(t)
				done := must(b.importLogs(map[string][]byte{"copy": copied, "a.log.1": own}))(t)
				b.check(b.shipOnce(slices.Concat(live, oldLog("/a", daysAgo(0), pastNoon(-60)))))
				// The gap takes the first batch, which has a day.
				c.wantGap("", fmt.Sprint("/a=", done.Lines+660))
				c.want(between(daysAgo(0), pastNoon(0)), "exact /a=660")
			})
		}
	}
	t.Run("a rotation within a second", func(t *testing.T) {
		c, b := start(t)
		must(b.importLogs(map[string][]byte{"archive": older, "a.log.1": slices.Concat(old, oldLog("/b", daysAgo(1), daysAgo(1).Add(time.Second)))}))(t)
		b.check(b.shipOnce(live))
		c.want("", "exact /a=12960 /b=1")
	})
	// A person who adds to a rotated file leaves what a cache does that serves two equal requests around its rotation.
	t.Run("a copy under a rotated name has a twin", func(t *testing.T) {
		edited, honest := slices.Concat(old, opening), oldLog("/a", daysAgo(4), daysAgo(1).Add(time.Second))
		if !bytes.Equal(edited, honest) {
			t.Fatal("the two histories leave different files")
		}
		c, b := start(t)
		must(b.importLogs(map[string][]byte{"a.log.1": honest}))(t)
		b.check(b.shipOnce(live))
		c.want("", "exact /a=5761")
	})
	t.Run("an unfinished import", func(t *testing.T) {
		c, b := start(t)
		whole := gzipped(bytes.Join([][]byte{older, old}, nil))
		if done, err := b.importLogs(map[string][]byte{"a.log.1.gz": whole[:len(whole)*3/4]}); err == nil || done.Sent == 0 {
			t.Fatalf("with a file cut short: %+v, %v", done, err)
		}
		b.check(os.WriteFile(b.path("a.log.1.gz"), whole, 0o600))
		if err := b.shipOnce(live); err == nil || !strings.Contains(err.Error(), "an import is unfinished") {
			t.Fatalf("the shipper ended with %v", err)
		}
		b.check(b.api.RetireFeed(t.Context(), regexp.MustCompile(`import-\w+`).FindString(b.api.RetireFeed(t.Context(), "none").Error())))
		b.check(b.shipOnce(live))
		if _, err := b.importLogs(map[string][]byte{"a.log.1.gz": whole}); !errors.Is(err, oldlogs.ErrNotNew) {
			t.Errorf("the import went on after the shipper: %v", err)
		}
		c.want("", "exact /a=12960")
	})
}

func TestAnImportMendsABranchThatHasLostIt(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	noted := func(config *branch.Config) { config.ProgressFile = r.path("b1" + branch.ProgressSuffix) }
	c, b := r.coordinator(0), r.branch("b1", noted)
	c.await("b1", client.StateUp)
	files := map[string][]byte{"a.log.1": oldLog("/a", pastNoon(-120), pastNoon(-60))}
	must(b.importLogs(files))(t)
	b.send("job", 1, "/live", 20)
	c.want("", "exact /a=60 /live=20")
	b.stop()
	r.check(os.RemoveAll(r.path("b1"))) // without the note too, only an acceptance could end the repair
	b = r.branch("b1", noted)
	b.send("job", 1, "/live", 20)
	c.await("b1", client.StateBehind, "behind")
	must(b.importLogs(files))(t)
	c.awaitSummary("", "exact /a=60 /live=20")
}

func TestLostImportsCountOnceInAnyGrouping(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	noted := func(config *branch.Config) { config.ProgressFile = r.path("b1" + branch.ProgressSuffix) }
	c, b := r.coordinator(0), r.branch("b1", noted)
	c.await("b1", client.StateUp)
	old, newer := oldLog("/a", pastNoon(-80), pastNoon(-60)), oldLog("/b", pastNoon(-60), pastNoon(-50))
	imports := []map[string][]byte{{"a.log.2": old}, {"a.log.1": newer}}
	for _, files := range imports {
		must(b.importLogs(files))(t)
	}
	c.want("", "exact /a=20 /b=10")
	b.stop()
	r.check(os.RemoveAll(r.path("b1")))
	b = r.branch("b1", noted)
	if done := must(b.importLogs(map[string][]byte{"a.log.2": old, "a.log.1": newer}))(t); done.Lines != 30 {
		t.Fatalf("the import of both ended with %+v", done)
	}
	for _, files := range imports {
		if done, err := b.importLogs(files); err != nil || done.Sent != 0 {
			t.Errorf("an import of one ended with %+v, %v", done, err)
		}
	}
	c.awaitSummary("", "exact /a=20 /b=10")
}

func TestALostImportIsTakenAgainThoughItsLiveFileHasGrown(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	noted := func(config *branch.Config) { config.ProgressFile = r.path("b1" + branch.ProgressSuffix) }
	c, b := r.coordinator(0), r.branch("b1", noted)
	c.await("b1", client.StateUp)
	text := oldLog("/a", pastNoon(-60), pastNoon(-7))
	must(b.importLogs(map[string][]byte{"a.log": text}))(t)
	text = append(text, oldLog("/b", pastNoon(-8), pastNoon(0))...) // its first line shares the import's last second
	b.check(b.shipOnce(text))
	c.want("", "exact /a=53 /b=8")
	b.stop()
	r.check(os.RemoveAll(r.path("b1")))
	b = r.branch("b1", noted)
	b.check(b.shipOnce(text))
	must(b.importLogs(map[string][]byte{"a.log": text}))(t)
	c.awaitSummary("", "exact /a=53 /b=8")
}

func TestAnImportTellsLeadingZerosFromLostLines(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	zeros := make([]byte, 300<<10)
	must(b.importLogs(map[string][]byte{
		"a.log.2": slices.Concat(zeros, oldLog("/a", pastNoon(-60), pastNoon(-40))),
		"a.log.1": slices.Concat(zeros, oldLog("/a", pastNoon(-40), pastNoon(-20)), zeros[:9], oldLog("/a", pastNoon(-10), pastNoon(0))),
	}))(t)
	c.want(inMinutes(-60, -25), "exact /a=35")
	c.wantGap(inMinutes(-15, -5), "/a=5")
}

func TestAnImportNoticesALineThatAFullDiskCutBeforeItsRequest(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	page := oldLog("/a", pastNoon(-60), pastNoon(-20))
	page = slices.Concat(bytes.Repeat([]byte{'\n'}, 4096-len(page)-12), page, page[:12])
	must(b.importLogs(map[string][]byte{"a.log.1": slices.Concat(page, oldLog("/a", pastNoon(-10), pastNoon(0)))}))(t)
	c.want(inMinutes(-60, -25), "exact /a=35")
	c.wantGap(inMinutes(-15, -5), "/a=5")
}

func TestNoOrderOfAnImportAndAShipperCountsALineTwice(t *testing.T) {
	old, live := oldLog("/old", pastNoon(-120), pastNoon(-60)), oldLog("/live", pastNoon(-10), pastNoon(-9))
	rotated := map[string][]byte{"a.log.1": old}
	for name, story := range map[string]func(b node, loseBranch func() node) error{
		"the live file is imported again": func(b node, _ func() node) error {
			must(b.importLogs(map[string][]byte{"a.log": slices.Concat(bytes.Repeat([]byte{'\n'}, 300<<10), old)}))(b)
			grown := slices.Concat(must(os.ReadFile(b.path("a.log")))(b), live)
			b.check(b.shipOnce(grown))
			_, err := b.importLogs(map[string][]byte{"a.log": grown})
			return err
		},
		"a lost import follows a new outbox": func(b node, loseBranch func() node) error {
			must(b.importLogs(rotated))(b)
			b = loseBranch()
			b.check(b.shipOnce(live))
			_, err := b.importLogs(rotated)
			return err
		},
		"an import comes before a replay": func(b node, loseBranch func() node) error {
			b.check(errors.Join(os.WriteFile(b.path("a.log.1"), old, 0o600), b.shipOnce(live)))
			_, err := loseBranch().importLogs(rotated)
			return err
		},
		"an import begins as a new shipper reads": func(b node, _ func() node) error {
			must(b.api.ReportLogFeed(b.Context(), "nginx", "0123abcd", time.Time{}, ""))(b)
			_, err := b.importLogs(rotated)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "b1")
			r.setMinute(1)
			noted := func(config *branch.Config) { config.ProgressFile = r.path("b1" + branch.ProgressSuffix) }
			c, b := r.coordinator(0), r.branch("b1", noted)
			c.await("b1", client.StateUp)
			err := story(b, func() node {
				b.stop()
				r.check(os.RemoveAll(r.path("b1")))
				return r.branch("b1", noted)
			})
			if !errors.Is(err, oldlogs.ErrNotNew) {
				t.Errorf("the import ended with %v", err)
			}
		})
	}
}
