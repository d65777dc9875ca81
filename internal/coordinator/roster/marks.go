package roster

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/sys/prefetch"
)

// The keys of the marks. stillKey and movingKey are followed by a shard's number, and largeKey by a branch's name.
const (
	packedKey = "packed/"
	stillKey  = packedKey + "still/"
	movingKey = packedKey + "moving/"
	largeKey  = packedKey + "large/"
)

// A mark that packs to over largeMarkBytes has a record to itself. With 16,384 branches
// a shard then fits in one write to etcd, whatever the branches claim.
const largeMarkBytes = 3 << 10

var shardKeyTable = func() (keys [fleetstate.Shards][2]string) {
	for n := range keys {
		keys[n] = [2]string{fmt.Sprintf("%s%02d", stillKey, n), fmt.Sprintf("%s%02d", movingKey, n)}
	}
	return keys
}()

func shardKeys(n int) (still, moving string) { return shardKeyTable[n][0], shardKeyTable[n][1] }

// marks has every branch's mark in memory: all that this process has read, merged with all that it has been told.
type marks struct {
	shards [fleetstate.Shards]markShard
	// changes counts the changes that the store should get. It rises under the lock of the shard that changed.
	changes atomic.Uint64
	// voidings counts the raises and reads that have moved a mark's Since. It too rises under the shard's lock.
	voidings atomic.Uint64
	// breaks counts the stored marks that did not just continue those in memory. It too rises under that lock.
	breaks atomic.Uint64
}

type markShard struct {
	mu     sync.Mutex
	byName map[string]*heldMark
	sorted []*heldMark
	// changed is marks.changes as of the shard's last change.
	changed uint64
	// inFlight means that the last call of pack took the shard.
	inFlight bool
}

func (s *markShard) prefetch() {
	for _, held := range s.sorted {
		prefetch.Of(held)
	}
}

func (p *packer) prefetch() {
	prefetch.Slice(p.still.bytes)
	prefetch.Slice(p.moving.bytes)
}

type heldMark struct {
	branch string
	mark   branchmark.Mark
	// packed has mark. Packing it at each change, while it is in the processor's cache, leaves a save only the bytes to copy.
	packed packer
	// by has the serial numbers of the certificates that have raised mark since it was last stored.
	// If there are any, before is the mark without their word.
	by     []string
	before branchmark.Mark
	// raised is marks.changes as of the last raise, and broken is marks.breaks as of the last break.
	raised, broken uint64
	// met is the hash of the stored mark that was last read or written. It is not merged
	// again, since newer tips may no longer say that they include its tips.
	met uint64
	// sent is what pack last took.
	sent packedMark
}

func (h *heldMark) set(mark branchmark.Mark) {
	h.mark = mark
	h.packed.reset()
	h.packed.mark(&h.branch, &h.mark)
}

// A packedMark is a mark with the hash of its packed form.
type packedMark struct {
	branch string
	mark   branchmark.Mark
	hash   uint64
}

var stillSeed, movingSeed = maphash.MakeSeed(), maphash.MakeSeed()

func hashParts(still, moving []byte) uint64 {
	return maphash.Bytes(stillSeed, still) ^ maphash.Bytes(movingSeed, moving)
}

// A markPlace is where one branch's mark is. Its held is nil until the mark has been found, and then never changes.
type markPlace struct {
	branch string
	shard  *markShard
	held   atomic.Pointer[heldMark]
}

func (m *marks) placeOf(branch string) *markPlace {
	return &markPlace{branch: branch, shard: &m.shards[fleetstate.Shard(branch)]}
}

// find returns the mark, or nil if there is none. The caller holds the shard's lock.
func (p *markPlace) find() *heldMark {
	if p.held.Load() == nil {
		p.held.Store(p.shard.byName[p.branch])
	}
	return p.held.Load()
}

func (p *markPlace) get() branchmark.Mark {
	p.shard.mu.Lock()
	defer p.shard.mu.Unlock()
	if held := p.find(); held != nil {
		return held.mark
	}
	return branchmark.Mark{}
}

// with calls f under the lock of a branch's mark, which it adds if there is none.
func (m *marks) with(p *markPlace, f func(*markShard, *heldMark)) {
	s := p.shard
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byName == nil {
		s.byName = map[string]*heldMark{}
	}
	held := p.find()
	if held == nil {
		held = &heldMark{branch: p.branch}
		held.set(branchmark.Mark{})
		i, _ := slices.BinarySearchFunc(s.sorted, p.branch, func(h *heldMark, name string) int { return strings.Compare(h.branch, name) })
		s.byName[p.branch], s.sorted = held, slices.Insert(s.sorted, i, held)
	}
	held.packed.prefetch()
	since := held.mark.Since
	f(s, held)
	if held.mark.Since != since {
		m.voidings.Add(1)
	}
}

// each is with for every branch that has a mark.
func (m *marks) each(f func(*markShard, *heldMark)) {
	for n := range m.shards {
		s := &m.shards[n]
		s.mu.Lock()
		s.prefetch()
		for _, held := range s.sorted {
			f(s, held)
		}
		s.mu.Unlock()
	}
}

// touch has a shard written again. The caller holds its lock.
func (m *marks) touch(s *markShard) { s.changed = m.changes.Add(1) }

func (m *marks) touchAll() { m.each(func(s *markShard, _ *heldMark) { m.touch(s) }) }

// raise merges what the holder of a certificate has shown into a mark, and reports whether that
// adds anything. If it does and the certificate is revoked, the mark stays as it is.
func (m *marks) raise(p *markPlace, serial string, mark branchmark.Mark, revoked func(serial string) bool) (adds, refused bool) {
	m.with(p, func(s *markShard, held *heldMark) {
		old := held.mark
		mark = old.Merge(mark)
		if !mark.Forgives(old) && len(mark.Progress) > len(old.Progress) && mark.Progress.Bytes() > branchmark.MaxProgressBytes {
			mark.Progress = old.Progress.Join(branchmark.Progress{branchmark.Untraced: 1})
		}
		adds = mark.AddsTo(old)
		if adds {
			// This is under the lock, so a later revocation finds the raise in retract.
			refused = revoked(serial)
			if refused {
				return
			}
			if len(held.by) == 0 {
				held.before = old
			}
			if !slices.Contains(held.by, serial) {
				held.by = append(held.by, serial)
			}
			m.touch(s)
			held.raised = s.changed
		}
		if adds || mark.Seen != old.Seen || mark.Unused+old.Unused > 0 {
			held.set(mark)
		}
	})
	return adds, refused
}

// retract takes back the raises that are not stored yet of each mark that a revoked certificate has raised.
func (m *marks) retract(revoked func(serial string) bool, retracting func()) {
	m.each(func(_ *markShard, held *heldMark) {
		if slices.ContainsFunc(held.by, revoked) {
			retracting()
			held.set(held.before)
			held.by, held.before = nil, branchmark.Mark{}
		}
	})
}

// absorb merges the marks of a store, which last had old and now has found. If memory has more
// than the store, as after that has gone back, those shards are written again.
func (m *marks) absorb(old, found records) error {
	var changed [fleetstate.Shards]bool
	large := largeKeysOf(found)
	for key := range fleetstate.Under(old, largeKey) {
		if found[key] == nil {
			changed[fleetstate.Shard(key[len(largeKey):])] = true
		}
	}
	// A question waits for this whenever another coordinator has just answered.
	var merging errgroup.Group
	differs := func(key string) bool { return !bytes.Equal(old[key], found[key]) }
	for n := range m.shards {
		still, moving := shardKeys(n)
		if changed[n] || slices.ContainsFunc(append([]string{still, moving, writtenOffKey(n), revisionsKey(n)}, large[n]...), differs) {
			merging.Go(func() error { return m.absorbShard(n, found, large[n]) })
		}
	}
	return merging.Wait()
}

// largeKeysOf returns, by shard, the keys of the marks that have records to themselves.
func largeKeysOf(found records) (large [fleetstate.Shards][]string) {
	for key := range fleetstate.Under(found, largeKey) {
		n := fleetstate.Shard(key[len(largeKey):])
		large[n] = append(large[n], key)
	}
	return large
}

// storedIn returns all the marks of a shard that a store's records have.
func storedIn(n int, found records, largeKeys []string) ([]packedMark, error) {
	still, moving := shardKeys(n)
	stored, err := unpackShard(moving, found[still], found[moving])
	for i := 0; i < len(largeKeys) && err == nil; i++ {
		var one []packedMark
		one, err = unpackLarge(largeKeys[i], found[largeKeys[i]])
		stored = append(stored, one...)
	}
	if err != nil {
		return nil, err
	}
	return stored, addPast(stored, n, found)
}

func (m *marks) absorbShard(n int, found records, largeKeys []string) error {
	stored, err := storedIn(n, found, largeKeys)
	if err != nil {
		return err
	}
	for _, p := range stored {
		m.meet(p)
	}
	s := &m.shards[n]
	s.mu.Lock()
	defer s.mu.Unlock()
	// The store lacks a mark, or has one in both of its places.
	if len(stored) != len(s.sorted) {
		m.touch(s)
	}
	return nil
}

// meet merges one stored mark. One with no hash is not from the packed records, so those get it.
func (m *marks) meet(stored packedMark) {
	m.with(m.placeOf(stored.branch), func(s *markShard, held *heldMark) {
		if stored.hash != 0 {
			if held.met == stored.hash {
				return
			}
			held.met = stored.hash
		}
		merged := held.mark.MergeStored(stored.mark)
		if !merged.Continues(held.mark) {
			held.broken = m.breaks.Add(1)
		}
		held.set(merged)
		if len(held.by) > 0 {
			held.before = held.before.MergeStored(stored.mark)
		}
		if stored.hash == 0 || held.mark.AddsTo(stored.mark) {
			m.touch(s)
		}
	})
}

func unpackShard(key string, still, moving []byte) (all []packedMark, _ error) {
	p := unpacker(still, moving)
	for p.more() {
		var one packedMark
		still, moving = p.still.bytes, p.moving.bytes
		p.mark(&one.branch, &one.mark)
		one.hash = hashParts(still[:len(still)-len(p.still.bytes)], moving[:len(moving)-len(p.moving.bytes)])
		all = append(all, one)
	}
	if err := p.end(); err != nil {
		return nil, fmt.Errorf("the stored record %q is damaged: %w", key, err)
	}
	return all, nil
}

// unpackLarge reads the length of the still part, that part, and the moving one.
func unpackLarge(key string, value []byte) ([]packedMark, error) {
	var still string
	both := packedPart{bytes: value, unpacking: true}
	both.text(&still)
	if both.failed {
		return nil, fmt.Errorf("the stored record %q is damaged: it is cut short", key)
	}
	return unpackShard(key, []byte(still), both.bytes)
}

// pack returns the records of the shards that have changed since m.changes had some value, and how many
// marks are in them. With onlyStored, it leaves out the raises that no store has had. It is for one caller at a time.
func (m *marks) pack(since uint64, onlyStored bool) (packed records, count int) {
	packed = m.packWhere(func(s *markShard) bool {
		s.inFlight = s.changed > since
		return s.inFlight
	}, func(held *heldMark) (*packer, *branchmark.Mark) {
		one := &held.packed
		held.sent.mark = held.mark
		if onlyStored && len(held.by) > 0 {
			one, held.sent.mark = &packer{}, held.before
			one.mark(&held.branch, &held.before)
		}
		held.sent.hash = hashParts(one.still.bytes, one.moving.bytes) ^ hashPast(&held.sent.mark)
		count++
		return one, &held.sent.mark
	})
	return packed, count
}

// packAll returns the records of all shards.
func (m *marks) packAll() records {
	return m.packWhere(func(*markShard) bool { return true }, func(held *heldMark) (*packer, *branchmark.Mark) { return &held.packed, &held.mark })
}

// packWhere returns the records of the wanted shards. Choose gives the mark to store for a branch, and its packed form.
func (m *marks) packWhere(wanted func(*markShard) bool, choose func(*heldMark) (*packer, *branchmark.Mark)) records {
	packed := make(records, 2*len(m.shards))
	var p packer
	for n := range m.shards {
		s := &m.shards[n]
		s.mu.Lock()
		if wanted(s) {
			p.reset()
			s.prefetch()
			for _, held := range s.sorted {
				held.packed.prefetch()
			}
			var lost, revised packer
			for _, held := range s.sorted {
				one, mark := choose(held)
				p.add(held.branch, one, packed)
				if len(mark.WrittenOff) > 0 {
					lost.writtenOff(&held.branch, &mark.WrittenOff)
				}
				if len(mark.Revisions) > 0 {
					revised.revisions(&held.branch, &mark.Revisions)
				}
			}
			if lost.still.bytes != nil {
				packed[writtenOffKey(n)] = lost.still.bytes
			}
			if revised.still.bytes != nil {
				packed[revisionsKey(n)] = revised.still.bytes
			}
			still, moving := shardKeys(n)
			packed[still], packed[moving] = append([]byte(nil), p.still.bytes...), append([]byte(nil), p.moving.bytes...)
		}
		s.mu.Unlock()
	}
	return packed
}

// add puts one packed mark in p's shard, or in a record of its own if it is large.
func (p *packer) add(branch string, one *packer, large records) {
	still, moving := one.still.bytes, one.moving.bytes
	if len(still)+len(moving) > largeMarkBytes {
		large[largeKey+branch] = slices.Concat(binary.AppendUvarint(nil, uint64(len(still))), still, moving)
	} else {
		p.still.bytes, p.moving.bytes = append(p.still.bytes, still...), append(p.moving.bytes, moving...)
	}
}

// noteStored notes that the store has what pack last returned, with every raise until m.changes was through.
func (m *marks) noteStored(through uint64) {
	m.each(func(s *markShard, held *heldMark) {
		if !s.inFlight {
			return
		}
		held.met, held.before, held.sent = held.sent.hash, held.sent.mark, packedMark{}
		if held.raised <= through {
			held.by, held.before = held.by[:0], branchmark.Mark{}
		}
	})
}

// writeOrder returns the keys in which packed differs from what a store has, in groups that must be
// written together. A key that packed lacks is to be deleted. A mark reaches its new record before it leaves the old.
func writeOrder(packed, has records) (groups [][]string) {
	differs := func(key string) bool { return !bytes.Equal(packed[key], has[key]) }
	for key := range fleetstate.Under(packed, largeKey) {
		if differs(key) {
			groups = append(groups, []string{key})
		}
	}
	var repacked [fleetstate.Shards]bool
	for n := range repacked {
		still, moving := shardKeys(n)
		_, repacked[n] = packed[still]
		group := slices.DeleteFunc([]string{still, moving, writtenOffKey(n), revisionsKey(n)}, func(key string) bool { return !differs(key) })
		if repacked[n] && len(group) > 0 {
			groups = append(groups, group)
		}
	}
	for key := range fleetstate.Under(has, largeKey) {
		if repacked[fleetstate.Shard(key[len(largeKey):])] && packed[key] == nil {
			groups = append(groups, []string{key})
		}
	}
	return groups
}
