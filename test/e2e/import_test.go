//go:build e2e

package e2e

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/oldlogs"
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

func TestAnImportLosesNoLineInSilence(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	text := oldLog("/a", pastNoon(-60), pastNoon(-32))
	for cause, files := range map[string]map[string][]byte{
		"would count twice": {"a.log.1": text, "a.log.1.gz": gzipped(text)},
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
