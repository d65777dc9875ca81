//go:build e2e

package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/core/outline"
)

// No question has had a window or a depth before b goes away.
func TestAMissingBranchIsBoundedInEveryWindowInWhichItWasHeard(t *testing.T) {
	r := newRig(t, 1, "a", "b")
	r.setHour(0)
	c, a, b := r.coordinator(0), r.branch("a"), r.branch("b")
	c.await("a", client.StateUp)
	c.await("b", client.StateUp)
	for hour := range 3 {
		r.setHour(hour)
		a.send("p", hour+1, "/v/x", 10)
		b.send("p", hour+1, fmt.Sprint("/w/", hour), 1000)
	}
	c.want("k=1&prefix=/v/", "exact /v/x=30")
	b.stop()
	r.setHour(4)
	a.send("p", 4, "/v/x", 10)
	for range 2 {
		for query, want := range map[string]struct {
			since, seq uint64
			key        string
			total      client.Count
		}{
			window(0, 100): {0, 3, "/w/0", 1000}, window(2, 100): {2, 3, "/w/2", 1000}, window(1, 2): {1, 2, "/w/1", 1000},
			window(1, 100) + "&depth=2": {1, 3, "/w/", 2000}, "depth=2": {0, 3, "/w/", 3000},
		} {
			answer := c.want(query+"&k=1", "incomplete b:unreachable")
			wantBounded(t, query, answer, "b", want.seq, want.key, want.total)
			if got := answer.Snapshots["b"]; got.Seq != want.seq || want.since > 0 && (got.SinceSeq == nil || *got.SinceSeq != want.since) {
				t.Errorf("%s: b counts at %+v, want batches %d to %d", query, got, want.since+1, want.seq)
			}
		}
		if answer := c.want(window(3, 100), "incomplete b:unreachable"); answer.UnlistedUpper != nil {
			t.Errorf("b is bounded in a window that began after it had gone: %+v", answer.Snapshots)
		}
		r.stopAsIfKilled(c)
		c = r.coordinator(0)
		c.await("a", client.StateUp)
	}
}

// The missing branch's roof and its listing are far above the rows under /v/, so only an outline can make them certain.
func TestOutlinesMakeRowsOfAWindowCertainAndOutliveAKill(t *testing.T) {
	r := newRig(t, 1, "a", "b")
	const hour = 12 * time.Second
	shortAt, short := func(c *coordinator.Config) { c.Hour = hour }, func(c *branch.Config) { c.Hour = hour }
	a, b := r.branch("a", short), r.branch("b", short)
	b.wantReply("POST", "/v1/updates?producer=p&batch=1", "key\trequests\tbytes_saved\n/v/old\t1\t1000000\n/w/old\t1\t1\n", 200, "")
	c := r.coordinator(0, shortAt)
	c.await("a", client.StateUp)
	c.await("b", client.StateUp)
	since := time.Now().Truncate(hour).Add(hour)
	time.Sleep(time.Until(since) + 100*time.Millisecond)
	a.send("p", 1, "/v/x", 1000)
	b.wantReply("POST", "/v1/updates?producer=p&batch=2", "key\trequests\tbytes_saved\n/v/y\t1\t5\n/w/z\t1\t1000000\n", 200, "")
	query := "k=1&prefix=/v/&since=" + since.UTC().Format(time.RFC3339)
	files := filepath.Join(r.coordinatorConfig(0).Dir, "outlines", outline.Folder("b"), "1-*")
	r.eventually(func() error {
		if len(must(filepath.Glob(files))(t)) < 2 {
			return errors.New("b lacks the outline of one of its batches")
		}
		return nil
	})
	b.stop()
	want := func(when string, certain bool) {
		t.Helper()
		for _, query := range []string{query, strings.Replace(query, "prefix=/v/", "prefix=/v&depth=1", 1)} {
			answer := c.want(query, "incomplete b:unreachable")
			if top := answer.Items[0]; top.Certain != certain || top.Upper == nil || *top.Upper < 1000 || *answer.UnlistedUpper < 5 && top.Key != "/v/" {
				t.Errorf("%s, %s has %s", when, query, must(json.Marshal(answer))(t))
			}
		}
	}
	want("at first", true)
	// The records, which know of the files, are saved twice in a step.
	time.Sleep(2 * time.Second)
	restart := func() {
		r.stopAsIfKilled(c)
		c = r.coordinator(0, shortAt)
		c.await("a", client.StateUp)
	}
	restart()
	want("after a kill", true)
	for _, path := range must(filepath.Glob(files))(t) {
		r.check(os.Truncate(path, 100))
	}
	restart()
	want("with damaged files", false)
}
