package mirror

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
)

// A stream of views is cut into chunks, each after its length and its CRC-32C, so nothing that
// is damaged is ever parsed. An empty chunk says that the sender has no view left to send.
const chunkHead, chunkBytes = 8, 256 << 10

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("the stream is damaged")
)

// A chunkWriter gathers bytes until a chunk is full.
type chunkWriter struct {
	send func(chunk []byte) error
	// chunk starts with room for its head.
	chunk []byte
}

func newChunkWriter(send func([]byte) error) *chunkWriter {
	return &chunkWriter{send, make([]byte, chunkHead, chunkHead+chunkBytes)}
}

func (w *chunkWriter) Write(p []byte) (written int, _ error) {
	for written < len(p) {
		n := copy(w.chunk[len(w.chunk):cap(w.chunk)], p[written:])
		w.chunk, written = w.chunk[:len(w.chunk)+n], written+n
		if len(w.chunk) == cap(w.chunk) {
			if err := w.flush(); err != nil {
				return written, err
			}
		}
	}
	return written, nil
}

func (w *chunkWriter) flush() error {
	chunk := w.chunk
	w.chunk = chunk[:chunkHead]
	binary.LittleEndian.PutUint32(chunk, uint32(len(chunk)-chunkHead))
	binary.LittleEndian.PutUint32(chunk[4:], crc32.Checksum(chunk[chunkHead:], castagnoli))
	return w.send(chunk)
}

// upToDate sends what has been gathered, and then an empty chunk.
func (w *chunkWriter) upToDate() error {
	if len(w.chunk) > chunkHead {
		if err := w.flush(); err != nil {
			return err
		}
	}
	return w.flush()
}

// A chunkReader gives the bytes of whole chunks. It calls upToDate for an empty one, once all before it has been read.
type chunkReader struct {
	from         io.Reader
	upToDate     func()
	room, unread []byte
}

func (r *chunkReader) Read(p []byte) (int, error) {
	for len(r.unread) == 0 {
		var head [chunkHead]byte
		if _, err := io.ReadFull(r.from, head[:]); err != nil {
			return 0, err
		}
		size := binary.LittleEndian.Uint32(head[:])
		if size > chunkBytes {
			return 0, errDamaged
		} else if len(r.room) < int(size) {
			r.room = make([]byte, chunkBytes)
		}
		if _, err := io.ReadFull(r.from, r.room[:size]); err != nil {
			return 0, err
		} else if crc32.Checksum(r.room[:size], castagnoli) != binary.LittleEndian.Uint32(head[4:]) {
			return 0, errDamaged
		}
		r.unread = r.room[:size]
		if size == 0 {
			r.upToDate()
		}
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}
