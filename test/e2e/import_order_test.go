//go:build e2e

package e2e

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/ship/oldlogs"
)

func TestAnImportPutsLinesInTheirOwnDaysWhateverTheirOrder(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	rng := rand.New(rand.NewPCG(tier.Seed(t), 0))
	lines := slices.Collect(bytes.Lines(oldLog("/a", daysAgo(12), daysAgo(3))))
	for range 200 {
		i, j := rng.IntN(len(lines)), rng.IntN(len(lines))
		lines[i], lines[j] = lines[j], lines[i]
	}
	lines = slices.Insert(lines, 5000, oldLog("/1970", time.Unix(60, 0), time.Unix(120, 0)))
	files := map[string][]byte{"a.log": slices.Concat(lines...), "b.log": oldLog("/b", daysAgo(8), daysAgo(6))}
	if done := must(b.importLogs(files))(t); done.Lines != 11*1440+1 || done.Unreadable != 0 {
		t.Errorf("the import ended with %+v", done)
	}
	if again := must(b.importLogs(files))(t); again.Sent != 0 {
		t.Errorf("the same import sent %d more batches", again.Sent)
	}
	// A further file has a line that is too old for its day. That must cost no other day.
	late := oldLog("/late", daysAgo(12), daysAgo(12).Add(time.Minute))
	files["c.log"] = slices.Concat(oldLog("/a", daysAgo(3), daysAgo(2)), late)
	if done := must(b.importLogs(files))(t); done.Unreadable != 1 {
		t.Errorf("the import ended with %+v", done)
	}
	c.want(between(daysAgo(12), daysAgo(11)), "incomplete b1:behind")
	for day := 11; day > 2; day-- {
		want := "exact /a=1440"
		if day == 8 || day == 7 {
			want += " /b=1440"
		}
		c.want(between(daysAgo(day), daysAgo(day-1)), want)
	}
}

func TestAnImportSaysThatALineCameAfterAnotherLogsNewerOnes(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	files := map[string][]byte{"a.log": oldLog("/a", daysAgo(9), daysAgo(8)), "b.log": oldLog("/b", daysAgo(5), daysAgo(4))}
	must(b.importLogs(files))(t)
	files["a.log"] = oldLog("/a", daysAgo(9), daysAgo(8).Add(time.Minute))
	if done := must(b.importLogs(files))(t); done.Misplaced != 1 {
		t.Errorf("the import ended with %+v", done)
	}
	c.want(between(daysAgo(8), daysAgo(7)), "incomplete b1:behind")
	c.want("", "exact /a=1441 /b=1440")
}

func TestALineThatComesAfterAnotherLogsNewerOnesSpoilsNoDayOfThose(t *testing.T) {
	if knownbug.Open(t, 4284, "b1:behind") {
		return
	}
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	files := map[string][]byte{"a.log": oldLog("/a", daysAgo(9), daysAgo(8)), "b.log": oldLog("/b", daysAgo(5), daysAgo(4))}
	must(b.importLogs(files))(t)
	c.want(between(daysAgo(5), daysAgo(4)), "exact /b=1440")
	files["a.log"] = oldLog("/a", daysAgo(9), daysAgo(8).Add(time.Minute))
	must(b.importLogs(files))(t)
	c.want(between(daysAgo(5), daysAgo(4)), "exact /b=1440")
}

func TestOtherProducersWaitForAnUnfinishedImport(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	whole := gzipped(oldLog("/a", daysAgo(14), daysAgo(1)))
	if _, err := b.importLogs(map[string][]byte{"a.log.gz": whole[:len(whole)/2]}); err == nil {
		t.Fatal("a file that was cut short is imported")
	}
	b.stop()
	b = r.branch("b1")
	for _, path := range []string{"/v1/updates", "/v1/updates?producer=job&batch=1"} {
		b.wantReply("POST", path, "key\trequests\n/live\t1\n", 503, "retire-feed")
	}
	must(b.importLogs(map[string][]byte{"a.log.gz": whole}))(t)
	b.send("job", 1, "/live", 1)
	c.awaitSummary(between(daysAgo(3), daysAgo(1)), fmt.Sprint("exact /a=", 2*1440))
}

func TestAnImportLeavesALineThatIsBeingWritten(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	text := oldLog("/a", pastNoon(-60), pastNoon(-50))
	cut := bytes.LastIndex(text, []byte(" \"-\" \"-\""))
	writer, config := must(os.Create(r.path("a.log")))(t), oldlogs.Config{Client: b.api, Paths: []string{r.path("a.log")}}
	defer writer.Close()
	must(writer.Write(text[:cut]))(t)
	if done := must(oldlogs.Import(t.Context(), config))(t); done.Lines != 9 || len(done.Left) != 1 {
		t.Errorf("the import ended with %+v", done)
	}
	must(writer.Write(text[cut:]))(t)
	must(oldlogs.Import(t.Context(), config))(t)
	c.want("", "exact /a=10")
}

func TestAGapAtTheStartOfALogReachesBackToItsLines(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	damaged := append(oldLog("/hot", daysAgo(9).Add(time.Hour), daysAgo(9).Add(61*time.Minute))[:50], '\n')
	must(b.importLogs(map[string][]byte{
		"a.log.1": oldLog("/a", daysAgo(12), daysAgo(11)), "a.log": oldLog("/a", daysAgo(6), daysAgo(5)),
		"b.log": append(damaged, oldLog("/b", daysAgo(4), daysAgo(3))...),
	}))(t)
	c.want(between(daysAgo(9), daysAgo(8)), "incomplete b1:behind")
	c.want(between(daysAgo(3), daysAgo(2)), "exact")
}
