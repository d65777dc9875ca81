package store

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/fernway/treetop/internal/item"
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

// writeKeyFile writes the info.Keys keys of a source, and opens the result.
// p is only a way to the slots' ids.
func (p *Snapshot) writeKeyFile(info keyFileInfo, next keySource) (*keyFile, error) {
	order := allocate[uint64](info.Keys) // slot<<32 | rank
	defer free(&order)
	err := p.store.folder.writeBlocks(fileName(keysKind, info.Number), func(w *blockWriter) error {
		var block, previous []byte
		for rank := range order {
			key, slot, err := next()
			if err != nil {
				return err
			}
			if key == nil {
				return errMalformed
			}
			shared := sharedPrefix(previous, key)
			block = appendBytes(binary.AppendUvarint(block, uint64(shared)), key[shared:])
			previous = append(previous[:shared], key[shared:]...)
			order[rank] = uint64(slot)<<32 | uint64(rank)
			if (rank+1)%keysPerBlock == 0 || rank+1 == len(order) {
				block, previous = w.add(block), previous[:0]
			}
		}
		for chunk := range slices.Chunk(order, slotsPerBlock) {
			for _, o := range chunk {
				block = binary.LittleEndian.AppendUint32(block, uint32(o>>32))
			}
			block = w.add(block)
		}
		slices.Sort(order)
		var firstSlots []byte
		for chunk := range slices.Chunk(order, bindingsPerBlock) {
			last := chunk[0] >> 32
			firstSlots = binary.LittleEndian.AppendUint32(firstSlots, uint32(last))
			err := p.read(func() {
				for _, o := range chunk {
					block = binary.AppendUvarint(binary.AppendUvarint(block, o>>32-last), uint64(uint32(o)))
					block, last = p.store.rows.id(uint32(o>>32)).Append(block), o>>32
				}
			})
			if err != nil {
				return err
			}
			block = w.add(block)
		}
		w.add(firstSlots)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return p.store.folder.openKeyFile(info)
}

func sharedPrefix(a, b []byte) (n int) {
	for n+8 <= min(len(a), len(b)) && [8]byte(a[n:]) == [8]byte(b[n:]) {
		n += 8
	}
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

type keyFile struct {
	keyFileInfo
	*blockFile
	firstSlots []uint32 // of each block of bindings
}

func (f folder) openKeyFile(info keyFileInfo) (*keyFile, error) {
	blocks, err := f.openBlocks(fileName(keysKind, info.Number))
	if err != nil {
		return nil, err
	}
	k := &keyFile{keyFileInfo: info, blockFile: blocks}
	n := blocksFor(info.Keys, bindingsPerBlock)
	if k.firstSlots, err = k.readSlots(info.firstBindingBlock()+n, n, nil, new([]byte)); err != nil {
		k.close()
		return nil, err
	}
	return k, nil
}

// readSlots reads a block of n slots, reusing slots and buf.
func (k *keyFile) readSlots(block, n int, slots []uint32, buf *[]byte) ([]uint32, error) {
	b, err := k.read(block, buf)
	if err != nil {
		return nil, err
	}
	if len(b) != 4*n {
		return nil, k.malformed(block)
	}
	slots = slices.Grow(slots[:0], n)[:n]
	for i := range slots {
		slots[i] = binary.LittleEndian.Uint32(b[4*i:])
	}
	return slots, nil
}

// slotsAround reads the block of slots that has a rank.
func (k *keyFile) slotsAround(rank int, slots []uint32, buf *[]byte) ([]uint32, error) {
	block := rank / slotsPerBlock
	return k.readSlots(k.firstSlotBlock()+block, min(slotsPerBlock, k.Keys-block*slotsPerBlock), slots, buf)
}

// eachBinding decodes one block of bindings.
func (k *keyFile) eachBinding(i int, buf *[]byte, f func(slot uint32, rank int, id item.ID)) error {
	block := k.firstBindingBlock() + i
	b, err := k.read(block, buf)
	if err != nil {
		return err
	}
	slot := k.firstSlots[i]
	for d := (decoder{rest: b}); len(d.rest) > 0; {
		slot += uint32(d.uvarint())
		rank, id := d.uvarint(), d.id()
		if d.bad || rank >= uint64(k.Keys) {
			return k.malformed(block)
		}
		f(slot, int(rank), id)
	}
	return nil
}

func (k *keyFile) keyOf(slot uint32) ([]byte, error) {
	c := keyCursor{file: k}
	i := max(sort.Search(len(k.firstSlots), func(i int) bool { return k.firstSlots[i] > slot })-1, 0)
	found := -1
	err := k.eachBinding(i, &c.buf, func(other uint32, rank int, _ item.ID) {
		if other == slot {
			found = rank
		}
	})
	if err != nil {
		return nil, err
	}
	if found < 0 {
		return nil, k.malformed(k.firstBindingBlock() + i)
	}
	return c.at(found)
}

// A keyCursor reads keys by rank, fastest in rising order.
type keyCursor struct {
	file     *keyFile
	buf, key []byte
	block    decoder
	next     int // the rank of the key after c.key; 0 before the first read
}

func (c *keyCursor) at(rank int) (_ []byte, err error) {
	block := rank / keysPerBlock
	if c.next == 0 || rank < c.next-1 || block != (c.next-1)/keysPerBlock {
		c.next = 0
		if c.block.rest, err = c.file.read(block, &c.buf); err != nil {
			return nil, err
		}
		c.next, c.key = block*keysPerBlock, c.key[:0]
	}
	for ; c.next <= rank; c.next++ {
		shared, rest := c.block.uvarint(), c.block.bytes()
		if c.block.bad || shared > uint64(len(c.key)) {
			return nil, c.file.malformed(block)
		}
		c.key = append(c.key[:shared], rest...)
	}
	return c.key, nil
}

// search returns the first rank whose key is past, or the number of keys.
func (c *keyCursor) search(past func(key []byte) bool) (rank int, err error) {
	isPast := func(rank int) bool {
		if err != nil {
			return true
		}
		var key []byte
		key, err = c.at(rank)
		return err != nil || past(key)
	}
	block := sort.Search(c.file.firstSlotBlock(), func(block int) bool { return isPast(block * keysPerBlock) })
	for rank = max(block-1, 0) * keysPerBlock; rank < c.file.Keys && !isPast(rank); {
		rank++
	}
	return rank, err
}

// ranksWithPrefix returns the range of the keys that have a prefix.
func (k *keyFile) ranksWithPrefix(prefix string) (first, end int, err error) {
	c := keyCursor{file: k}
	if first, err = c.search(func(key []byte) bool { return string(key) >= prefix }); err == nil {
		end, err = c.search(func(key []byte) bool { return string(key) >= prefix && !hasPrefix(key, prefix) })
	}
	return first, end, err
}

// slotsOfRanks passes on the slots of a range of ranks, a block at a time.
func (k *keyFile) slotsOfRanks(rank, end int, f func([]uint32) error) (err error) {
	var slots []uint32
	var buf []byte
	for err == nil && rank < end {
		if slots, err = k.slotsAround(rank, slots, &buf); err == nil {
			first := rank - rank%slotsPerBlock
			err = f(slots[rank-first : min(end-first, len(slots))])
			rank = first + slotsPerBlock
		}
	}
	return err
}

// source returns all the file's keys, whatever their slots' homes.
func (k *keyFile) source() keySource {
	c := keyCursor{file: k}
	var slots []uint32
	var buf []byte
	return func() (key []byte, slot uint32, err error) {
		rank := c.next
		if rank == k.Keys {
			return nil, 0, nil
		}
		if rank%slotsPerBlock == 0 {
			if slots, err = k.slotsAround(rank, slots, &buf); err != nil {
				return nil, 0, err
			}
		}
		key, err = c.at(rank)
		return key, slots[rank%slotsPerBlock], err
	}
}
