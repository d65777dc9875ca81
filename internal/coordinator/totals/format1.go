package totals

// The first format was a bbolt file, with a bucket for each fleet. bbolt trusts its pages, and a flipped bit
// can make it loop or crash. So the pages are read here, each at most once, and only a checksum is trusted.

import (
	"bytes"
	"encoding/binary"
	"hash/fnv"
	"os"

	"github.com/zeebo/xxh3"
)

const (
	bucketPrefix = "treetop-totals-v1 "
	// A value has a checksum, a time and a byte of flags before its zstd frame.
	firstHeadBytes = 8 + 8 + 1
	// A page starts with its number, its kind, its count of elements, and how many more pages it takes.
	pageHeadBytes, elementBytes = 16, 16
	innerPage, leafPage         = 1, 2
	// unknownFleet is that of records whose bucket's name has been lost to damage.
	unknownFleet = 0
)

var littleEndian = binary.LittleEndian

// A boltReader finds the records in the pages of a file.
type boltReader struct {
	*Backup
	pageBytes, end int64
	visited        map[uint64]bool
	fleets         map[uint64]bool
}

// findFirstFormat finds the records of a bbolt file, and returns where its pages end. That is 0 if the file is none.
func (b *Backup) findFirstFormat(size int64) int64 {
	r := &boltReader{Backup: b, pageBytes: int64(os.Getpagesize()), end: size, visited: map[uint64]bool{}, fleets: map[uint64]bool{}}
	var root, newest uint64
	for page := range int64(2) {
		meta, sum := b.bytesAt(page*r.pageBytes+pageHeadBytes, 64), fnv.New64a()
		_, _ = sum.Write(meta[:56]) // it cannot fail
		pageBytes, transaction := int64(littleEndian.Uint32(meta[8:])), littleEndian.Uint64(meta[48:])
		if sum.Sum64() == littleEndian.Uint64(meta[56:]) && pageBytes >= 512 && transaction >= newest {
			root, newest = littleEndian.Uint64(meta[16:]), transaction
			r.pageBytes, r.end = pageBytes, pageBytes*int64(littleEndian.Uint32(meta[40:]))
		}
	}
	if root == 0 && bytes.Equal(b.bytesAt(0, int64(len(magic))), magic[:]) {
		return 0
	}
	b.Whole = root != 0 && r.end <= size
	r.end = min(r.end, size)
	r.visit(root, unknownFleet)
	// Damage to a page hides those below it, so all are tried. A free one has an earlier copy of its records, which does no harm.
	for page := uint64(2); b.Damaged && len(r.fleets) <= 1 && int64(page) < r.end/r.pageBytes; page++ {
		owner := uint64(unknownFleet)
		for fleet := range r.fleets {
			owner = fleet
		}
		r.visit(page, owner)
	}
	if root == 0 {
		return 0
	}
	// A live file has room after its last page, and a backup may have inherited records there.
	return b.nextMagic(r.end, size)
}

func (r *boltReader) visit(page, fleet uint64) {
	if page < 2 || page >= uint64(r.end/r.pageBytes) || r.visited[page] {
		r.Damaged = true
		return
	}
	r.visited[page] = true
	if offset := int64(page) * r.pageBytes; littleEndian.Uint64(r.bytesAt(offset, 8)) == page {
		r.readPage(offset, fleet)
	} else {
		r.Damaged = true
	}
}

// readPage reads a page that is at an offset. A small bucket's is within its value.
func (r *boltReader) readPage(offset int64, fleet uint64) {
	head := r.bytesAt(offset, pageHeadBytes)
	kind, count := littleEndian.Uint16(head[8:]), int64(littleEndian.Uint16(head[10:]))
	if kind != innerPage && kind != leafPage {
		r.Damaged = true
		return
	}
	elements := r.bytesAt(offset+pageHeadBytes, count*elementBytes)
	for i := range count {
		element := elements[i*elementBytes:]
		if kind == innerPage {
			r.visit(littleEndian.Uint64(element[8:]), fleet)
			continue
		}
		field := func(n int) int64 { return int64(littleEndian.Uint32(element[4*n:])) }
		keyAt, keyBytes, valueBytes := offset+pageHeadBytes+i*elementBytes+field(1), field(2), field(3)
		if field(1) < elementBytes || keyBytes > 256 || valueBytes > MaxRecordBytes || keyAt+keyBytes+valueBytes > r.end {
			r.Damaged = true
			continue
		}
		r.readElement(r.bytesAt(keyAt, keyBytes), place{offset: keyAt + keyBytes, bytes: valueBytes, firstFormat: true}, fleet)
	}
}

// readElement reads a bucket or a record.
func (r *boltReader) readElement(name []byte, at place, fleet uint64) {
	if id, isBucket := bytes.CutPrefix(name, []byte(bucketPrefix)); isBucket && fleet == unknownFleet {
		fleet = fleetNumber(string(id))
		r.fleets[fleet] = true
		if root := littleEndian.Uint64(r.bytesAt(at.offset, 8)); root != 0 {
			r.visit(root, fleet)
		} else {
			r.readPage(at.offset+16, fleet)
		}
		return
	}
	if len(name) == 17 {
		k := key{fleet, Period{Kind(name[0]), int64(binary.BigEndian.Uint64(name[1:])), int64(binary.BigEndian.Uint64(name[9:]))}}
		if value := r.bytesAt(at.offset, at.bytes); isSoundInFirstFormat(k.Period, value) {
			at.checksum = littleEndian.Uint64(value)
			r.places[k] = append(r.places[k], at)
			return
		}
	}
	r.Damaged = true
}

func isSoundInFirstFormat(p Period, value []byte) bool {
	name := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{byte(p.Kind)}, uint64(p.Since)), uint64(p.Until))
	return len(value) >= firstHeadBytes && littleEndian.Uint64(value) == xxh3.HashSeed(value[8:], xxh3.Hash(name))
}

func decodeFirstFormat(k key, value []byte, wanted map[string]bool) (*Record, error) {
	if !isSoundInFirstFormat(k.Period, value) {
		return nil, errChecksum
	}
	plain, err := decoder().DecodeAll(value[firstHeadBytes:], nil)
	if err != nil {
		return nil, err
	}
	r := &Record{Period: k.Period}
	return r, r.readBody(plain, wanted, true)
}
