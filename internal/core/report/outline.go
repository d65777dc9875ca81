package report

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

// OutlinedBytes is the size of an outline's ceiling, and DirectoryBytes about that of each of its directories. They travel in two thirds of that.
const OutlinedBytes, DirectoryBytes = 4, 4

// An OutlineAsk can be shared by the requests to many branches.
type OutlineAsk struct {
	directories item.Directories
	depths      []int
	message     *wire.OutlineAsk
	// Down is its size, and Up about the most that its reply can take.
	Down, Up int
	// Number is a digest of it, and is not 0.
	Number uint64
}

// NewOutlineAsk asks for at most so many ceilings in each directory, and proof.MaxOutlined in all.
func NewOutlineAsk(directories item.Directories, depths []int) *OutlineAsk {
	a := &OutlineAsk{directories: directories, depths: depths, message: &wire.OutlineAsk{}}
	var packed []byte
	previous := ""
	for i, name := range directories {
		shared := 0
		for shared < min(len(name), len(previous)) && name[shared] == previous[shared] {
			shared++
		}
		for _, n := range []int{depths[i], shared, len(name) - shared} {
			packed = binary.AppendUvarint(packed, uint64(n))
		}
		packed, previous = append(packed, name[shared:]...), name
		a.Up += DirectoryBytes + OutlinedBytes*depths[i]
	}
	packed = wire.AppendDeflated(nil, packed)
	a.message.Directories, a.Down, a.Number = packed, len(packed), xxh3.Hash(packed)|1
	return a
}

// AskForOutline adds an outline to the request.
func (r *Request) AskForOutline(ask *OutlineAsk) { r.Ask.Outline, r.outline = ask.message, ask }

// AskForKeptOutline is AskForOutline for directories that the branch is to keep. They are left out if it is thought to have kept them.
func (r *Request) AskForKeptOutline(ask *OutlineAsk, kept uint64) {
	r.Ask.Outline, r.outline = &wire.OutlineAsk{Kept: ask.Number}, ask
	if kept != ask.Number {
		r.Ask.Outline.Directories = ask.message.Directories
	}
}

// mostKept is how many sets of directories a branch keeps, for all its coordinators.
const mostKept = 4

// keptDirectories has the packed directories of some asks, the last used first. It is safe for concurrent use.
type keptDirectories struct {
	mu   sync.Mutex
	sets [][]byte
}

// of returns those of an ask, or nil if they have been forgotten.
func (k *keptDirectories) of(ask *wire.OutlineAsk) []byte {
	packed := ask.Directories
	if ask.Kept == 0 {
		return packed
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if i := slices.IndexFunc(k.sets, func(set []byte) bool { return xxh3.Hash(set)|1 == ask.Kept }); i >= 0 {
		packed = k.sets[i]
		k.sets = slices.Delete(k.sets, i, i+1)
	}
	if packed != nil {
		k.sets = append([][]byte{packed}, k.sets[:min(len(k.sets), mostKept-1)]...)
	}
	return packed
}

// OutlineBytes is about the most that the request's outline can take, or 0 if it has none.
func (r *Request) OutlineBytes() int {
	if r.outline == nil {
		return 0
	}
	return r.outline.Up
}

func readDirectories(deflated []byte) (directories item.Directories, depths []int, err error) {
	// Whatever is cut off at this limit comes after too many directories.
	var text bytes.Buffer
	if wire.Inflate(&text, deflated, item.MaxDirectories*(item.MaxKeyBytes+3*binary.MaxVarintLen64)+1) != nil {
		return nil, nil, errMalformed
	}
	packed, previous, room := text.Bytes(), "", uint64(proof.MaxOutlined)
	for len(packed) > 0 || len(directories) == 0 {
		var numbers [3]uint64
		for i := range numbers {
			n, size := binary.Uvarint(packed)
			if size <= 0 {
				return nil, nil, errMalformed
			}
			numbers[i], packed = n, packed[size:]
		}
		depth, shared, more := numbers[0], numbers[1], numbers[2]
		if depth > room || shared > uint64(len(previous)) || more > uint64(len(packed)) || shared+more > item.MaxKeyBytes || len(directories) == item.MaxDirectories {
			return nil, nil, errMalformed
		}
		name := previous[:shared] + string(packed[:more])
		if (name > previous) != (len(directories) > 0) {
			return nil, nil, errMalformed
		}
		directories, depths, previous, packed, room = append(directories, name), append(depths, int(depth)), name, packed[more:], room-depth
	}
	return directories, depths, nil
}

// tellOutline gives each directory the lowest threshold that leaves no more items above it than were asked for.
func (r *Reporter) tellOutline(t Table, ask *wire.OutlineAsk, bits int) (*wire.Outline, error) {
	packed := r.directories.of(ask)
	if packed == nil && ask.Kept != 0 {
		return nil, nil
	}
	directories, depths, err := readDirectories(packed)
	if err != nil {
		return nil, err
	}
	outliners := make([]outliner, len(depths))
	rests := t.ByDirectory(directories, func(dir int, id item.ID, value uint64) {
		o := &outliners[dir]
		o.add(outlined{id.Fingerprint(bits), value})
		if len(o.large) > 2*depths[dir]+32 {
			o.trim(depths[dir])
		}
	})
	out, ceilings := outlineWriter{bits: bits}, []proof.Ceiling{}
	for dir, o := range outliners {
		o.trim(depths[dir])
		if rests != nil {
			o.allowFor(rests[dir])
		}
		ceilings = ceilings[:0]
		for _, it := range o.large {
			ceilings = append(ceilings, proof.NewCeiling(it.fingerprint, item.LevelOf(it.value)))
		}
		slices.Sort(ceilings)
		out.directory(o.threshold, item.LevelOf(o.residual), ceilings)
	}
	return &wire.Outline{Codes: out.Bytes()}, nil
}

// An outliner has those of a directory's items so far that are above its threshold, and the sum of the others up to item.MaxValue.
type outliner struct {
	threshold item.Level
	large     []outlined
	residual  uint64
}

type outlined struct {
	fingerprint item.Fingerprint
	value       uint64
}

func (o *outliner) add(it outlined) {
	if it.value > o.threshold.Ceiling() {
		o.large = append(o.large, it)
	} else {
		o.residual = min(o.residual+it.value, item.MaxValue)
	}
}

// trim raises the threshold until at most depth items are above it.
func (o *outliner) trim(depth int) {
	if len(o.large) <= depth {
		return
	}
	var h item.Histogram
	for _, it := range o.large {
		h[item.LevelOf(it.value)]++
	}
	all := o.large
	o.threshold, o.large = h.Leaving(depth, o.threshold), all[:0]
	for _, it := range all {
		o.add(it)
	}
}

// allowFor raises every bound by what the table has left out of the directory.
func (o *outliner) allowFor(rest item.Rest) {
	raised := func(value uint64) uint64 { return min(value+rest.Most, item.MaxValue) }
	all := o.large
	o.threshold, o.large = item.LevelOf(raised(o.threshold.Ceiling())), all[:0]
	o.residual = min(o.residual+rest.Sum, item.MaxValue)
	for _, it := range all {
		if raised(it.value) > o.threshold.Ceiling() {
			it.value = raised(it.value)
		}
		o.add(it)
	}
}

// Outline returns what some leaders alone say about every item.
func (l *Leaders) Outline(bits int) *proof.Outline {
	var h item.Histogram
	for _, e := range l.Entries {
		h[item.LevelOf(e.Value)]++
	}
	threshold := h.Leaving(proof.MaxOutlined, item.LevelOf(l.Rest))
	var ceilings []proof.Ceiling
	for _, e := range l.Entries {
		if e.Value > threshold.Ceiling() {
			ceilings = append(ceilings, proof.NewCeiling(e.ID.Fingerprint(bits), item.LevelOf(e.Value)))
		}
	}
	slices.Sort(ceilings)
	return &proof.Outline{
		Directories: item.Directories{""}, Thresholds: []item.Level{threshold}, Small: []item.Level{proof.Unbounded},
		Ends: []uint16{uint16(len(ceilings))}, Ceilings: ceilings, Bits: bits,
	}
}
