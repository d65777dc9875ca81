package workload

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
)

// Producer is the name under which a Feed numbers its batches. While a branch
// has no other producer, its seq is the number of its last batch.
const Producer = "lab"

const (
	requestTimeout = time.Minute
	retryPause     = 250 * time.Millisecond
	// loadPatience is how long a branch may take no batch of the load.
	loadPatience = 3 * time.Minute
)

// A Target is a branch of the workload, and the address of its HTTP interface.
type Target struct {
	Branch int
	URL    string
}

// A Feed sends a workload to running branches, and remembers what they acknowledged when.
type Feed struct {
	workload *Workload
	client   *http.Client
	lines    []*line
	// dated is the Unix time at which the load counts, or 0.
	dated int64
	// So many live batches are dated too, before preludeEnd.
	prelude    uint64
	preludeEnd time.Time

	loaded, live, lost atomic.Int64
}

// A line feeds one branch, one batch at a time.
type line struct {
	Target
	// next is the batch to send. It is len(acked)+1 except during a replay.
	next uint64

	mu sync.Mutex
	// acked[n-1] is when batch n was first acknowledged, in Unix nanoseconds.
	acked []int64
	// record, if set, holds acked as little-endian 64-bit numbers.
	record *os.File
}

// NewFeed returns a feed that has sent nothing yet.
func NewFeed(w *Workload, targets []Target) *Feed {
	f := &Feed{workload: w, client: &http.Client{
		Timeout:   requestTimeout,
		Transport: &http.Transport{DisableCompression: true},
	}}
	for _, t := range targets {
		f.lines = append(f.lines, &line{Target: t, next: 1})
	}
	return f
}

// Record makes the feed note each acknowledgement in dir, and carry on from
// those that an earlier feed noted there. The notes are not synced, since that could
// also save what a branch had failed to sync. Call it before Load.
func (f *Feed) Record(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for _, l := range f.lines {
		file, err := os.OpenFile(filepath.Join(dir, f.workload.Branches[l.Branch].Name+".acks"), os.O_RDWR|os.O_CREATE, 0o644)
		if err != nil {
			return err
		}
		l.record = file
		notes, err := io.ReadAll(file)
		if err != nil {
			return err
		}
		for ; len(notes) >= 8; notes = notes[8:] {
			l.acked = append(l.acked, int64(binary.LittleEndian.Uint64(notes)))
		}
		l.next = uint64(len(l.acked)) + 1
	}
	return nil
}

// DateLoad has the load, but for Spec.Today, count at a Unix time in the past, as a log's old lines
// do. The feed takes its batches to have been acknowledged then. Call it before Load.
func (f *Feed) DateLoad(unix int64) { f.dated = unix }

// AddPrelude has Load send the first live batches too, dated so that they fill some time before end. It needs DateLoad, and no Spec.Today.
func (f *Feed) AddPrelude(length time.Duration, end time.Time) {
	f.prelude, f.preludeEnd = uint64(length/f.workload.Spec.Interval), end
}

// dateOf returns the Unix time at which a line's batch n counts, or 0 if it counts on arrival.
func (f *Feed) dateOf(l *line, n uint64) int64 {
	switch branch := f.workload.Branches[l.Branch]; {
	case n <= branch.LoadBatches-branch.TodayBatches:
		return f.dated
	case n > branch.LoadBatches && n <= branch.LoadBatches+f.prelude:
		return f.preludeEnd.Add(-time.Duration(branch.LoadBatches+f.prelude+1-n) * f.workload.Spec.Interval).Unix()
	}
	return 0
}

// Close frees the feed's connections and files.
func (f *Feed) Close() {
	f.client.CloseIdleConnections()
	for _, l := range f.lines {
		if l.record != nil {
			l.record.Close()
		}
	}
}

// Load sends every branch the batches that come before the live ones, and any prelude.
func (f *Feed) Load(ctx context.Context) error {
	return f.load(ctx, func(b Branch) uint64 { return b.LoadBatches + f.prelude })
}

// LoadUntilMidnight is like Load, but leaves out the traffic of Spec.Today.
func (f *Feed) LoadUntilMidnight(ctx context.Context) error {
	return f.load(ctx, func(b Branch) uint64 { return b.LoadBatches - b.TodayBatches })
}

func (f *Feed) load(ctx context.Context, last func(Branch) uint64) error {
	group, ctx := errgroup.WithContext(ctx)
	// Twice the cores keeps them busy while some branches wait for their disks.
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for _, l := range f.lines {
		group.Go(func() error {
			var buf buffer
			for l.next <= last(f.workload.Branches[l.Branch]) {
				patient, cancel := context.WithTimeout(ctx, loadPatience)
				err := f.deliver(patient, l, &buf)
				cancel()
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// Run sends live batches until ctx ends or a branch refuses one for good. A
// branch that was away gets the batches that it missed as fast as it takes them.
func (f *Feed) Run(ctx context.Context) error {
	group, running := errgroup.WithContext(ctx)
	interval, now := f.workload.Spec.Interval, time.Now()
	for i, l := range f.lines {
		group.Go(func() error {
			// The branches take turns within the interval.
			start := now.Add(interval * time.Duration(i) / time.Duration(len(f.lines)))
			first := int64(l.next)
			var buf buffer
			for sleep(running, time.Until(start.Add(time.Duration(int64(l.next)-first)*interval))) {
				if err := f.deliver(running, l, &buf); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// A buffer is reused from batch to batch.
type buffer struct {
	rows []Update
	body []byte
}

// errRefused marks a reply that sending again would not change.
var errRefused = errors.New("refused")

// deliver sends the line's next batch until the branch takes it or asks for another.
func (f *Feed) deliver(ctx context.Context, l *line, buf *buffer) error {
	n, branch := l.next, f.workload.Branches[l.Branch]
	buf.rows = f.workload.AppendBatch(buf.rows[:0], l.Branch, n)
	buf.body = f.workload.AppendTSV(buf.body[:0], buf.rows)
	body := buf.body
	next, err := f.post(ctx, l, n, body)
	for err != nil {
		if errors.Is(err, errRefused) || !sleep(ctx, retryPause) {
			return fmt.Errorf("sending batch %d to %s: %w", n, branch.Name, err)
		}
		buf.body = nil // the transport may still be reading it
		next, err = f.post(ctx, l, n, body)
	}
	l.next = next
	if next <= n {
		buf.body = nil
		f.lost.Add(int64(n - next))
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if n <= uint64(len(l.acked)) {
		return nil
	}
	if n <= branch.LoadBatches-branch.TodayBatches {
		f.loaded.Add(int64(len(buf.rows)))
	} else if n > branch.LoadBatches {
		f.live.Add(int64(len(buf.rows)))
	}
	now := time.Now().UnixNano()
	if date := f.dateOf(l, n); date != 0 {
		now = time.Unix(date, 0).Add(time.Second / 2).UnixNano()
	}
	l.acked = append(l.acked, now)
	if l.record != nil {
		_, err = l.record.WriteAt(binary.LittleEndian.AppendUint64(nil, uint64(now)), int64(n-1)*8)
	}
	return err
}

// post sends batch n once, and returns the number of the batch to send next.
func (f *Feed) post(ctx context.Context, l *line, n uint64, body []byte) (uint64, error) {
	url := fmt.Sprintf("%s/v1/updates?producer=%s&batch=%d", l.URL, Producer, n)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return 0, fmt.Errorf("%w: %w", errRefused, err)
	}
	request.Header.Set("Content-Type", "text/tab-separated-values")
	if date := f.dateOf(l, n); date != 0 {
		request.Header.Set(client.LinesHeader, fmt.Sprintf(`{"ended":[%d,%[1]d]}`, date))
	}
	response, err := f.client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	status := response.StatusCode
	reply, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return 0, err
	case status == http.StatusOK:
		return n + 1, nil
	case status == http.StatusTooManyRequests || status >= 500:
		return 0, fmt.Errorf("status %d: %s", status, reply)
	}
	if expected := expectedBatch(reply); status == http.StatusConflict && 1 <= expected && expected < n {
		return expected, nil
	}
	return 0, fmt.Errorf("%w with status %d: %s", errRefused, status, reply)
}

// expectedBatch returns 0 if the reply names none.
func expectedBatch(reply []byte) uint64 {
	var fields struct {
		Expected uint64 `json:"expected_batch"`
	}
	if json.Unmarshal(reply, &fields) != nil {
		return 0
	}
	return fields.Expected
}

// Resume has the feed carry on after the given number of batches for each target,
// where that is more than it knows to have been acknowledged. Call it before Load.
func (f *Feed) Resume(acknowledged []int) {
	now := time.Now().UnixNano()
	for i, l := range f.lines {
		for len(l.acked) < acknowledged[i] {
			l.acked = append(l.acked, now)
		}
		l.next = uint64(len(l.acked)) + 1
	}
}

// Times returns when the ith target acknowledged each batch but the first so many, in Unix nanoseconds.
func (f *Feed) Times(i, after int) []int64 {
	l := f.lines[i]
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.acked[after:])
}

func (l *line) ackedBefore(t time.Time) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	n, _ := slices.BinarySearch(l.acked, t.UnixNano())
	return uint64(n)
}

// Acknowledged returns how many batches each target had acknowledged before t.
func (f *Feed) Acknowledged(t time.Time) []uint64 {
	counts := make([]uint64, len(f.lines))
	for i, l := range f.lines {
		counts[i] = l.ackedBefore(t)
	}
	return counts
}

// FeedCounts sums what a Feed has done since it was made.
type FeedCounts struct {
	// Loaded and Live count acknowledged rows, neither of them those of Spec.Today.
	Loaded, Live int64
	// Lost counts batches that a branch acknowledged and later asked for again.
	Lost int64
}

// Counts may be called at any time.
func (f *Feed) Counts() FeedCounts {
	return FeedCounts{Loaded: f.loaded.Load(), Live: f.live.Load(), Lost: f.lost.Load()}
}
