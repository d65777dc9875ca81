package ship

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/ship/spool"
)

func init() { syncData = func(*os.File) error { return nil } }

// A world is a cache that writes a log, a shipper that can be killed, and a model of its branch.
type world struct {
	*modelBranch
	t      testing.TB
	config Config
	said   bytes.Buffer // the shipper's own log
	ship   *shipper     // nil while it is down
	// noLease makes the shipper one that neither owns the log nor is root.
	noLease bool
	writer  *os.File
	// clock is the time of the last line. Each line moves it by tick.
	clock time.Time
	tick  time.Duration
	want  map[string]uint64 // the requests for each key
}

func newWorld(t testing.TB) *world {
	dir := t.TempDir()
	w := &world{
		modelBranch: &modelBranch{counters: []string{"requests", "bytes_saved"}}, t: t,
		want: map[string]uint64{}, clock: time.Now().Add(-24 * time.Hour), tick: time.Second,
	}
	c, err := client.New(client.Config{Servers: []string{"http://branch"}, Transport: w.modelBranch})
	w.must(err)
	w.config = Config{
		Log: filepath.Join(dir, "access.log"), Dir: filepath.Join(dir, "outbox"), Name: "test", Client: c,
		Rules: accesslog.Rules{Counters: w.counters}, Logger: slog.New(slog.NewTextHandler(&w.said, nil)),
	}
	w.reopen()
	t.Cleanup(func() { w.kill(); w.writer.Close() })
	return w
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatalf("%v\n%s", err, &w.said)
	}
}

// read starts the shipper if it is down, and has it commit what the log holds.
func (w *world) read() (err error) {
	if w.ship == nil {
		w.ship, err = newShipper(w.config)
		if err != nil {
			return err
		}
	}
	if r := w.ship.reader; w.noLease && r.parser == nil {
		if err := r.open(); err != nil {
			return err
		}
		r.follower.hasWriter = func(*file) (bool, bool) { return false, false }
	}
	return w.ship.reader.catchUp(w.t.Context())
}

// poll also sends, with the heartbeat due.
func (w *world) poll() error {
	err := w.read()
	if w.ship == nil {
		return err
	}
	w.ship.sender.delivered, w.ship.sender.checked = time.Time{}, time.Time{}
	return errors.Join(err, w.ship.sender.flush(w.t.Context()))
}

func (w *world) kill() {
	if w.ship != nil {
		w.ship.close()
		w.ship = nil
	}
}

func (w *world) once() error {
	w.kill()
	config := w.config
	config.Once = true
	return Run(w.t.Context(), config)
}

// expectExact ships, and demands that every line has counted once, with no gap.
func (w *world) expectExact() {
	w.t.Helper()
	w.must(w.poll())
	w.expectCounted()
	if gaps := w.gaps(); len(gaps) > 0 || w.confessed {
		w.t.Fatalf("nothing was lost, but the branch has the gaps %v; a lost batch was reported: %t\n%s", gaps, w.confessed, &w.said)
	}
}

func (w *world) expectCounted() {
	w.t.Helper()
	if got := w.counted(); !maps.Equal(got, w.want) {
		want := maps.Clone(w.want)
		maps.DeleteFunc(want, func(key string, n uint64) bool { return got[key] == n })
		maps.DeleteFunc(got, func(key string, n uint64) bool { return w.want[key] == n })
		w.t.Fatalf("counted %v in place of %v; gaps %v\n%s", got, want, w.gaps(), &w.said)
	}
}

func (w *world) expectNoneTwice() {
	w.t.Helper()
	for key, n := range w.counted() {
		if n > w.want[key] {
			w.t.Fatalf("%s has counted %d, of %d written\n%s", key, n, w.want[key], &w.said)
		}
	}
}

// expectGap ships, and demands a gap whose reason has some text, and that no line has counted twice.
func (w *world) expectGap(reason string) {
	w.t.Helper()
	w.must(w.poll())
	w.expectNoneTwice()
	if !slices.ContainsFunc(w.gaps(), func(g window.Gap) bool { return strings.Contains(g.Reason, reason) }) {
		w.t.Fatalf("no gap says %q: %v; counted %v of %v\n%s", reason, w.gaps(), w.counted(), w.want, &w.said)
	}
}

func (w *world) expectError(err error, text string) {
	w.t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		w.t.Fatalf("the error is %v, and should say %q\n%s", err, text, &w.said)
	}
}

const lineTime = "02/Jan/2006:15:04:05 -0700"

// lines returns the lines of some new requests.
func (w *world) lines(key string, n int) string {
	var text strings.Builder
	for range n {
		w.clock, w.want[key] = w.clock.Add(w.tick), w.want[key]+1
		fmt.Fprintf(&text, "10.0.0.17 - - [%s] \"GET %s HTTP/1.1\" 200 100 \"-\" \"curl\" cache=HIT\n", w.clock.UTC().Format(lineTime), key)
	}
	return text.String()
}

func (w *world) serve(key string, n int) { w.write(w.lines(key, n)) }

func (w *world) write(text string) {
	_, err := w.writer.WriteString(text)
	w.must(err)
}

// closeWriter returns once the kernel has closed the file. A process that another test is starting
// shares the file until some time after exec. The kernel drops the lock last of all.
func (w *world) closeWriter() {
	if other, err := os.Open(fmt.Sprint("/proc/self/fd/", w.writer.Fd())); err == nil {
		defer other.Close()
		w.must(errors.Join(syscall.Flock(int(w.writer.Fd()), syscall.LOCK_EX), w.writer.Close(), syscall.Flock(int(other.Fd()), syscall.LOCK_SH)))
	}
}

func (w *world) reopen() { w.writeTo(w.config.Log, os.O_APPEND) }

func (w *world) writeTo(path string, flags int) {
	next, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flags, 0o600)
	w.must(err)
	w.closeWriter()
	w.writer = next
}

func (w *world) path(suffix string) string { return w.config.Log + suffix }

func (w *world) rename(from, to string) { w.must(os.Rename(w.path(from), w.path(to))) }

func (w *world) remove(suffix string) { w.must(os.Remove(w.path(suffix))) }

func (w *world) rotate(suffix string) { w.rename("", suffix); w.reopen() }

// truncate empties the log. A file's time is coarse, so it also makes sure that the time moves.
func (w *world) truncate() {
	w.must(errors.Join(os.Truncate(w.config.Log, 0), os.Chtimes(w.config.Log, time.Time{}, time.Now())))
}

func (w *world) content(suffix string) string {
	data, err := os.ReadFile(w.path(suffix))
	w.must(err)
	return string(data)
}

func (w *world) put(suffix, text string) { w.must(os.WriteFile(w.path(suffix), []byte(text), 0o600)) }

// compress keeps the file's time, as gzip does.
func (w *world) compress(suffix string) {
	info, err := os.Stat(w.path(suffix))
	w.must(err)
	w.put(suffix+".gz", pack(w.content(suffix)))
	w.must(os.Chtimes(w.path(suffix+".gz"), time.Time{}, info.ModTime()))
	w.remove(suffix)
}

func pack(text string) string {
	var out strings.Builder
	packer, _ := gzip.NewWriterLevel(&out, gzip.HuffmanOnly)
	_, _ = packer.Write([]byte(text))
	packer.Close()
	return out.String()
}

// saveOutbox copies the outbox, and returns the function that puts the copy back.
func (w *world) saveOutbox() (putBack func()) {
	saved := w.t.TempDir()
	w.must(os.CopyFS(saved, os.DirFS(w.config.Dir)))
	return func() {
		w.loseOutbox()
		w.must(os.CopyFS(w.config.Dir, os.DirFS(saved)))
	}
}

func (w *world) loseOutbox() {
	w.kill()
	w.must(os.RemoveAll(w.config.Dir))
}

// reboot kills the shipper, and makes what it has stored seem to be from an earlier start of the machine.
func (w *world) reboot() {
	w.kill()
	w.ageOutbox()
	if spool.Is(w.config.Log) {
		const secondPart = 513
		fields := []byte(earlierBoot(strings.Fields(w.content("")[secondPart:])[1]))
		w.must(writeAt(w.config.Log, fmt.Appendf(nil, "%08x %s", crc32.ChecksumIEEE(fields), fields), secondPart))
	}
}

func (w *world) ageOutbox() {
	if st, err := loadState(w.config.Dir); err == nil && st.Position.Followed != nil {
		st.Position.Followed.Boot = earlierBoot(st.Position.Followed.Boot)
		w.must(saveState(w.config.Dir, st))
	}
}

var earlierBoot = strings.NewReplacer("-", "+").Replace

// moveToSpool makes a spool, and then renames the log.
func (w *world) moveToSpool() {
	log := w.config.Log
	w.useSpool()
	w.must(errors.Join(os.Rename(log, log+spool.MovedSuffix), os.WriteFile(log, nil, 0o600)))
}

// replaceSpool deletes the spool and makes another. A file's times are coarse, so it makes sure that they move.
func (w *world) replaceSpool() {
	w.must(os.Chmod(w.config.Log, 0o600))
	old, err := statPath(w.config.Log)
	w.must(err)
	for {
		w.remove("")
		w.useSpool()
		if made, _ := statPath(w.config.Log); made.Born == 0 || made.Born > old.changed {
			return
		}
	}
}

// play runs each story after twenty counted lines, with a shipper that may take leases and one that may not.
func play(t *testing.T, stories map[string]func(w *world)) {
	t.Parallel()
	for name, story := range stories {
		for _, noLease := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/noLease=%t", name, noLease), func(t *testing.T) {
				w := newWorld(t)
				w.noLease = noLease
				w.serve("/a", 20)
				w.expectExact()
				story(w)
			})
		}
	}
}

// inBubble runs a test on a clock that stands still while anything works.
func inBubble(test func(*testing.T)) func(*testing.T) {
	return func(t *testing.T) { synctest.Test(t, test) }
}
