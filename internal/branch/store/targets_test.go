package store

// These benchmarks measure a full-size branch against its targets:
//
//	go test ./internal/branch/store -run '^$' -bench 'Targets|Windows|Steps|Branch|Reads|Memory' -benchtime 1x -timeout 30m

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/item"
)

var benchKeys = flag.Int("keys", 5_000_000, "how many keys the benchmarks load")

const (
	updatesPerSecond = 3000
	zipfExponent     = 0.9
)

// A traffic is Zipf requests for 80-byte keys, of which 64 bytes are random and
// the rest one of five prefixes. Keys arrive in no order of popularity, so the
// popular ones are scattered in memory.
type traffic struct{ keys int }

func scramble(x uint64) uint64 {
	x = (x ^ x>>30 + 1) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// update returns the key of a rank, and what so many requests add to it.
func (traffic) update(key []byte, rank int, requests uint64) ([]byte, [4]uint64) {
	var random [32]byte
	x := uint64(rank)
	for i := 0; i < len(random); i += 8 {
		x = scramble(x)
		binary.LittleEndian.PutUint64(random[i:], x)
	}
	size := uint64(min(4000/math.Pow(float64(x>>11+1)/(1<<53), 1/1.2), 1e8)) // Pareto
	key = append(append(key[:0], "/assets/site-"...), '0'+byte(rank%5), '/', 'v')
	return hex.AppendEncode(key, random[:]), [4]uint64{requests, requests * size, (requests + 3) / 4, (requests + 3) / 4 * size}
}

func (t traffic) weight(rank int) float64 { return math.Pow(float64(rank+1), 1-zipfExponent) - 1 }

func (t traffic) draw() int {
	return min(int(math.Pow(1+rand.Float64()*t.weight(t.keys), 1/(1-zipfExponent)))-1, t.keys-1)
}

// An adder takes the updates of one batch.
type adder func(key []byte, values []uint64) error

// requests fills a batch with n requests.
func (t traffic) requests(n int) func(adder) {
	return func(add adder) {
		var key []byte
		var values [4]uint64
		for range n {
			key, values = t.update(key, t.draw(), 1)
			add(key, values[:])
		}
	}
}

// A sink applies a batch, and waits until it is acknowledged.
type sink func(fill func(adder)) error

// pass sends so many hours of traffic, added up by key, and at least least for each key.
func (t traffic) pass(b *testing.B, apply sink, hours float64, least uint64) {
	const batch = 10_000
	perWeight := hours * 3600 * updatesPerSecond / t.weight(t.keys)
	inParallel(b, blocksFor(t.keys, batch), func(n int) error {
		return apply(func(add adder) {
			var key []byte
			var values [4]uint64
			for i := n * batch; i < min((n+1)*batch, t.keys); i++ {
				rank := int(uint64(i) * 2654435761 % uint64(t.keys))
				mean := perWeight * (1 - zipfExponent) * math.Exp(-zipfExponent*math.Log(float64(rank)+1.5))
				if requests := max(poisson(mean), least); requests > 0 {
					key, values = t.update(key, rank, requests)
					add(key, values[:])
				}
			}
		})
	})
}

func poisson(mean float64) (n uint64) {
	if mean > 10 {
		return uint64(max(0, mean+0.5+math.Sqrt(mean)*rand.NormFloat64()))
	}
	for t := rand.ExpFloat64(); t < mean; t += rand.ExpFloat64() {
		n++
	}
	return n
}

// inParallel does n jobs, four at a time.
func inParallel(b *testing.B, n int, do func(int) error) {
	var next atomic.Int64
	var senders sync.WaitGroup
	for range 4 {
		senders.Go(func() {
			for i := int(next.Add(1)); i <= n; i = int(next.Add(1)) {
				if err := do(i - 1); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	senders.Wait()
}

// paced starts do on a schedule, whether or not earlier calls have returned,
// and returns how long each took, sorted.
func paced(b *testing.B, perSecond int, length time.Duration, do func() error) []time.Duration {
	took := make([]time.Duration, perSecond*int(length/time.Second))
	var calls sync.WaitGroup
	start := time.Now()
	for i := range took {
		time.Sleep(time.Until(start.Add(time.Duration(i) * time.Second / time.Duration(perSecond))))
		calls.Go(func() {
			began := time.Now()
			if err := do(); err != nil {
				b.Error(err)
			}
			took[i] = time.Since(began)
		})
	}
	calls.Wait()
	slices.Sort(took)
	return took
}

// repeating calls do, with pauses, until the returned function is called.
func repeating(pause time.Duration, do func()) (stop func()) {
	var stopped atomic.Bool
	var loop sync.WaitGroup
	loop.Go(func() {
		for ; !stopped.Load(); time.Sleep(pause) {
			do()
		}
	})
	return func() { stopped.Store(true); loop.Wait() }
}

func millis(d time.Duration) float64 { return d.Seconds() * 1000 }

func p99(sorted []time.Duration) float64 { return millis(sorted[len(sorted)*99/100]) }

func timed(do func()) time.Duration {
	began := time.Now()
	do()
	return time.Since(began)
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func residentMB(pid int) float64 {
	proc, _ := procfs.NewProc(pid)
	status, _ := proc.NewStatus()
	return float64(status.VmRSS) / 1e6
}

func folderMB(dir, prefix string) (total float64) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && strings.HasPrefix(entry.Name(), prefix) {
			total += float64(info.Size()) / 1e6
		}
	}
	return total
}

// highest returns the most that a gauge reads while do runs.
func highest(gauge func() float64, do func()) (most float64) {
	stop := repeating(50*time.Millisecond, func() { most = max(most, gauge()) })
	do()
	stop()
	return max(most, gauge())
}

func ownMB() float64 { return residentMB(os.Getpid()) }

func report(what string, format string, args ...any) {
	fmt.Printf("%-44s "+format+"\n", append([]any{what}, args...)...)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A subject is the store that is being measured.
type subject struct {
	*Store
}

func openSubject(dir string, c *clock) subject {
	return subject{must(openAgreed(Options{Dir: dir, Secret: testSecret, Now: c.now, Uptime: c.uptime}))}
}

// withErrors adds the last two counters to the first four. One key in 100 has errors_4xx, and one in 1,000 errors_5xx.
func withErrors(fill func(adder)) func(adder) {
	return func(add adder) {
		var all [6]uint64
		fill(func(key []byte, values []uint64) error {
			all = [6]uint64{values[0], values[1], values[2], values[3]}
			if n := crc32.Checksum(key, disk.Castagnoli) % 1000; n <= 10 {
				all[4+n/10] = (values[0] + 9) / 10
			}
			must(0, add(key, all[:]))
			return nil
		})
	}
}

func (s subject) apply(fill func(adder)) error {
	b := s.NewBatch("", 0)
	withErrors(fill)(b.Add)
	return errorOf(s.Apply(context.Background(), b))
}

// largest pins a snapshot and reads at least its n largest values.
func (s subject) largest(sel item.Selection, n int) (read int) {
	p := s.Pin()
	defer p.Close()
	table := must(p.Select(sel))
	levels, level := table.Histogram(), item.Level(item.Levels-1)
	for count := 0; level > 0 && count < n; level-- {
		count += int(levels[level])
	}
	for range table.Above(level.Ceiling()) {
		read++
	}
	return must(read, table.Err())
}

const benchSelections = 32

// benchSelection goes round both counters of all keys, of five prefixes of a
// fifth of them, and of ten smaller ones.
func benchSelection(i int) item.Selection {
	sel := item.Selection{Counter: i % 2}
	i = i % benchSelections / 2
	switch {
	case i > 5:
		sel.Prefix = fmt.Sprintf("/assets/site-%d/v%x", i%5, i)
	case i > 0:
		sel.Prefix = fmt.Sprintf("/assets/site-%d", i%5)
	}
	return sel
}

func BenchmarkTargets(b *testing.B) {
	dir, t, c := b.TempDir(), traffic{*benchKeys}, newClock()
	s := openSubject(dir, c)
	defer func() { s.Close() }()
	disk := func() float64 { return folderMB(dir, "") }
	steadily := func(length time.Duration) { paced(b, 10, length, func() error { return s.apply(t.requests(300)) }) }

	cpu := cpuTime()
	took := timed(func() { t.pass(b, s.apply, 24, 1) })
	report("loading new keys", "%.0f a second; %.0f ns of CPU each, with the generator", float64(t.keys)/took.Seconds(), float64(cpuTime()-cpu)/float64(t.keys))

	var peakDisk [2]float64
	var updates int
	took = timed(func() {
		for half := range peakDisk {
			peakDisk[half] = highest(disk, func() {
				for began := time.Now(); time.Since(began) < 8*time.Second; updates += 40 * 5000 {
					inParallel(b, 40, func(int) error { return s.apply(t.requests(5000)) })
				}
			})
		}
	})
	report("peak ingest (≥ 500,000/s)", "%.0f a second", float64(updates)/took.Seconds())
	report("disk (≤ 700 MB, not growing)", "at most %.0f MB, then %.0f MB, over %d M updates", peakDisk[0], peakDisk[1], updates/1e6)

	s.Close()
	debug.FreeOSMemory() // as a new process would start
	report("opening (≤ 5 s)", "%.2f s", timed(func() { s = openSubject(dir, c) }).Seconds())

	ask := func(what string, sel item.Selection, n int) {
		var read int
		first := timed(func() { read = s.largest(sel, n) })
		steadily(2 * time.Second)
		var again []time.Duration
		for range 5 {
			again = append(again, timed(func() { s.largest(sel, n) }))
			steadily(time.Second)
		}
		slices.Sort(again)
		report(what, "%d in %.1f ms at first, %.2f ms again (%.0f ns each)", read, millis(first), millis(again[2]), float64(again[2])/float64(read))
	}
	ask("50,000 largest (≤ 20 ms)", item.Selection{Counter: 1}, 50_000)
	ask("5,000 largest", item.Selection{Counter: 1}, 5000)
	ask("50,000 of a 1M-key prefix (≤ 100 ms)", item.Selection{Counter: 1, Prefix: "/assets/site-3"}, 50_000)

	asked := 0
	question := func() { s.largest(benchSelection(asked), 10_000); asked++ }
	for range benchSelections {
		question()
	}
	cpu = cpuTime()
	took = timed(func() { steadily(15 * time.Second) })
	report("3,000/s in 10 batches (≤ 5% of a core)", "%.2f%%", 100*float64(cpuTime()-cpu)/float64(took))

	var acks []time.Duration
	cpu = cpuTime()
	took = timed(func() { acks = paced(b, 3000, 10*time.Second, func() error { return s.apply(t.requests(1)) }) })
	report("3,000 single updates a second", "%.0f a second, p99 %.1f ms, %.0f%% of a core", float64(len(acks))/took.Seconds(), p99(acks), 100*float64(cpuTime()-cpu)/float64(took))

	before := ownMB()
	pinned := highest(ownMB, func() {
		for range 64 {
			defer s.Pin().Close()
			for range 5 {
				must(0, s.apply(t.requests(300)))
				time.Sleep(94 * time.Millisecond)
			}
		}
	})
	report("64 snapshots for 30 s (≤ 30 MB more)", "%.1f MB more", pinned-before)

	file := must(os.Create(b.TempDir() + "/bare"))
	defer file.Close()
	bare := paced(b, 100, 10*time.Second, func() error {
		_, err := file.Write(make([]byte, 300))
		return errors.Join(err, file.Sync())
	})
	resident := highest(ownMB, func() {
		defer repeating(100*time.Millisecond, question)()
		defer repeating(2*time.Second, func() { c.Add(hour) })() // each brings a baseline and a checkpoint
		acks = paced(b, 100, 20*time.Second, func() error { return s.apply(t.requests(30)) })
	})
	report("ack p99 in checkpoints (≤ fsync + 10 ms)", "%.1f ms, worst %.1f; a bare fsync's %.1f", p99(acks), millis(acks[len(acks)-1]), p99(bare))
	report("resident, with questions (≤ 400 MB)", "%.0f MB", resident)
}

// BenchmarkWindows lives through enough days to keep about the most baselines that
// a branch ever does.
func BenchmarkWindows(b *testing.B) {
	dir, t, c := b.TempDir(), traffic{*benchKeys}, newClock()
	s := openSubject(dir, c)
	defer func() { s.Close() }()
	now := int64(0)
	for ; now < (manifest.DailyBaselines+1)*24+23; c.Store(at(now) + 10) {
		hours := int64(1)
		if now < (manifest.DailyBaselines-1)*24 {
			hours = 24
		}
		t.pass(b, s.apply, float64(hours), 0)
		now += hours
	}
	now--
	c.Store(at(now) + 10)
	settle(s.Store)
	report("disk for baselines (≤ 2,000 MB)", "%.0f MB in %d baselines", folderMB(dir, disk.BaselineKind), len(s.published().Baselines))

	s.Close()
	debug.FreeOSMemory()
	s = openSubject(dir, c)
	ask := func(what string, sel item.Selection) {
		first := timed(func() { s.largest(sel, 10_000) })
		settle(s.Store) // a real minute is long beside a checkpoint, and this one is not
		inParallel(b, 600, func(int) error { return s.apply(t.requests(updatesPerSecond / 10)) })
		var read int
		again := timed(func() { read = s.largest(sel, 10_000) })
		report(what, "%d in %.0f ms at first, %.2f ms a minute later", read, millis(first), millis(again))
	}
	ask("no window", item.Selection{Counter: 1})
	before := ownMB()
	resident := highest(ownMB, func() {
		ask("since midnight UTC", item.Selection{Counter: 1, Since: at(now / 24 * 24)})
		ask("since a midnight at UTC-5", item.Selection{Counter: 1, Since: at(now/24*24 + 5)})
		ask("the same, by requests", item.Selection{Since: at(now/24*24 + 5)})
		ask("3 hours", item.Selection{Counter: 1, Since: at(now - 3)})
		ask("yesterday at UTC+1", item.Selection{Counter: 1, Since: at(now/24*24 - 25), Until: at(now/24*24 - 1)})
		ask("30 days", item.Selection{Counter: 1, Since: at(now/24*24 - 30*24)})
		c.Add(hour)
		must(0, s.apply(t.requests(300)))
		ask("a new hour (≤ 5 s)", item.Selection{Counter: 1, Since: at(now + 1)})
		ask("no window, after these", item.Selection{Counter: 1})
	})
	report("memory for windows (≤ 100 MB)", "%.0f MB", resident-before)
}
