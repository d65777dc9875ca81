package totals

// A record's bytes are the same in its file, in a backup, and between coordinators. docs/reference/answers.md describes them.

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
)

// MaxRecordBytes is far more than a record of the largest roster has.
const MaxRecordBytes = 64 << 20

// magic starts each record, so a reader can find the next one after damage.
var magic = [8]byte([]byte("\x89totals2"))

// A header comes before a record's body, which is a zstd frame.
type header struct {
	Magic [8]byte
	// Checksum is of all that follows it.
	Checksum                       uint64
	Key                            key
	BodyBytes, PlainBytes, Entries uint32
}

// A key names a record. Fleet is the fleetNumber of its fleet.
type key struct {
	Fleet uint64
	Period
}

func fleetNumber(fleet string) uint64 { return xxh3.HashString(fleet) }

const checkedFrom, headerBytes = 16, 16 + 25 + 12

// Neither can fail with these options.
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(256<<10))
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(daysAtOnce), zstd.WithDecoderMaxMemory(MaxRecordBytes))
		return d
	})
)

var (
	errChecksum  = errors.New("it fails its checksum")
	errMalformed = errors.New("it is malformed")
)

// readHeader reads the start of a record, without checking it.
func readHeader(data []byte) (h header, ok bool) {
	if len(data) < headerBytes || !bytes.HasPrefix(data, magic[:]) {
		return h, false
	}
	_, _ = binary.Decode(data, binary.LittleEndian, &h) // it is long enough
	return h, h.BodyBytes <= MaxRecordBytes && h.PlainBytes <= MaxRecordBytes && h.Entries <= h.PlainBytes
}

// check returns the header of some bytes that are a sound record with a key.
func check(k key, data []byte) (header, error) {
	if h, ok := readHeader(data); ok && h.Key == k && h.Checksum == xxh3.Hash(data[checkedFrom:]) {
		return h, nil
	}
	return header{}, errChecksum
}

func (r *Record) encode(fleet uint64) []byte {
	plain := r.appendBody(nil)
	data := encoder().EncodeAll(plain, make([]byte, headerBytes))
	h := header{magic, 0, key{fleet, r.Period}, uint32(len(data) - headerBytes), uint32(len(plain)), uint32(len(r.Entries))}
	_, _ = binary.Encode(data, binary.LittleEndian, &h) // it has room
	binary.LittleEndian.PutUint64(data[len(magic):], xxh3.Hash(data[checkedFrom:]))
	return data
}

// decode reads a record, with the entries of the wanted branches. With nil it has all, and the top.
func decode(k key, data []byte, wanted map[string]bool) (*Record, error) {
	h, err := check(k, data)
	if err != nil {
		return nil, err
	}
	plain, err := decoder().DecodeAll(data[headerBytes:], make([]byte, 0, h.PlainBytes))
	if err != nil {
		return nil, err
	}
	r := &Record{Period: k.Period}
	if wanted == nil {
		r.Entries = make([]Entry, 0, min(h.Entries, 1<<14))
	}
	return r, r.readBody(plain, wanted, false)
}

// servedFlag is Entry.BytesServed, which shares a number with the flaws.
const servedFlag = 1 << 6

func (r *Record) appendBody(b []byte) []byte {
	top, _ := json.Marshal(r.Top) // strings and finite numbers cannot fail
	b = coding.AppendBytes(b, top)
	var counters string
	for _, e := range r.Entries {
		for _, text := range [...]string{e.Branch, e.Labels, e.Epoch} {
			b = coding.AppendBytes(b, []byte(text))
		}
		values := e.Values[:]
		for len(values) > 0 && values[len(values)-1] == 0 {
			values = values[:len(values)-1]
		}
		flags := uint64(e.Flaws)
		if e.BytesServed {
			flags |= servedFlag
		}
		head := []uint64{e.SinceSeq, e.Seq - e.SinceSeq, uint64(e.TakenAtMillis), flags, uint64(e.Partly), uint64(len(values))}
		for _, n := range append(head, values...) {
			b = binary.AppendUvarint(b, n)
		}
		b = binary.AppendUvarint(b, e.Revision)
		if e.Counters == counters {
			b = append(b, 0)
		} else {
			b, counters = coding.AppendBytes(append(b, 1), []byte(e.Counters)), e.Counters
		}
	}
	return b
}

// readBody is for decode. An entry of the first format ends before its revision.
func (r *Record) readBody(body []byte, wanted map[string]bool, firstFormat bool) error {
	d := coding.Decoder{Rest: body}
	if top := d.Bytes(); wanted == nil && json.Unmarshal(top, &r.Top) != nil {
		return errMalformed
	}
	var counters string
	for len(d.Rest) > 0 {
		branch, labels, epoch := d.Bytes(), d.Bytes(), d.Bytes()
		e := Entry{SinceSeq: d.Uvarint(), Seq: d.Uvarint(), TakenAtMillis: int64(d.Uvarint())}
		flags := d.Uvarint()
		e.Flaws, e.BytesServed, e.Partly = Flaws(flags&^servedFlag), flags&servedFlag != 0, item.CounterSet(d.Uvarint())
		for i := range d.Uvarint() {
			if i >= item.MaxCounters {
				return errMalformed
			}
			e.Values[i] = d.Uvarint()
		}
		if !firstFormat {
			e.Revision = d.Uvarint()
			if d.Uvarint() != 0 {
				counters = string(d.Bytes())
			}
		}
		if _, isWanted := wanted[string(branch)]; isWanted || wanted == nil {
			e.Branch, e.Labels, e.Epoch, e.Seq, e.Counters = string(branch), string(labels), string(epoch), e.SinceSeq+e.Seq, counters
			r.Entries = append(r.Entries, e)
		}
	}
	if d.Bad {
		return errMalformed
	}
	return nil
}
