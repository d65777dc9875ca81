package words

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/core/coding"
)

const (
	// Keys with more than mostEntries words and stand-ins, or with more than mostRanges in their lists, get an empty dictionary.
	// That bounds a builder at about 10 MB. Most keys take a tenth of that.
	mostEntries, mostRanges = 1<<15 - 1, 24 * Keys
	// A run that looks random gets no stand-in if it has at most shortRun bytes and was seen lately, as "m3u8" or "2024" is.
	shortRun = 8
	// Nor do the first so many runs of each mix of kinds that has more than hexadecimal digits, if they have at most longRun bytes.
	// Such a run is often a name, as "libgfortran5" is, and even a few stand-ins for it would have most texts read most blocks of keys.
	spared, longRun = Keys / 16, 100
)

// A Builder makes one index after another. The zero Builder is ready.
type Builder struct {
	keys    uint16
	tooMany bool
	// text has the entries' words and stand-ins, and byHash has one more than the number of each entry.
	text    []byte
	entries []entry
	byHash  [2 * (mostEntries + 1)]uint16
	// ranges are those that have ended, in the order in which they did.
	ranges []keyRange
	// lately has the hashes of some short runs that got a stand-in.
	lately [1 << 10]uint32
	// named counts the entries of spared runs, by their kinds.
	named [2 * beyondASCII]int

	// key is the last one, between zero bytes. Its first words are in settled, with the place of each one's last byte.
	key     []byte
	settled []placedEntry

	dictionary, lists []byte
}

// An entry is a word or a stand-in.
type entry struct {
	at        uint32
	length    uint8
	isStandIn bool
	// The keys from first to before end are its last range, and the range before that ended at before.
	before, first, end uint16
	// listed is the size of its list, and then where the list is being written.
	listed uint32
}

type keyRange struct{ entry, gap, length uint16 }

type placedEntry struct {
	entry uint16
	last  int
}

// Add takes the next of at most Keys keys. It is quickest if they are sorted.
func (b *Builder) Add(key []byte) {
	if b.tooMany {
		return
	}
	if len(b.key) == 0 {
		b.key = append(b.key, 0)
	}
	shared := coding.SharedPrefix(b.key[1:], key)
	b.key = append(append(b.key[:1+shared], key[shared:]...), 0)
	at, n := 0, 0
	for ; n < len(b.settled) && b.settled[n].last <= shared; n++ {
		b.list(b.settled[n].entry)
		at = b.settled[n].last
	}
	b.settled = b.settled[:n]
	for settling := true; at <= len(key); {
		if len(b.entries) == mostEntries || len(b.ranges) > mostRanges {
			b.tooMany = true
			return
		}
		end, all := runAt(b.key, at+1)
		e, settled := b.entryFor(b.key[at:end+1], all)
		b.list(e)
		settling = settling && settled
		if settling {
			b.settled = append(b.settled, placedEntry{e, end})
		}
		at = end
	}
	b.keys++
}

// entryFor returns the entry of a word or of its stand-in. That is not settled if the word may yet get its own.
func (b *Builder) entryFor(word []byte, all kinds) (e uint16, settled bool) {
	length := len(word) - 2
	if !looksRandom(length, all) {
		return b.find(word, xxh3.Hash(word), false), true
	}
	hasRoom := len(b.entries) < mostEntries*3/4
	if hasRoom && all&^(digit|lowerHex|upperHex) != 0 && length <= longRun && b.named[all] < spared {
		before := len(b.entries)
		e = b.find(word, xxh3.Hash(word), false)
		b.named[all] += len(b.entries) - before
		return e, true
	}
	mayRecur := hasRoom && length <= shortRun
	if mayRecur {
		hash := xxh3.Hash(word)
		seen := &b.lately[hash>>32%uint64(len(b.lately))]
		if *seen == uint32(hash) {
			return b.find(word, hash, false), true
		}
		*seen = uint32(hash)
	}
	in := standIn{word[0], all, word[len(word)-1]}
	return b.find(in[:], (uint64(in[0])<<16|uint64(in[1])<<8|uint64(in[2]))*0x9e3779b97f4a7c15>>32, true), !mayRecur
}

// find returns the number of an entry, which it adds if need be.
func (b *Builder) find(text []byte, hash uint64, isStandIn bool) uint16 {
	for ; ; hash++ {
		place := &b.byHash[hash%uint64(len(b.byHash))]
		if *place == 0 {
			b.entries = append(b.entries, entry{at: uint32(len(b.text)), length: uint8(len(text)), isStandIn: isStandIn, first: b.keys, end: b.keys})
			b.text, *place = append(b.text, text...), uint16(len(b.entries))
			return *place - 1
		}
		if e := &b.entries[*place-1]; e.isStandIn == isStandIn && bytes.Equal(b.textOf(e), text) {
			return *place - 1
		}
	}
}

func (b *Builder) textOf(e *entry) []byte { return b.text[e.at:][:e.length] }

// list puts the present key in an entry's list.
func (b *Builder) list(number uint16) {
	e := &b.entries[number]
	if e.end < b.keys {
		b.endRange(number)
		e.before, e.first = e.end, b.keys
	}
	e.end = b.keys + 1
}

func (b *Builder) endRange(number uint16) {
	e := &b.entries[number]
	r := keyRange{number, e.first - e.before, e.end - e.first}
	var room [8]byte
	b.ranges, e.listed = append(b.ranges, r), e.listed+uint32(len(appendRange(room[:0], r.gap, r.length)))
}

// Finish returns the index of the keys since the last call. It is valid until the next.
func (b *Builder) Finish() (dictionary, lists []byte) {
	b.dictionary, b.lists = b.dictionary[:0], b.lists[:0]
	if !b.tooMany {
		b.write()
	}
	b.keys, b.tooMany, b.text, b.entries, b.ranges, b.settled = 0, false, b.text[:0], b.entries[:0], b.ranges[:0], b.settled[:0]
	clear(b.byHash[:])
	clear(b.named[:])
	return b.dictionary, b.lists
}

func (b *Builder) write() {
	var words, standIns []*entry
	for i := range b.entries {
		b.endRange(uint16(i))
		if e := &b.entries[i]; e.isStandIn {
			standIns = append(standIns, e)
		} else {
			words = append(words, e)
		}
	}
	put := func(n uint32) { b.dictionary = binary.LittleEndian.AppendUint32(b.dictionary, n) }
	put(uint32(len(words)))
	put(uint32(len(standIns)))
	var text, listed uint32
	for _, e := range words {
		text += uint32(e.length)
		put(text)
	}
	all := append(words, standIns...)
	for _, e := range all {
		e.listed, listed = listed, listed+e.listed
		put(listed)
	}
	for _, e := range all {
		b.dictionary = append(b.dictionary, b.textOf(e)...)
	}
	b.lists = slices.Grow(b.lists, int(listed))[:listed]
	for _, r := range b.ranges {
		e := &b.entries[r.entry]
		e.listed = uint32(len(appendRange(b.lists[:e.listed], r.gap, r.length)))
	}
}
