package ship

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"

	"github.com/fernway/treetop/client"
)

// A world is a log's folder, a shipper that can be crashed, and a model of a
// branch that can be rolled back.
type world struct {
	t      *testing.T
	config Config
	log    bytes.Buffer // the shipper's own
	ship   *shipper     // nil while it is down
	writer *os.File
	lines  int
	// before and after are what a web client has put around each line.
	before, after string
	want          map[string]uint64 // bytes written for each key

	applied   []applied
	epoch     int
	confessed bool
	oldBuild  bool   // the branch does not tell of namesakes
	bookmarks bool   // the branch keeps them
	refuse    string // if set, a batch with this text gets 400
	// during runs before and after the branch applies a request. If it returns
	// true, the shipper crashes there.
	during func() bool
	crash  context.CancelFunc

	full    atomic.Bool // every batch gets 507
	mu      sync.Mutex
	reports []url.Values // of the shipper as a feed
}

type applied struct{ producer, body, partial, bookmark string }

func newWorld(t *testing.T) *world {
	dir := t.TempDir()
	w := &world{t: t, want: map[string]uint64{}, during: func() bool { return false }}
	c, err := client.New(client.Config{Servers: []string{"http://branch"}, Transport: w})
	w.must(err)
	w.config = Config{
		Log: filepath.Join(dir, "access.log"), Dir: filepath.Join(dir, "outbox"), Name: "test", Client: c,
		Rules:  Rules{Pattern: `^\d+ (?P<key>\S+) (?P<bytes>\d+)`, Counters: []string{"bytes"}},
		Logger: slog.New(slog.NewTextHandler(&w.log, nil)),
	}
	w.reopen()
	t.Cleanup(func() { w.stop(); w.writer.Close() })
	return w
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatalf("%v\n%s", err, &w.log)
	}
}

func (w *world) takeReports() (reports []url.Values) {
	w.mu.Lock()
	defer w.mu.Unlock()
	reports, w.reports = w.reports, nil
	return reports
}

func (w *world) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPut {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.reports = append(w.reports, r.URL.Query())
		return &http.Response{StatusCode: 200, Body: io.NopCloser(strings.NewReader("{}"))}, nil
	}
	reply := func(status int, format string, args ...any) (*http.Response, error) {
		if w.during() {
			w.crash()
			return nil, io.ErrUnexpectedEOF
		}
		return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(fmt.Sprintf(format, args...)))}, nil
	}
	if w.during() {
		w.crash()
		return nil, io.ErrUnexpectedEOF
	}
	producer, expected := r.URL.Query().Get("producer"), 1
	if r.Method == http.MethodGet {
		producer = filepath.Base(r.URL.Path)
	}
	for _, a := range w.applied {
		if a.producer == producer {
			expected++
		}
	}
	number, _ := strconv.Atoi(r.URL.Query().Get("batch"))
	switch {
	case w.oldBuild && strings.HasPrefix(r.URL.Path, "/v1/shippers/"):
		return reply(404, `{}`)
	case r.Method == http.MethodGet:
		batches, namesakes := map[string]int{}, []string{}
		var bookmark string
		for _, a := range w.applied {
			batches[a.producer]++
			if batches[a.producer] >= 2 && strings.HasPrefix(a.producer, producer+".") {
				bookmark = a.bookmark
			}
			if batches[a.producer] == 2 && strings.HasPrefix(a.producer, producer+".") {
				namesakes = append(namesakes, strconv.Quote(a.producer))
			}
		}
		maps.DeleteFunc(batches, func(p string, _ int) bool { return !slices.Contains(namesakes, strconv.Quote(p)) })
		numbers, _ := json.Marshal(batches)
		return reply(200, `{"expected_batch":%d,"namesakes":[%s],"batches":%s,"bookmark":%q}`, expected, strings.Join(namesakes, ","), numbers, bookmark)
	case w.full.Load():
		return reply(507, `{"detail":"no room"}`)
	case number > expected:
		w.confessed = w.confessed || strings.Contains(producer, ".lost-")
		return reply(409, `{"expected_batch":%d}`, expected)
	case number == expected && w.isOvertaken(producer, r.Header.Get(client.NamesakesHeader)):
		return reply(412, `{"overtaken":true}`)
	case number == expected:
		body, _ := io.ReadAll(r.Body)
		if w.refuse != "" && strings.Contains(string(body), w.refuse) {
			return reply(400, `{}`)
		}
		if !w.bookmarks {
			r.Header.Del(client.BookmarkHeader)
		}
		w.applied = append(w.applied, applied{producer, string(body), r.Header.Get(client.PartialHeader), r.Header.Get(client.BookmarkHeader)})
	}
	return reply(200, `{"epoch":"%d","duplicate":%t}`, w.epoch, number < expected)
}

func (w *world) isOvertaken(producer, seen string) bool {
	name, _ := client.ShipperOf(producer)
	batches := map[string]uint64{}
	for _, a := range w.applied {
		if strings.HasPrefix(a.producer, name+".") {
			batches[a.producer]++
		}
	}
	maps.DeleteFunc(batches, func(_ string, last uint64) bool { return last < 2 })
	return !w.oldBuild && seen != "" && seen != client.Namesakes{Batches: batches}.Seen(producer)
}

// restore rolls the branch back to its first n batches.
func (w *world) restore(n int) { w.applied, w.epoch = w.applied[:n], w.epoch+1 }

func (w *world) counted() map[string]uint64 {
	sums := map[string]uint64{}
	for _, a := range w.applied {
		words := strings.Fields(a.body)
		for i := 2; i < len(words); i += 2 {
			n, _ := strconv.ParseUint(words[i+1], 10, 64)
			sums[words[i]] += n
		}
	}
	return sums
}

// poll starts the shipper if it is down, and lets it run once with its heartbeat due.
func (w *world) poll() (err error) {
	if w.ship == nil {
		w.ship, err = newShipper(w.config)
		w.must(err)
		w.ship.outbox.db.NoSync = true // these crashes keep the page cache
	}
	ctx, crash := context.WithCancel(w.t.Context())
	defer crash()
	w.crash, w.ship.delivered = crash, time.Time{}
	err = w.ship.poll(ctx)
	if ctx.Err() != nil {
		w.stop()
		return nil
	}
	return err
}

func (w *world) stop() {
	if w.ship != nil {
		w.must(w.ship.close())
		w.ship = nil
	}
}

// expectAll ships, and demands that every line has counted once.
func (w *world) expectAll() {
	w.t.Helper()
	w.must(w.poll())
	w.expectCounted()
}

func (w *world) expectCounted() {
	w.t.Helper()
	if got := w.counted(); !maps.Equal(got, w.want) || w.confessed {
		w.t.Fatalf("counted %v, want %v; a loss was reported: %t\n%s", got, w.want, w.confessed, &w.log)
	}
}

func (w *world) expectLogged(text string) {
	w.t.Helper()
	if !strings.Contains(w.log.String(), text) {
		w.t.Fatalf("the shipper did not say %q:\n%s", text, &w.log)
	}
}

// line returns a new line that counts size for key.
func (w *world) line(key string, size uint64, padding int) string {
	w.lines++
	w.want[key] += size
	return fmt.Sprintf("%s%d %s %d %s%s\n", w.before, w.lines, key, size, strings.Repeat("x", padding), w.after)
}

func (w *world) write(text string) {
	_, err := w.writer.WriteString(text)
	w.must(err)
}

// closeWriter returns once the kernel has closed the file, and told its watchers. A process that another test is starting
// shares the file until some time after exec, as a server's child would. The kernel drops the lock last of all.
func (w *world) closeWriter() error {
	other, err := os.Open(fmt.Sprint("/proc/self/fd/", w.writer.Fd()))
	if err != nil {
		return w.writer.Close()
	}
	defer other.Close()
	return errors.Join(syscall.Flock(int(w.writer.Fd()), syscall.LOCK_EX), w.writer.Close(), syscall.Flock(int(other.Fd()), syscall.LOCK_SH))
}

func (w *world) reopen() {
	_ = w.closeWriter() // at first there is none
	var err error
	w.writer, err = os.OpenFile(w.config.Log, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	w.must(err)
}

func (w *world) path(suffix string) string { return w.config.Log + suffix }

func (w *world) rename(from, to string) { w.must(os.Rename(w.path(from), w.path(to))) }

func (w *world) content(suffix string) []byte {
	data, err := os.ReadFile(w.path(suffix))
	w.must(err)
	return data
}

func (w *world) put(suffix string, data []byte) { w.must(os.WriteFile(w.path(suffix), data, 0o600)) }

func pack(ending string, data []byte) []byte {
	var out bytes.Buffer
	var packer io.WriteCloser = gzip.NewWriter(&out)
	if ending == ".zst" {
		packer, _ = zstd.NewWriter(&out, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<16), zstd.WithEncoderLevel(zstd.SpeedFastest))
	}
	if ending == ".xz" {
		packer, _ = xz.NewWriter(&out)
	}
	_, _ = packer.Write(data)
	packer.Close()
	return out.Bytes()
}
