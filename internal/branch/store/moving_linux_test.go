package store

// BenchmarkLongTail measures a branch's process with far more keys than its memory holds:
//
//	go test ./internal/branch/store -run '^$' -bench LongTail -benchtime 1x -timeout 1h -keys 100000000
//
// For a memory limit that includes the page cache, give as -binary a script that puts a branch into a cgroup and then runs the program.
// Without cgroups, -memory-mb starves the branch of the cache much as that would, but enforces nothing.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

var benchFleet = flag.String("fleet", "", "a folder in which BenchmarkLongTail leaves its fleet")

var benchProfiles = flag.String("profiles", "", "a folder in which BenchmarkLongTail saves profiles of each minute")

var benchMemory = flag.Float64("memory-mb", 0, "BenchmarkLongTail drops the branch's files from the page cache while those and its memory are over so many MB")

// squeeze drops a folder's files from the page cache, the one with the most there first, until they have at most so many MB.
func squeeze(dir string, mostMB float64) {
	cached, sum := map[*os.File]float64{}, 0.0
	for _, path := range must(filepath.Glob(filepath.Join(dir, "*"))) {
		file, err := os.Open(path)
		if err != nil {
			continue // the branch has removed it
		}
		defer file.Close()
		var stat unix.Cachestat_t
		must(0, unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &stat, 0))
		cached[file] = float64(stat.Cache) * float64(os.Getpagesize()) / 1e6
		sum += cached[file]
	}
	for _, file := range slices.SortedFunc(maps.Keys(cached), func(a, b *os.File) int { return cmp.Compare(cached[b], cached[a]) }) {
		if sum > mostMB {
			must(0, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			sum -= cached[file]
		}
	}
}

// tailKey returns a key of 100 bytes, of which 64 are random, and the size of its object. It is in one of 5,000 directories.
func tailKey(key []byte, rank int) (_ []byte, size uint64) {
	var random [32]byte
	x := uint64(rank)
	for i := 0; i < len(random); i += 8 {
		x = scramble(x)
		binary.LittleEndian.PutUint64(random[i:], x)
	}
	key = append(append(key[:0], "/assets/site-"...), '0'+byte(rank%5), '/', 'd')
	key = append(strconv.AppendUint(key, 1000+x%1000, 10), '/')
	key = append(hex.AppendEncode(key, random[:]), [...]string{"/large/main.jpg", "/small/icon.png", "/video/clip.mp4"}[x>>32%3]...)
	return key, uint64(min(4000/math.Pow(float64(x>>11+1)/(1<<53), 1/1.2), 1e8))
}

// A longTail sends requests, and counts them by rank.
type longTail struct {
	gauged
	requests []atomic.Uint32
	mu       sync.Mutex
	waits    []time.Duration
	refused  int
}

// send sends n updates until they are taken.
func (l *longTail) send(n int, update func(i int) (rank int, requests uint64)) error {
	body := tsv(func(add adder) {
		var key []byte
		var size uint64
		for i := range n {
			rank, requests := update(i)
			key, size = tailKey(key, rank)
			l.requests[rank].Add(uint32(requests))
			add(key, []uint64{requests, requests * size, (requests + 3) / 4, (requests + 3) / 4 * size})
		}
	})
	for {
		var status int
		took := timed(func() { status = postWhole(l.URL+"/v1/updates", body) })
		if took > time.Second || status != http.StatusOK {
			report("  at "+time.Now().Format(time.TimeOnly), "status %d after %.0f ms", status, millis(took))
		}
		l.mu.Lock()
		l.waits = append(l.waits, took)
		if status == http.StatusTooManyRequests {
			l.refused++
		}
		l.mu.Unlock()
		if status == http.StatusOK {
			return nil
		} else if status != http.StatusTooManyRequests {
			return fmt.Errorf("status %d", status)
		}
		time.Sleep(time.Second)
	}
}

func (l *longTail) phase(what, dir string, do func()) {
	var disk float64
	l.measure(what, func() { disk = highest(func() float64 { return folderMB(dir, "") }, do) })
	l.mu.Lock()
	defer l.mu.Unlock()
	slices.Sort(l.waits)
	if len(l.waits) > 0 {
		prompt, _ := slices.BinarySearch(l.waits, time.Second)
		report("  acknowledgements", "p99 %.0f ms, worst %.0f; of %d, %d took over 1 s and %d were refused", p99(l.waits), millis(slices.Max(l.waits)), len(l.waits), len(l.waits)-prompt, l.refused)
	}
	report("  disk", "%.0f MB at most, then %.0f", disk, folderMB(dir, ""))
	l.waits, l.refused = nil, 0
}

// truth returns the top of each of some questions without a window, by brute force.
func (l *longTail) truth(b *testing.B, questions []client.Question) [][]valuedKey {
	const parts = 4
	var mu sync.Mutex
	all := make([]map[string]uint64, len(questions))
	inParallel(b, parts, func(part int) error {
		var matchers []*item.Matcher
		sums, floors := make([]map[string]uint64, len(questions)), make([]uint64, len(questions))
		for i, q := range questions {
			matchers = append(matchers, item.Selection{Prefix: q.Prefix, Filter: must(item.NewFilter(q.Contains, q.Exclude, q.Suffix)), Depth: q.Depth}.Matcher())
			sums[i] = map[string]uint64{}
		}
		var key []byte
		var size uint64
		for rank := part; rank < len(l.requests); rank += parts {
			key, size = tailKey(key, rank)
			for i, q := range questions {
				value := uint64(l.requests[rank].Load())
				if q.By == "bytes_saved" {
					value *= size
				}
				if value < floors[i] || !bytes.HasPrefix(key, []byte(q.Prefix)) || !matchers[i].Keeps(key) {
					continue
				}
				if q.Depth > 0 {
					sums[i][string(matchers[i].Group(key))] += value
					continue
				}
				sums[i][string(key)] = value
				if len(sums[i]) > 4*q.K {
					top := topOf(sums[i], q.K)
					floors[i], sums[i] = top[q.K-1].value, map[string]uint64{}
					for _, it := range top {
						sums[i][it.key] = it.value
					}
				}
			}
		}
		mu.Lock()
		defer mu.Unlock()
		for i := range questions {
			all[i] = manifest.CloneMap(all[i])
			for key, value := range sums[i] {
				all[i][key] += value
			}
		}
		return nil
	})
	var tops [][]valuedKey
	for i, q := range questions {
		tops = append(tops, topOf(all[i], q.K))
	}
	return tops
}

type valuedKey struct {
	key   string
	value uint64
}

func topOf(sums map[string]uint64, k int) (top []valuedKey) {
	for key, value := range maps.All(sums) {
		top = append(top, valuedKey{key, value})
	}
	slices.SortFunc(top, func(a, b valuedKey) int { return cmp.Or(cmp.Compare(b.value, a.value), cmp.Compare(a.key, b.key)) })
	return top[:min(k, len(top))]
}

func BenchmarkLongTail(b *testing.B) {
	longTailAfter(b, func(l *longTail, t traffic) {
		const batch = 10_000
		perWeight := 24 * 3600 * updatesPerSecond / t.weight(t.keys)
		l.phase("a bulk load of a day's traffic", l.Dir, func() {
			inParallel(b, t.keys/batch, func(n int) error {
				return l.send(batch, func(i int) (int, uint64) {
					rank := int(uint64(n*batch+i) * 2654435761 % uint64(t.keys))
					return rank, max(1, poisson(perWeight*(1-zipfExponent)*math.Pow(float64(rank)+1.5, -zipfExponent)))
				})
			})
		})
	})
}

func longTailAfter(b *testing.B, load func(*longTail, traffic)) {
	fleet := launchtest.Start(b, launch.Spec{Dir: *benchFleet, Branches: 1, Links: launch.NoLinks, DirectDisks: true, Binary: *benchBinary, Env: []string{"GOMAXPROCS=2"}})
	t, hq, began := traffic{*benchKeys}, must(fleet.Client()), time.Now()
	l := &longTail{gauged: gauged{fleet.Branches[0]}, requests: make([]atomic.Uint32, t.keys)}
	dir := l.Dir
	if *benchMemory > 0 {
		pid := l.PID()
		defer repeating(100*time.Millisecond, func() { squeeze(dir, *benchMemory-cmp.Or(residentMB(pid), *benchMemory)) })()
	}
	if *benchProfiles != "" {
		go func() { must(0, fleet.KeepProfiles(b.Context(), *benchProfiles)) }()
	}
	load(l, t)
	flow := func() (stop func()) {
		return repeating(100*time.Millisecond, func() { must(0, l.send(updatesPerSecond/10, func(int) (int, uint64) { return t.draw(), 1 })) })
	}
	stop := flow()
	l.phase("3,000 updates a second", dir, func() { time.Sleep(time.Minute) })

	const by = "bytes_saved"
	checked := []client.Question{
		{By: by, K: 100}, {By: "requests", K: 100}, {By: by, K: 1000}, {By: by, K: 100, Prefix: "/assets/site-3/"},
		{By: by, K: 100, Prefix: "/assets/site-1/d1234/"}, {By: "requests", K: 100, Prefix: "/assets/site-2/d1777/a"},
		{By: by, K: 100, Depth: 3}, {By: by, K: 100, Depth: 4}, {By: by, K: 100, Suffix: []string{".mp4"}}, {By: "requests", K: 100, Contains: []string{"/d12"}},
		{By: by, K: 100, Contains: []string{"abcdef"}}, // its winners are in the tail
	}
	step := began.Truncate(5 * time.Minute).Add(5 * time.Minute)
	windows := []client.Question{{By: by, K: 100, Last: 5 * time.Minute}, {By: "misses", K: 100, Last: time.Hour, Also: []string{by}}}
	if step.Before(time.Now()) {
		windows = append(windows, client.Question{By: by, K: 100, Since: step}, client.Question{By: by, K: 100, Until: step, Depth: 2})
	}
	ask := func(q client.Question) (answer *client.Answer, ms float64) {
		q.Wait = 5 * time.Minute
		took := timed(func() { answer = must(hq.Top(b.Context(), q)) })
		if answer.Status != client.Exact {
			b.Errorf("%+v lacks %+v", q, answer.Missing)
		}
		return answer, millis(took)
	}
	askAll := func() {
		for _, q := range slices.Concat(checked, windows) {
			_, first := ask(q)
			time.Sleep(time.Second)
			_, second := ask(q)
			_, third := ask(q)
			what := fmt.Sprint("  ", q.By, " k=", q.K, " ", q.Prefix, q.Contains, q.Suffix, " depth ", q.Depth, " last ", q.Last)
			report(what, "%.0f ms, then %.0f and %.0f (an edge: %v)", first, second, third, !q.Since.IsZero() || !q.Until.IsZero())
		}
	}
	l.phase("questions", dir, askAll)
	l.phase("the same again", dir, askAll)
	stop()
	l.measure("a kill, until it is ready", func() { l.restart(b) })
	must(0, fleet.WaitConnected(b.Context()))
	for i, want := range l.truth(b, checked) {
		answer, _ := ask(checked[i])
		var got []valuedKey
		for _, it := range answer.Items {
			got = append(got, valuedKey{it.Key, uint64(it.Lower)})
		}
		if !slices.Equal(got, want) {
			b.Errorf("%+v gives %v, want %v", checked[i], got, want)
		}
	}
}

// BenchmarkDaysOfNewKeys follows a branch with a retention of 35 days, at a hundredth of its size in all but time.
// It takes 2.6 million new keys a day, or ten times that, and a tenth as many that return.
func BenchmarkDaysOfNewKeys(b *testing.B) {
	const scale = 100
	for _, daily := range []int{2_600_000 / scale, 26_000_000 / scale} {
		c := newClock()
		opts := Options{Dir: b.TempDir(), Branch: "b1", Secret: testSecret, Now: c.now, Uptime: c.uptime, Retention: 35 * 24 * time.Hour, MemoryKeys: DefaultMemoryKeys / scale, limits: defaultLimits}
		l := &opts.limits
		l.moveKeys, l.tail.RunKeys, l.retry = l.moveKeys/scale, l.tail.RunKeys/scale, time.Millisecond
		s, sent, written := mustOpen(b, opts), 0, writtenMB()
		for n := range 56 * 6 {
			c.Add(4 * hour)
			s.HearTime(c.now(), nil)
			batch := s.NewBatch("", 0)
			for i := range daily / 6 * 11 / 10 {
				rank := max(sent-1-rand.IntN(30*daily), 0)
				if i%11 > 0 {
					rank, sent = sent, sent+1
				}
				key, size := tailKey(nil, rank)
				must(0, batch.Add(key, []uint64{1, size, 1, size, 0, 0}))
			}
			must(s.Apply(b.Context(), batch))
			settle(s)
			if (n+1)%(7*6) == 0 {
				var memory runtime.MemStats
				runtime.GC()
				runtime.GC() // which empties the pools
				runtime.ReadMemStats(&memory)
				report(fmt.Sprintf("%d new keys a day, day %d", daily, (n+1)/6), "%d keys, %d slots, %.1f MB of heap, %d runs; %.0f MB, of which the tail has %.0f; %.1f written a day",
					s.Health().Keys, s.rows.Slots(), float64(memory.HeapAlloc)/1e6, len(s.editions.now.Load().editionInfo.Runs), folderMB(opts.Dir, ""), folderMB(opts.Dir, disk.RunKind), (writtenMB()-written)/7)
				written = writtenMB()
			}
		}
		s.Close()
	}
}
