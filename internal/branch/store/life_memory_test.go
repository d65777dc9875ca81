package store

import (
	"reflect"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/branch/store/manifest"
)

// A store's memory may follow its keys, and not its age. A key has a row of 33 bytes, its part of
// the index, and its text until the next checkpoint. The trails and the tallies follow other things, and are weighed apart.
// In the usual lives they are few, and must also fit in as many fixed bytes again.
const fixedBytes, bytesPerKey = 64 << 10, 80

// weighTrails checks that each trail has at most one value for each batch or run, and no more than its limit. It then empties them.
func (l *life) weighTrails(m *manifest.Manifest) {
	check := func(length, capacity int, most uint64) {
		// An array doubles as it grows, and is then rounded up.
		most = min(most, manifest.LongestTrail)
		if uint64(length) > most || uint64(capacity) > 3*most+16 {
			l.Fatalf("a trail has %d values and room for %d, where %d are allowed", length, capacity, most)
		}
	}
	check(len(m.Digests), cap(m.Digests), m.Seq)
	check(len(m.Runs), cap(m.Runs), m.RunCount)
	check(len(m.RunStarts), cap(m.RunStarts), m.RunCount)
	m.Digests, m.Runs, m.RunStarts = nil, nil, nil
	for name, p := range m.Producers {
		check(len(p.Sums), cap(p.Sums), p.Batch)
		for _, later := range p.Later {
			check(len(later.Sums), cap(later.Sums), p.Batch)
		}
		check(len(p.Origins), cap(p.Origins), p.Batch)
		check(len(p.Arrivals), cap(p.Arrivals), p.Batch)
		check(len(p.IDs), cap(p.IDs), p.Batch)
		check(len(p.Spaces), cap(p.Spaces), p.Batch)
		p.Sums, p.Later, p.Origins, p.Arrivals, p.IDs, p.Spaces = nil, nil, nil, nil, nil, nil
		m.Producers[name] = p
	}
}

// weighTallies checks that they follow the questions of the last hours and the keys, and then empties them.
func (l *life) weighTallies(ts *tallies) {
	// Each round of questions has five selections, in up to four counters. Idle tallies go when the next is made.
	rounds := 0
	for i, at := range l.askedAt {
		first, _ := slices.BinarySearch(l.askedAt, at-tallyIdle)
		rounds = max(rounds, i+1-first)
	}
	l.askedAt = nil
	size := reachable(reflect.ValueOf(ts), map[uintptr]bool{})
	l.noteMost("bytes of tallies", size)
	if len(ts.all) > 5*4*rounds || size > 2*tallyBytes*(1+len(ts.all))+32*l.mostKeys*len(ts.all) {
		l.Fatalf("%d tallies of %d rounds take %d bytes, for %d keys", len(ts.all), rounds, size, l.mostKeys)
	}
	*ts = tallies{}
}

// closeAndWeigh closes the store, and checks all the memory that it held: the arrays outside
// the heap as far as they are written, and all that can be reached from it in the heap.
func (l *life) closeAndWeigh() {
	s := l.s
	if s == nil || s.closed {
		return
	}
	settle(s)
	s.mu.RLock()
	size := int(s.rows.Slots())*(1+8*(2+s.rows.Counters)) + 4*len(s.rows.Index) + s.fresh.bytes()
	s.mu.RUnlock()
	s.Close()
	if all := size + reachable(reflect.ValueOf(s), map[uintptr]bool{}); l.usual && all > 2*fixedBytes+bytesPerKey*l.mostKeys {
		l.Fatalf("it holds %d bytes of memory with its trails and tallies, and never had over %d keys", all, l.mostKeys)
	}
	l.weighTallies(&s.tallies)
	l.weighTrails(s.published())
	l.weighTrails(s.saved.Manifest)
	size += reachable(reflect.ValueOf(s), map[uintptr]bool{})
	l.noteMost("bytes of memory", size)
	l.noteMost("keys", l.mostKeys)
	if size > fixedBytes+bytesPerKey*l.mostKeys {
		l.Fatalf("it holds %d bytes of memory, and never had over %d keys", size, l.mostKeys)
	}
}

// reachable returns about the bytes that v refers to. It does not follow
// interfaces or functions, behind which are the test's file system and clocks, nor the time zone, which the whole process shares.
func reachable(v reflect.Value, seen map[uintptr]bool) (size int) {
	switch v.Kind() {
	case reflect.String:
		return v.Len()
	case reflect.Pointer:
		if v.IsNil() || seen[v.Pointer()] || v.Type() == reflect.TypeFor[*time.Location]() {
			return 0
		}
		seen[v.Pointer()] = true
		return int(v.Type().Elem().Size()) + reachable(v.Elem(), seen)
	case reflect.Struct:
		for i := range v.NumField() {
			size += reachable(v.Field(i), seen)
		}
	case reflect.Map:
		for key, value := range v.Seq2() {
			size += 2*int(key.Type().Size()+value.Type().Size()) + reachable(key, seen) + reachable(value, seen)
		}
	case reflect.Slice:
		size = v.Cap() * int(v.Type().Elem().Size())
		fallthrough
	case reflect.Array:
		// The kinds before Array are plain numbers.
		for i := 0; i < v.Len() && v.Type().Elem().Kind() >= reflect.Array; i++ {
			size += reachable(v.Index(i), seen)
		}
	default:
	}
	return size
}
