package ship

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
)

// The disk dies, a new outbox counts the logs into an empty branch, and the backup is then restored while it runs.
func TestABackupOfAnotherOutboxIsNotReplayedOver(t *testing.T) {
	for _, midDelivery := range []bool{false, true} {
		w := newWorld(t)
		w.write(w.line("/saved", 1, 0))
		w.expectAll()
		backup := slices.Clone(w.applied)
		w.stop()
		w.must(os.RemoveAll(w.config.Dir))
		w.restore(0)
		w.expectAll()

		restore := func() { w.applied, w.epoch = slices.Clone(backup), w.epoch+1 }
		w.write(w.line("/lost", 1, 0))
		if last := w.ship.outbox.Last; midDelivery {
			w.during = func() bool {
				if w.ship.outbox.Last > last+1 {
					restore()
					w.during = func() bool { return false }
				}
				return false
			}
		} else {
			restore()
		}
		w.expectRefusal("restored from a backup older than it")
		w.expectRefusal("--from-end")

		w.config.FromEnd = true
		delete(w.want, "/lost")
		w.expectAll()
		w.expectAdmitted(true)
		// The new beginning outlasts a restart, and the same restore.
		w.stop()
		w.config.FromEnd = false
		w.write(w.line("/new", 1, 0))
		w.expectAll()
		restore()
		w.expectAll()
	}
}

func TestAnOldOutboxThatIsPutBackDoesNotCountWhatANewOneHas(t *testing.T) {
	w := newWorld(t)
	w.write(w.line("/a", 1, 0))
	w.expectAll()
	w.stop()
	old := w.config.Dir
	w.config.Dir, w.config.FromEnd = old+"-new", true
	w.expectAll()
	w.write(w.line("/b", 1, 0))
	w.expectAll()
	w.stop()
	w.config.Dir, w.config.FromEnd = old, false
	w.expectRefusal("does not know of")
}

// Version 3 kept no list of the outboxes before it.
func TestAnOutboxOfVersion3GoesOnBesideItsForerunner(t *testing.T) {
	w := newWorld(t)
	w.config.FromEnd = true
	for range 2 {
		w.stop()
		w.must(os.RemoveAll(w.config.Dir))
		w.expectAll()
		w.write(w.line("/a", 1, 0))
		w.expectAll()
	}
	l := w.ship.outbox
	l.Version, l.Others = 3, nil
	w.must(l.commit(nil))
	w.stop()
	w.config.FromEnd = false
	// The shipper is upgraded before its branch.
	for _, w.oldBuild = range []bool{true, false} {
		w.write(w.line("/a", 1, 0))
		w.expectAll()
		w.epoch++
	}
}

// A witness stands before a real branch, and loses the first reply that says that it has a batch.
type witness struct {
	t     *testing.T
	taken map[string]string
}

func (w *witness) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodPost {
		return http.DefaultTransport.RoundTrip(r)
	}
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	sent := r.Header.Get(client.PartialHeader) + "\n" + r.Header.Get(client.OverflowHeader) + "\n" + string(body)
	before, again := w.taken[r.URL.RawQuery]
	if again && sent != before {
		w.t.Errorf("%s was %q, and is now %q", r.URL.RawQuery, before, sent)
	}
	reply, err := http.DefaultTransport.RoundTrip(r)
	if err == nil && reply.StatusCode == http.StatusOK && !again {
		w.taken[r.URL.RawQuery] = sent
		return nil, errors.Join(io.ErrUnexpectedEOF, reply.Body.Close())
	}
	return reply, err
}

func TestABatchThatIsSentAgainIsTheSame(t *testing.T) {
	w, before := newWorld(t), &witness{t, map[string]string{}}
	run := func(counters ...string) {
		t.Helper()
		w.config.Rules.Counters = counters
		w.expectARunToEndWell()
		w.expectARunToEndWell()
	}
	newBranch := func() {
		c, err := client.New(client.Config{Servers: []string{w.useEmptyBranch("requests", "bytes")}, Transport: before})
		w.must(err)
		w.config.Client = c
	}
	newBranch()
	run("bytes")
	w.write(strings.Repeat(w.line("/huge", maxLineValue, 1), 1023))
	run("bytes")
	w.write(w.line("/huge", maxLineValue, 1) + w.line("/other", 1, 1))
	run("bytes")
	w.expectLogged("key=/huge")
	w.config.Optional = true
	w.write(w.line("/other", 1, 1))
	run("requests", "misses", "bytes")
	newBranch()
	run("requests", "bytes")
}

// An earlier build could leave such a file.
func TestAnOutboxWithoutItsFirstPagesIsMadeAgain(t *testing.T) {
	w := newWorld(t)
	l, err := openOutbox(w.config.Dir)
	w.must(err)
	w.must(errors.Join(l.db.Close(), os.Truncate(filepath.Join(w.config.Dir, outboxFile), 8192)))
	w.write(w.line("/a", 1, 0))
	w.expectAll()
}
