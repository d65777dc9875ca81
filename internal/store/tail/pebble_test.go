package tail

// A tail on Pebble, and the same work done by both:
//
//	go test ./internal/store/tail -run '^$' -bench Rivals -benchtime 1x -timeout 1h

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/item"
)

var rivalKeys = flag.Int("keys", 14_000_000, "how many keys BenchmarkRivals moves")

type mover struct {
	key     []byte
	id      item.ID
	history []Piece
}

// A rival is a tail, as far as the work below needs one.
type rival interface {
	move(byKey []mover, edges Edges)
	settle()
	total(q Query) float64
	under(fps []item.Fingerprint, q Query) (sum uint64)
}

// A pebbleTail has each record twice: under "k" and its key, and under "i" and its id. The second needs the key too,
// since there is no rank by which to tell whether it has a prefix. A move is ingested as two sorted tables of merge
// operands, so it reads nothing and writes no log: that is Pebble at its best.
type pebbleTail struct {
	db   *pebble.DB
	opts *pebble.Options
	dir  string
}

// An operand is a key's text, which may be empty, and then its pieces.
type operands struct{ value []byte }

func (o *operands) MergeNewer(value []byte) error {
	d := decoder{rest: value}
	d.bytes()
	o.value = append(o.value, d.rest...)
	return nil
}
func (o *operands) MergeOlder(value []byte) error          { return o.MergeNewer(value) }
func (o *operands) Finish(bool) ([]byte, io.Closer, error) { return o.value, nil, nil }

func openPebble(dir string) *pebbleTail {
	opts := &pebble.Options{CacheSize: 32 << 20, FormatMajorVersion: pebble.FormatNewest, DisableWAL: true, Merger: &pebble.Merger{
		Name:  "pieces",
		Merge: func(_, value []byte) (pebble.ValueMerger, error) { return &operands{slices.Clone(value)}, nil },
	}}
	opts.ApplyCompressionSettings(func() pebble.DBCompressionSettings {
		return pebble.UniformDBCompressionSettings(sstable.ZstdCompression)
	})
	opts.Levels[0].BlockSize = 16 << 10
	opts.EnsureDefaults()
	return &pebbleTail{must(pebble.Open(dir, opts)), opts, dir}
}

func (p *pebbleTail) move(byKey []mover, _ Edges) {
	byID := slices.Clone(byKey)
	slices.SortFunc(byID, func(a, b mover) int { return a.id.Compare(b.id) })
	var paths []string
	for kind, movers := range map[byte][]mover{'k': byKey, 'i': byID} {
		path := filepath.Join(p.dir, fmt.Sprintf("%c.new", kind))
		file := objstorageprovider.NewFileWritable(must(vfs.Default.Create(path, vfs.WriteCategoryUnspecified)))
		w := sstable.NewWriter(file, p.opts.MakeWriterOptions(0, p.db.TableFormat()))
		var name, value []byte
		for _, m := range movers {
			name, value = append(append(name[:0], kind), m.key...), append(value[:0], 0)
			if kind == 'i' {
				name, value = m.id.Append(name[:1]), appendBytes(value[:0], m.key)
			}
			for _, piece := range m.history {
				value = binary.AppendUvarint(binary.AppendUvarint(value, piece.Cut*8+uint64(piece.Counter)), piece.Value)
			}
			must(0, w.Merge(name, value))
		}
		must(0, w.Close())
		paths = append(paths, path)
	}
	must(0, p.db.Ingest(context.Background(), paths))
}

func (p *pebbleTail) settle() {
	for idle := 0; idle < 5; idle++ {
		if time.Sleep(100 * time.Millisecond); p.db.Metrics().Compact.NumInProgress > 0 {
			idle = 0
		}
	}
}

func valueOf(operand []byte, q Query) (key []byte, value uint64) {
	d := decoder{rest: operand}
	for key = d.bytes(); len(d.rest) > 0; {
		if head, v := d.uvarint(), d.uvarint(); int(head%8) == q.Counter && q.Since < head/8 && head/8 <= q.Until {
			value += v
		}
	}
	return key, value
}

func (p *pebbleTail) total(q Query) (total float64) {
	it := must(p.db.NewIter(&pebble.IterOptions{LowerBound: []byte("k" + q.Prefix), UpperBound: []byte("k" + q.Prefix + "\xff")}))
	defer it.Close()
	matcher := item.Selection{Prefix: q.Prefix, Filter: q.Filter, Depth: q.Depth}.Matcher()
	var levels item.Histogram
	var group []byte
	for it.First(); it.Valid(); it.Next() {
		key := it.Key()[1:]
		if q.Filter != (item.Filter{}) && !matcher.Keeps(key) {
			continue
		}
		if q.Depth > 0 && (group == nil || !bytes.HasPrefix(key, group)) {
			group = slices.Clone(matcher.Group(key))
		}
		_, value := valueOf(it.Value(), q)
		levels[item.LevelOf(value)]++
		total += float64(value)
	}
	return total
}

func (p *pebbleTail) under(fps []item.Fingerprint, q Query) (sum uint64) {
	it := must(p.db.NewIter(nil))
	defer it.Close()
	for _, fp := range fps {
		start := binary.BigEndian.AppendUint32([]byte{'i'}, uint32(fp)<<8)[:4]
		for it.SeekGE(start); it.Valid() && bytes.HasPrefix(it.Key(), start); it.Next() {
			if key, value := valueOf(it.Value(), q); bytes.HasPrefix(key, []byte(q.Prefix)) {
				sum += value
			}
		}
	}
	return sum
}

type osFile struct {
	*os.File
	out     *bufio.Writer
	offsets []int64
}

func (f *osFile) add(block []byte) error {
	f.offsets = append(f.offsets, f.Size()+int64(len(block)))
	_, err := f.out.Write(block)
	return err
}

func (f *osFile) Reader(bool) func(int) ([]byte, error) {
	var buf []byte
	return func(block int) ([]byte, error) {
		n := int(f.offsets[block+1] - f.offsets[block])
		buf = slices.Grow(buf[:0], n)[:n]
		_, err := f.ReadAt(buf, f.offsets[block])
		return buf, err
	}
}
func (f *osFile) Malformed(int) error { return errMalformed }
func (f *osFile) Size() int64         { return f.offsets[len(f.offsets)-1] }
func (f *osFile) Close()              { f.File.Close(); os.Remove(f.Name()) }

type runsTail struct {
	*Tail
	dir string
}

func (r *runsTail) write(write func(Writer) (RunInfo, error)) *Run {
	file := must(os.CreateTemp(r.dir, ""))
	f := &osFile{file, bufio.NewWriterSize(file, 64<<10), []int64{0}}
	info := must(write(f.add))
	must(0, f.out.Flush())
	must(0, f.Sync())
	return must(OpenRun(info, f))
}

func (r *runsTail) move(byKey []mover, edges Edges) {
	m := r.NewMove(len(byKey))
	defer m.Free()
	for _, k := range byKey {
		m.Offer(k.id)
	}
	must(0, m.Recall(func(err error) { panic(err) }))
	m.Begin(edges)
	for _, k := range byKey {
		m.Take(k.id, k.history)
	}
	r.Tail = m.Result(r.write(func(add Writer) (RunInfo, error) {
		return m.Write(0, add, func() (key []byte, _ error) {
			if len(byKey) > 0 {
				key, byKey = byKey[0].key, byKey[1:]
			}
			return key, nil
		})
	}))
	for m := r.NextMerge(edges, 1<<40); m != nil; m = r.NextMerge(edges, 1<<40) {
		r.Tail = m.Result(r.Tail, r.write(func(add Writer) (RunInfo, error) { return m.Write(0, add, nil) }))
		for _, s := range m.sources {
			s.Close()
		}
	}
}

func (r *runsTail) settle() {}

func (r *runsTail) total(q Query) float64 { return must(r.Select(q).summarize(0)).total }

func (r *runsTail) under(fps []item.Fingerprint, q Query) (sum uint64) {
	for _, value := range (Join{list{}, r.Select(q), func(err error) { panic(err) }}).Under(fps, item.FingerprintBits) {
		sum += value
	}
	return sum
}

func rivalKey(k int) mover {
	rng := rand.New(rand.NewPCG(uint64(k), 1))
	var random []byte
	for range 4 {
		random = binary.LittleEndian.AppendUint64(random, rng.Uint64())
	}
	key := append(strconv.AppendInt(fmt.Appendf(nil, "/assets/site-%d/d", k%5), 1000+rng.Int64N(1000), 10), '/')
	key = append(hex.AppendEncode(key, random), [...]string{"/large/main.jpg", "/small/icon.png", "/video/clip.mp4"}[rng.IntN(3)]...)
	size := uint64(min(4000/math.Pow(1-rng.Float64(), 1/1.2), 1e8))
	return mover{key, secret.ID(key), []Piece{{0, 0, 1}, {1, 0, size}, {2, 0, 1}, {3, 0, size}}}
}

// spent returns the CPU time and the bytes written so far.
func spent() (time.Duration, int64) {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Oublock * 512
}

func BenchmarkRivals(b *testing.B) {
	const moveKeys = 1_400_000
	work := func(b *testing.B, r rival, dir string) {
		var edges Edges
		var cpu time.Duration
		rng := rand.New(rand.NewPCG(1, 1))
		_, wrote := spent()
		for first := 0; first < *rivalKeys; first += moveKeys {
			cut := uint64(len(edges.Cuts) + 1)
			edges.Cuts = append(slices.Clip(edges.Cuts), cut)
			movers := make([]mover, 0, moveKeys)
			for k := first; k < first+moveKeys; k++ {
				m := rivalKey(k)
				if k%10 == 0 && first > 0 { // one in ten returns
					m = rivalKey(rng.IntN(first))
				}
				for i := range m.history {
					m.history[i].Cut = cut
				}
				movers = append(movers, m)
			}
			slices.SortFunc(movers, func(a, b mover) int { return bytes.Compare(a.key, b.key) })
			movers = slices.CompactFunc(movers, func(a, b mover) bool { return a.id == b.id })
			before, _ := spent()
			r.move(movers, edges)
			r.settle()
			after, _ := spent()
			cpu += after - before
		}
		var size int64
		for _, entry := range must(os.ReadDir(dir)) {
			size += must(entry.Info()).Size()
		}
		_, written := spent()
		fmt.Printf("moves: %.1f s of CPU, %d MB written, %d MB on disk\n", cpu.Seconds(), (written-wrote)/1e6, size/1e6)
		timed := func(what string, do func() any) {
			before, _ := spent()
			result := do()
			after, _ := spent()
			fmt.Printf("%s: %v of CPU (%v)\n", what, (after - before).Round(time.Millisecond), result)
		}
		all := Query{Counter: 1, Until: 1 << 50}
		for _, q := range []Query{all, {Counter: 1, Since: 8, Until: 1 << 50}, {Counter: 1, Until: 1 << 50, Prefix: "/assets/site-3/"},
			{Counter: 1, Until: 1 << 50, Depth: 4}, {Counter: 1, Until: 1 << 50, Filter: item.Filter{Contains: "abcdef"}}} {
			timed(fmt.Sprintf("%+v", q), func() any { return r.total(q) })
		}
		var fps []item.Fingerprint
		for fp := range 1000 {
			fps = append(fps, item.Fingerprint(fp*16_000))
		}
		timed("1,000 fingerprints", func() any { return r.under(fps, all) })
	}
	b.Run("runs", func(b *testing.B) {
		config, dir := testConfig(0), b.TempDir()
		config.Counters, config.Limits = 4, DefaultLimits
		work(b, &runsTail{Empty(config), dir}, dir)
	})
	b.Run("pebble", func(b *testing.B) {
		p := openPebble(b.TempDir())
		defer p.db.Close()
		work(b, p, p.dir)
	})
}
