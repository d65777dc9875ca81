package store

import (
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/fernway/treetop/internal/branch/store/backup"
	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
)

// A key file holds some slots' keys in sorted order, in which a key's place is
// its rank. It has four runs of blocks: the keys, front-coded; the slot of each
// rank; the id and rank of each slot; and the first slot in each of those.
const (
	keysPerBlock     = 64
	slotsPerBlock    = 4096
	bindingsPerBlock = 256
)

func blocksFor(n, perBlock int) int { return (n + perBlock - 1) / perBlock }

// keyFileInfo is what the state file says of a key file. Of its keys, only
// those count whose slots have this Home.
type keyFileInfo struct {
	Number uint64 `json:"number"`
	Home   uint8  `json:"home"`
	Keys   int    `json:"keys"`
}

func (k keyFileInfo) firstSlotBlock() int { return blocksFor(k.Keys, keysPerBlock) }

func (k keyFileInfo) firstBindingBlock() int {
	return k.firstSlotBlock() + blocksFor(k.Keys, slotsPerBlock)
}

// A keySource returns keys in rising order, and then a nil key. A key is valid
// until the next call.
type keySource func() (key []byte, slot uint32, err error)

// mergeKeys returns the keys of several sources in order.
func mergeKeys(sources []keySource) keySource {
	var inputs mergeHeap
	return func() (_ []byte, _ uint32, err error) {
		if len(inputs) > 0 { // the first has given its key
			in := inputs[0]
			in.key, in.slot, err = in.next()
			if in.key == nil {
				heap.Pop(&inputs)
			} else {
				heap.Fix(&inputs, 0)
			}
		}
		for ; err == nil && len(sources) > 0; sources = sources[1:] {
			in := &mergeInput{next: sources[0]}
			in.key, in.slot, err = in.next()
			if in.key != nil {
				heap.Push(&inputs, in)
			}
		}
		if err != nil || len(inputs) == 0 {
			return nil, 0, err
		}
		return inputs[0].key, inputs[0].slot, nil
	}
}

type mergeInput struct {
	next keySource
	key  []byte
	slot uint32
}

type mergeHeap []*mergeInput

func (h mergeHeap) Len() int           { return len(h) }
func (h mergeHeap) Less(i, j int) bool { return bytes.Compare(h[i].key, h[j].key) < 0 }
func (h mergeHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *mergeHeap) Push(in any)       { *h = append(*h, in.(*mergeInput)) }
func (h *mergeHeap) Pop() any          { *h = (*h)[:len(*h)-1]; return nil }

// writeKeyFile writes the info.Keys keys of a source, and opens the result.
// p is only a way to the slots' ids.
func (p *Snapshot) writeKeyFile(info keyFileInfo, next keySource) (*keyFile, error) {
	slots := scratch[uint32](info.Keys) // by rank
	defer freeScratch(&slots)
	pace := p.store.pace.background
	err := p.store.folder.WriteBlocks(disk.FileName(disk.KeysKind, info.Number), func(w *disk.BlockWriter) error {
		var block, previous []byte
		for rank := range slots {
			key, slot, err := next()
			if err != nil {
				return err
			}
			if key == nil {
				return disk.ErrMalformed
			}
			shared := coding.SharedPrefix(previous, key)
			block = coding.AppendFrontCoded(block, key, shared)
			previous, slots[rank] = append(previous[:shared], key[shared:]...), slot
			if (rank+1)%keysPerBlock == 0 || rank+1 == len(slots) {
				block, previous = w.Add(block), previous[:0]
				pace()
			}
		}
		for chunk := range slices.Chunk(slots, slotsPerBlock) {
			for _, slot := range chunk {
				block = binary.LittleEndian.AppendUint32(block, slot)
			}
			block = w.Add(block)
			pace()
		}
		return p.writeBindings(w, slots)
	})
	if err != nil {
		return nil, err
	}
	return openKeyFile(p.store.folder, info)
}

// writeBindings writes the last two runs of a key file's blocks. It has the slot of each rank,
// and inverts that for one range of slots at a time, which takes far less memory than sorting.
func (p *Snapshot) writeBindings(w *disk.BlockWriter, slots []uint32) (err error) {
	s := p.store
	var block, firstSlots []byte
	var pending [][2]uint32 // slot and rank
	flush := func() {
		last := pending[0][0]
		firstSlots = binary.LittleEndian.AppendUint32(firstSlots, last)
		err = cmp.Or(err, p.read(func() {
			for _, b := range pending {
				block = binary.AppendUvarint(binary.AppendUvarint(block, uint64(b[0]-last)), uint64(b[1]))
				block, last = s.rows.ID(b[0]).Append(block), b[0]
			}
		}))
		block, pending = w.Add(block), pending[:0]
		s.pace.background()
	}
	first, end := slices.Min(slots), slices.Max(slots)+1
	ranks := scratch[uint32](min(int(end-first), s.opts.limits.invertSlots)) // rank+1, or 0
	defer freeScratch(&ranks)
	for ; first < end && err == nil; first += uint32(len(ranks)) {
		clear(ranks)
		for rank, slot := range slots {
			if slot-first < uint32(len(ranks)) {
				ranks[slot-first] = uint32(rank) + 1
			}
			if rank%(8*rows.ChunkSlots) == 0 {
				s.pace.background()
			}
		}
		for i, rank := range ranks {
			if rank == 0 {
				continue
			}
			pending = append(pending, [2]uint32{first + uint32(i), rank - 1})
			if len(pending) == bindingsPerBlock {
				flush()
			}
		}
	}
	if len(pending) > 0 {
		flush()
	}
	w.Add(firstSlots)
	return err
}

type keyFile struct {
	keyFileInfo
	*disk.BlockFile
	firstSlots []uint32 // of each block of bindings
	// unmergeable is set by a checkpoint that has met damage in it. Only checkpoints read it.
	unmergeable bool
	// unmovable is set by a move that has met damage in it.
	unmovable atomic.Bool
	// words is set once upkeep has indexed it (wordfiles.go), and unindexable if that could not read it.
	words       atomic.Pointer[wordFile]
	unindexable atomic.Bool
	// patch is set once a backup has failed.
	patch     atomic.Pointer[backup.Patch]
	stretches atomic.Pointer[stretches]
}

func openKeyFile(f disk.Folder, info keyFileInfo) (*keyFile, error) {
	blocks, err := f.OpenBlocks(disk.FileName(disk.KeysKind, info.Number))
	if err != nil {
		return nil, err
	}
	k := &keyFile{keyFileInfo: info, BlockFile: blocks}
	n := blocksFor(info.Keys, bindingsPerBlock)
	k.firstSlots, err = k.readSlots(info.firstBindingBlock()+n, n, nil, new([]byte))
	if err != nil {
		k.Close()
		return nil, err
	}
	return k, nil
}

// readSlots reads a block of n slots, reusing slots and buf.
func (k *keyFile) readSlots(block, n int, slots []uint32, buf *[]byte) ([]uint32, error) {
	b, err := k.Read(block, buf)
	if err != nil {
		return nil, err
	}
	if len(b) != 4*n || backup.IsFiller(b) {
		return nil, k.Malformed(block)
	}
	slots = slices.Grow(slots[:0], n)[:n]
	for i := range slots {
		slots[i] = binary.LittleEndian.Uint32(b[4*i : 4*i+4 : len(b)])
	}
	return slots, nil
}

// slotsAround reads the block of slots that has a rank.
func (k *keyFile) slotsAround(rank int, slots []uint32, buf *[]byte) ([]uint32, error) {
	block := rank / slotsPerBlock
	return k.readSlots(k.firstSlotBlock()+block, min(slotsPerBlock, k.Keys-block*slotsPerBlock), slots, buf)
}

// eachBinding decodes one block of bindings. A rank of k.Keys is one that was lost to damage.
func (k *keyFile) eachBinding(i int, buf *[]byte, f func(slot uint32, rank int, id item.ID)) error {
	block := k.firstBindingBlock() + i
	b, err := k.Read(block, buf)
	if err != nil {
		return err
	}
	slot := k.firstSlots[i]
	for d := (coding.Decoder{Rest: b}); len(d.Rest) > 0; {
		slot += uint32(d.Uvarint())
		rank, id := d.Uvarint(), d.ID()
		if d.Bad || rank > uint64(k.Keys) {
			return k.Malformed(block)
		}
		f(slot, int(rank), id)
	}
	return nil
}

// mayHaveSlots reports whether the file's slots reach into those from first to end.
func (k *keyFile) mayHaveSlots(first, end uint32) (bool, error) {
	last := k.firstSlots[len(k.firstSlots)-1]
	var err error
	if last < first {
		err = k.eachBinding(len(k.firstSlots)-1, new([]byte), func(slot uint32, _ int, _ item.ID) { last = slot })
	}
	return err == nil && first <= last && k.firstSlots[0] < end, err
}

// keyBuffers spares a long list an allocation for each of its keys, of 128 KiB if they are the longest. It is
// no sync.Pool, since the race detector makes that drop buffers, and makes each new one very dear.
var keyBuffers = make(chan []byte, 4)

func (k *keyFile) keyOf(slot uint32) ([]byte, error) {
	c := keyCursor{file: k}
	select {
	case c.blocks.Buf = <-keyBuffers:
	default:
	}
	defer func() {
		select {
		case keyBuffers <- c.blocks.Buf:
		default:
		}
	}()
	i := max(sort.Search(len(k.firstSlots), func(i int) bool { return k.firstSlots[i] > slot })-1, 0)
	found := -1
	err := k.eachBinding(i, &c.blocks.Buf, func(other uint32, rank int, _ item.ID) {
		if other == slot {
			found = rank
		}
	})
	if err != nil {
		return nil, err
	}
	if found < 0 || found == k.Keys {
		return nil, k.Malformed(k.firstBindingBlock() + i)
	}
	return c.at(found)
}

// A keyCursor reads keys by rank, fastest in rising order.
type keyCursor struct {
	file   *keyFile
	blocks disk.BlockBuffer
	key    []byte
	block  coding.Decoder
	next   int // the rank of the key after c.key; 0 before the first read
}

func (c *keyCursor) at(rank int) (_ []byte, err error) {
	block := rank / keysPerBlock
	if c.next == 0 || rank < c.next-1 || block != (c.next-1)/keysPerBlock {
		c.next, c.blocks.BlockFile = 0, c.file.BlockFile
		c.block.Rest, err = c.blocks.Get(block)
		if err != nil {
			return nil, err
		}
		c.next, c.key = block*keysPerBlock, c.key[:0]
	}
	for ; c.next <= rank; c.next++ {
		shared, rest := c.block.FrontCoded()
		if c.block.Bad || shared > uint64(len(c.key)) {
			c.next = 0 // or c.key would pass for the last of the block before
			return nil, c.file.Malformed(block)
		}
		c.key = append(c.key[:shared], rest...)
	}
	return c.key, nil
}

// sharedStart returns the bytes with which all keys from one rank to another start.
func (c *keyCursor) sharedStart(first, last int) ([]byte, error) {
	key, err := c.at(first)
	if err != nil {
		return nil, err
	}
	start := bytes.Clone(key)
	key, err = c.at(last)
	return start[:coding.SharedPrefix(start, key)], err
}

// readKeys replaces some keys by those of a block.
func (k *keyFile) readKeys(blocks *disk.BlockBuffer, block int, keys *item.Keys) error {
	b, err := blocks.Get(block)
	if err != nil {
		return err
	}
	keys.Reset(b)
	at, previous := 0, 0
	for range min(keysPerBlock, k.Keys-block*keysPerBlock) {
		if at+2 > len(b) {
			return k.Malformed(block)
		}
		shared, start := int(b[at]), at+2
		end := start + int(b[at+1])
		if b[at]|b[at+1] >= 0x80 {
			d := coding.Decoder{Rest: b[at:]}
			long, rest := d.FrontCoded()
			if d.Bad {
				return k.Malformed(block)
			}
			end = len(b) - len(d.Rest)
			shared, start = int(min(long, item.MaxKeyBytes+1)), end-len(rest)
		}
		if shared > previous || end > len(b) {
			return k.Malformed(block)
		}
		keys.Add(shared, start, end)
		at, previous = end, shared+end-start
	}
	return nil
}

// search returns the first rank from one on whose key is past, or the number of keys. From 0 it halves the
// blocks. From any other it gallops, since the end of a range is mostly near its start.
func (c *keyCursor) search(from int, past func(key []byte) bool) (rank int, err error) {
	isPast := func(rank int) bool {
		var key []byte
		if err == nil && rank < c.file.Keys {
			key, err = c.at(rank)
		}
		return err != nil || rank >= c.file.Keys || past(key)
	}
	block, stride := from/keysPerBlock, 1
	if from == 0 {
		stride = c.file.firstSlotBlock()
	}
	for ; !isPast((block + stride) * keysPerBlock); stride *= 2 {
		block += stride
	}
	block += sort.Search(stride-1, func(i int) bool { return isPast((block + 1 + i) * keysPerBlock) })
	for rank = max(from, block*keysPerBlock); !isPast(rank); {
		rank++
	}
	return rank, err
}

// ranksWithPrefix returns the range of the keys that have a prefix.
func (k *keyFile) ranksWithPrefix(prefix string) (first, end int, err error) {
	if prefix == "" {
		return 0, k.Keys, nil
	}
	c := keyCursor{file: k}
	first, err = c.search(0, func(key []byte) bool { return string(key) >= prefix })
	if err == nil {
		end, err = c.search(first, func(key []byte) bool { return !hasPrefix(key, prefix) })
	}
	return first, end, err
}

// slotsOfRanks passes on the slots of a range of ranks, a block at a time.
func (k *keyFile) slotsOfRanks(rank, end int, f func([]uint32) error) (err error) {
	var slots []uint32
	var buf []byte
	for err == nil && rank < end {
		slots, err = k.slotsAround(rank, slots, &buf)
		if err == nil {
			first := rank - rank%slotsPerBlock
			err = f(slots[rank-first : min(end-first, len(slots))])
			rank = first + slotsPerBlock
		}
	}
	return err
}

// unwanted is no slot.
const unwanted = math.MaxUint32

// source returns some of the file's keys. It shows choose each block of slots, to replace each by the
// number that its key is to come with, or by unwanted. A loop that short waits for many cache lines at once.
func (k *keyFile) source(choose func(slots []uint32) error) keySource {
	c, rank := keyCursor{file: k, blocks: disk.BlockBuffer{Ahead: true, Early: true}}, -1
	var slots []uint32
	var buf []byte
	return func() (key []byte, slot uint32, err error) {
		for rank++; rank < k.Keys; rank++ {
			if rank%slotsPerBlock == 0 {
				slots, err = k.slotsAround(rank, slots, &buf)
				if err := cmp.Or(err, choose(slots)); err != nil {
					return nil, 0, err
				}
			}
			if slot := slots[rank%slotsPerBlock]; slot != unwanted {
				key, err = c.at(rank)
				return key, slot, err
			}
		}
		return nil, 0, nil
	}
}
