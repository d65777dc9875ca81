package ship

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/client"
)

// A segment is a file of frames, named for the index of its first. A frame is a frameHead, the
// batch's binary form in zstd, and the XXH3 of both. Numbers are big-endian. Of two frames with one
// index, the later counts. A damaged frame costs only its own batch, since the next is found by its magic.
// The zstd of a batch with personal counts starts with a stamp.
type segment struct {
	first    uint64
	size     int64
	modified time.Time
	// oldestPersonal is no later than the oldest line whose client or agent it has. It is 0 until the segment has been read.
	oldestPersonal int64
}

const segmentSuffix = ".batches"

var frameMagic = [4]byte{0xf7, 't', 't', 'b'}

type frameHead struct {
	Magic  [4]byte
	Length uint32 // of the compressed batch
	Index  uint64
	label
}

// A label is what the sender knows of a stored batch without unpacking it.
type label struct {
	// Earliest is the Unix time of its earliest line: 0 if some line has none, and noLines if it is empty.
	Earliest int64
	// Latest is that of the latest line in it or in any batch before it.
	Latest int64
	// Tag is random, and tells it from a batch that a copy of the outbox made under the same number.
	// It is 0 for a batch of an outbox of version 4 or less, whose Latest is only its own.
	Tag uint64
}

const noLines = math.MaxInt64

type storedBatch struct {
	*client.Batch
	label
}

// A codec packs batches into frames, and unpacks them.
type codec struct {
	packer   *zstd.Encoder
	unpacker *zstd.Decoder
}

func newCodec() (c codec) {
	// These options cannot fail.
	c.packer, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(128<<10), zstd.WithEncoderCRC(false))
	c.unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	return c
}

var frameHeadBytes = binary.Size(frameHead{})

const sumBytes = 8

// A stamp is stampHead and the Unix time at which its batch was stored. To zstd it is a skippable frame of 8 bytes.
const stampHead = "\x50\x2a\x4d\x18\x08\x00\x00\x00"

// storedAt returns when a whole frame of the segment was stored. Without a stamp, that is taken to be the segment's last write.
func (s segment) storedAt(frame []byte) time.Time {
	if rest, found := bytes.CutPrefix(frame[frameHeadBytes:], []byte(stampHead)); found {
		return time.Unix(min(int64(binary.BigEndian.Uint64(rest)), s.modified.Unix()), 0)
	}
	return s.modified
}

func (c codec) appendFrame(frames []byte, index uint64, b storedBatch) []byte {
	plain, _ := b.MarshalBinary() // it never fails
	var stamp []byte
	if b.HasPersonal() {
		stamp = binary.BigEndian.AppendUint64([]byte(stampHead), uint64(time.Now().Unix()))
	}
	packed, start := c.packer.EncodeAll(plain, stamp), len(frames)
	frames, _ = binary.Append(frames, binary.BigEndian, frameHead{frameMagic, uint32(len(packed)), index, b.label}) // its size is fixed
	frames = append(frames, packed...)
	return binary.BigEndian.AppendUint64(frames, xxh3.Hash(frames[start:]))
}

// frameAt returns the head and the length of the frame that starts data, or a length of 0.
func frameAt(data []byte) (head frameHead, length int) {
	if _, err := binary.Decode(data, binary.BigEndian, &head); err != nil {
		return head, 0
	}
	end := int64(frameHeadBytes) + int64(head.Length)
	if end+sumBytes > int64(len(data)) || xxh3.Hash(data[:end]) != binary.BigEndian.Uint64(data[end:]) {
		return head, 0
	}
	return head, int(end) + sumBytes
}

// An extent is where a frame is in its segment.
type extent struct {
	offset int64
	length int
}

// indexFrames adds the whole frames of data, which starts at an offset of its segment.
func indexFrames(index map[uint64]extent, data []byte, offset int64) {
	for at := 0; ; {
		skip := bytes.Index(data[at:], frameMagic[:])
		if skip < 0 {
			return
		}
		at += skip
		head, length := frameAt(data[at:])
		if length > 0 {
			index[head.Index] = extent{offset + int64(at), length}
		}
		at += max(length, 1)
	}
}

func (c codec) readFrame(path string, e extent) (storedBatch, error) {
	f, err := os.Open(path)
	if err != nil {
		return storedBatch{}, err
	}
	defer f.Close()
	data, err := readUpTo(f, e.offset, int64(e.length))
	if err != nil {
		return storedBatch{}, errors.Join(err, errDamaged)
	}
	return c.unpack(data)
}

// unpack returns the batch of the frame that starts data.
func (c codec) unpack(data []byte) (storedBatch, error) {
	head, length := frameAt(data)
	if length == 0 {
		return storedBatch{}, errDamaged
	}
	b := storedBatch{new(client.Batch), head.label}
	plain, err := c.unpacker.DecodeAll(data[frameHeadBytes:length-sumBytes], nil)
	if err != nil {
		return storedBatch{}, err
	}
	return b, b.UnmarshalBinary(plain)
}

func (s segment) path(dir string) string {
	return filepath.Join(dir, fmt.Sprintf("%020d%s", s.first, segmentSuffix))
}

// listSegments returns a folder's segments, oldest first.
func listSegments(dir string) (all []segment, _ error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		name, isSegment := strings.CutSuffix(entry.Name(), segmentSuffix)
		if first, err := strconv.ParseUint(name, 10, 64); isSegment && err == nil {
			info, err := entry.Info()
			if err != nil {
				return nil, err
			}
			all = append(all, segment{first: first, size: info.Size(), modified: info.ModTime()})
		}
	}
	return all, err
}
