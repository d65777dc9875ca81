//go:build e2e

package e2e

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/ship"
	"github.com/fernway/treetop/internal/ship/accesslog"
)

// editedLogLines returns requests for a key, one each second.
func editedLogLines(key string, from, to int) (text []byte) {
	for i := from; i < to; i++ {
		text = fmt.Appendf(text, "10.0.0.17 - - [04/Jan/2027:09:%02d:%02d +0000] \"GET %s HTTP/1.1\" 200 100 \"-\" \"curl\" HIT\n", i/60, i%60, key)
	}
	return text
}

// shipAroundAnEdit ships 100 lines of /a, lets the log be edited, and ships again.
// The shipper may then doubt a file. If it does not, it must have counted each line once.
func shipAroundAnEdit(t *testing.T, truth string, edit func(log string) error) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	config := ship.Config{
		Log: r.path("access.log"), Dir: r.path("ledger"), Name: "nginx", Rules: accesslog.Rules{Format: "nginx", Counters: item.DefaultCounters()},
		Once: true, Client: b.api, Logger: r.logger("shipper"),
	}
	r.check(os.WriteFile(config.Log, editedLogLines("/a", 0, 100), 0o600))
	r.check(ship.Run(t.Context(), config))
	c.awaitTop("by=requests", "exact /a=100")

	r.check(edit(config.Log))
	if err := ship.Run(t.Context(), config); err != nil {
		return
	}
	if answer := c.top("by=requests"); answer.Status == client.Exact && summary(answer) != truth {
		t.Errorf("the shipper had no doubt, and the answer is %q, not %q", summary(answer), truth)
	}
}

// cp access.log access.log.1; tail -n 40 access.log.1 > access.log
func TestALogThatIsTrimmedBesideItsCopyDoesNotCountAgain(t *testing.T) {
	shipAroundAnEdit(t, "exact /a=100", func(log string) error {
		return errors.Join(os.WriteFile(log+".1", editedLogLines("/a", 0, 100), 0o600), os.WriteFile(log, editedLogLines("/a", 60, 100), 0o600))
	})
}

// While the shipper is down the log is cut short, gains new lines, and is rotated and compressed.
func TestALogThatIsCutAndCompressedDoesNotPassForACopy(t *testing.T) {
	shipAroundAnEdit(t, "exact /a=100 /b=30", func(log string) error {
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed)
		_, err := w.Write(slices.Concat(editedLogLines("/a", 0, 50), editedLogLines("/b", 100, 130)))
		return errors.Join(err, w.Close(), os.WriteFile(log+".1.gz", packed.Bytes(), 0o600), os.WriteFile(log, nil, 0o600))
	})
}
