package store

// The log is a chain of segments, each a head and then entries in Pebble's
// record format.
//
// A log alone cannot tell a write torn by a power loss, which is harmless, from
// damage to its last entries, which is not. So after each sync the writer notes
// in the segment's head how many bytes are synced. This watermark is synced
// before anything is acknowledged, and is never ahead of the truth. A bad
// entry before it is damage; a bad entry after it is a torn write.
//
// A segment is never written again after an error or a restart. The head of the
// next one says where it ends, which disowns whatever a failed write left there.
//
// Only its head is: a start writes the same watermark again, and a note there says that the next
// exists. Nothing is acknowledged from that one until then, so its loss cannot go unnoticed.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/sys/offheap"
)

// Offsets in a segment. The watermark has two copies, in separate sectors and
// written in turn, so that a power loss can tear only one.
const (
	previousAt   = headerBytes
	watermarkAt  = 512
	followedAt   = 2*watermarkAt + 12
	logHeadBytes = 3 * 512
)

// A logEnd is a place in the log: after so many bytes of a segment's entries.
type logEnd struct {
	segment uint64
	length  int64
}

func sealLength(name string, offset, length int64) []byte {
	return seal(name, offset, binary.LittleEndian.AppendUint64(nil, uint64(length)))
}

func logHead(name string, previous, synced int64) []byte {
	head := make([]byte, logHeadBytes)
	copy(head, fileHeader(name))
	copy(head[previousAt:], sealLength(name, previousAt, previous))
	copy(head[watermarkAt:], sealLength(name, watermarkAt, synced))
	copy(head[2*watermarkAt:], sealLength(name, 2*watermarkAt, synced))
	return head
}

func (f folder) publishSegment(number uint64, previous int64, body []byte) error {
	name := fileName(logKind, number)
	err := f.publish(name, func(file vfs.File) error {
		_, err := file.Write(append(logHead(name, previous, int64(len(body))), body...))
		return err
	})
	if err != nil {
		return err
	}
	return f.sync()
}

type logWriter struct {
	folder   folder
	end      logEnd // of what is synced
	previous int64  // the length of the segment before end.segment
	// resumed is set until the first rotation. The last run's watermark may be only in the page cache.
	resumed bool
	// unmarked is the first segment whose head may not say that it is followed.
	unmarked uint64
	// unused is set while this writer has synced no entry to a segment of its own.
	unused  bool
	file    vfs.File // nil if the next append must start a segment
	records *record.Writer
	syncs   int64
	// stranded holds the entries that end at end but come after their segment's watermark, until they have moved.
	stranded  [][]byte
	watermark int64
}

func (w *logWriter) close() {
	if w != nil && w.file != nil {
		_ = w.file.Close() // all that counts is synced
		w.file, w.records = nil, nil
	}
}

// rotate starts a segment. It replaces an unused one, so that a disk that keeps
// failing does not fill with them.
func (w *logWriter) rotate() error {
	w.close()
	if err := w.moveStranded(); err != nil {
		return err
	}
	segment, previous := w.end.segment+1, w.end.length
	if w.unused {
		segment, previous = w.end.segment, w.previous
	}
	if err := w.folder.publishSegment(segment, previous, nil); err != nil {
		return err
	}
	w.end, w.previous, w.unused = logEnd{segment, 0}, previous, true
	if err := w.markFollowed(); err != nil {
		return err
	}
	w.resumed = false
	file, err := w.folder.fs.OpenReadWrite(w.folder.path(fileName(logKind, segment)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.file, w.records = file, record.NewWriter(io.NewOffsetWriter(file, logHeadBytes))
	return nil
}

// markFollowed notes in each segment but the newest that it has a successor.
func (w *logWriter) markFollowed() error {
	for ; w.unmarked < w.end.segment; w.unmarked++ {
		name := fileName(logKind, w.unmarked)
		if _, err := w.folder.fs.Stat(w.folder.path(name)); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := w.folder.noteInHead(name, followedAt, 1); err != nil {
			return err
		}
	}
	return nil
}

// noteInHead writes and syncs one field of the head of a segment that is not open for writing.
func (f folder) noteInHead(name string, at, value int64) error {
	file, err := f.fs.OpenReadWrite(f.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(sealLength(name, at, value), at)
	return errors.Join(err, file.SyncData(), file.Close())
}

// append makes entries durable, calls then, and returns how many bytes they took.
// If then fails, they are disowned like those of any failed write.
func (w *logWriter) append(entries [][]byte, then func() error) (int64, error) {
	if w.file == nil {
		if err := w.rotate(); err != nil {
			return 0, err
		}
	}
	err := writeEntries(w.records, entries)
	if err == nil {
		err = w.file.SyncData()
	}
	if err == nil {
		err = w.vouch(w.records.Size())
	}
	if err == nil { // a file that has been deleted, or moved away with its folder, takes writes all the same
		_, err = w.folder.fs.Stat(w.folder.path(fileName(logKind, w.end.segment)))
	}
	if err == nil {
		err = then()
	}
	if err != nil {
		w.close()
		return 0, err
	}
	written := w.records.Size() - w.end.length
	w.end.length += written
	w.unused = false
	return written, nil
}

// vouch writes and syncs the watermark. It needs a sync of its own, or it could reach the disk before its entries.
func (w *logWriter) vouch(synced int64) error {
	w.syncs++
	at := watermarkAt * (1 + w.syncs%2)
	if _, err := w.file.WriteAt(sealLength(fileName(logKind, w.end.segment), at, synced), at); err != nil {
		return err
	}
	return w.file.SyncData()
}

func writeEntries(records *record.Writer, entries [][]byte) error {
	for _, entry := range entries {
		if _, err := records.WriteRecord(entry); err != nil {
			return err
		}
	}
	return records.Flush()
}

// A segment is one file of the log, open for reading.
type segment struct {
	folder   folder
	number   uint64
	name     string
	file     vfs.File
	size     int64 // of its entries, good or not
	previous int64
	synced   int64 // by its watermark
	// conclusive means that nothing after the watermark was acknowledged: both copies are sound, and were synced first.
	conclusive bool
	followed   bool // by its head
	// newerAt is the offset of the watermark's larger copy, or 0 if they are equal.
	newerAt int64
	// pastWatermark holds the entries that replay has met after synced.
	pastWatermark [][]byte
	end           int64 // of the last entry that replay has met
}

func (f folder) openSegment(number uint64) (*segment, error) {
	name := fileName(logKind, number)
	file, size, format, err := f.open(name)
	if err != nil {
		return nil, err
	}
	length := func(offset int64) (int64, error) {
		b, err := f.readSealed(file, name, offset, make([]byte, 12))
		if err != nil {
			return 0, err
		}
		return int64(binary.LittleEndian.Uint64(b)), nil
	}
	previous, err := length(previousAt)
	one, errOne := length(watermarkAt)
	two, errTwo := length(2 * watermarkAt)
	_, errFollowed := length(followedAt)
	if err == nil && errOne != nil && errTwo != nil {
		err = errOne
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	var newerAt int64
	if one > two {
		newerAt = watermarkAt
	} else if two > one {
		newerAt = 2 * watermarkAt
	}
	return &segment{
		folder: f, number: number, name: name, file: file, size: max(size-logHeadBytes, 0), previous: previous, synced: max(one, two),
		conclusive: format >= watermarkFormat && errOne == nil && errTwo == nil, followed: errFollowed == nil, newerAt: newerAt,
	}, nil
}

// replay passes on each whole entry in the first limit bytes, and returns where
// the last one ends. That must not be before sure.
func (s *segment) replay(sure, limit int64, apply func([]byte) error) (int64, error) {
	return s.replayFrom(io.NewSectionReader(s.file, logHeadBytes, limit), sure, apply)
}

// copyTo writes out the synced part of the segment, and fails if the entries that it has written are not sound.
func (s *segment) copyTo(w io.Writer) error {
	if _, err := w.Write(logHead(s.name, s.previous, s.synced)); err != nil {
		return err
	}
	_, err := s.replayFrom(io.TeeReader(io.NewSectionReader(s.file, logHeadBytes, s.synced), w), s.synced, func([]byte) error { return nil })
	return err
}

func (s *segment) replayFrom(body io.Reader, sure int64, apply func([]byte) error) (int64, error) {
	source := &watchedReader{Reader: body}
	records := record.NewReader(source, 0)
	var entry offHeapBuffer
	defer offheap.Release(&entry.bytes)
	buffer := make([]byte, 32<<10)
	for end := int64(0); ; end = records.Offset() {
		r, err := records.Next()
		if err == nil {
			entry.bytes = entry.bytes[:0]
			_, err = io.CopyBuffer(&entry, r, buffer)
		}
		// The reader passes over zeros at the end of a block, and with them over the entry that started there.
		if err == nil && records.Offset() != entryEnd(end, int64(len(entry.bytes))) {
			err = errMalformed
		}
		switch {
		case source.err != nil:
			return 0, fmt.Errorf("reading %s after offset %d: %w", s.folder.path(s.name), logHeadBytes+end, source.err)
		case err != nil && end < sure:
			return 0, s.folder.damage(s.name, logHeadBytes+end, "%d bytes of acknowledged entries cannot be read", sure-end)
		case err != nil:
			return end, nil
		}
		if end >= s.synced {
			s.pastWatermark = append(s.pastWatermark, bytes.Clone(entry.bytes))
		}
		if err := apply(entry.bytes); err != nil {
			return 0, s.folder.damage(s.name, logHeadBytes+end, "%v", err)
		}
	}
}

// entryEnd returns where an entry of so many bytes ends, if the one before it ended at start.
func entryEnd(start, length int64) int64 {
	const blockBytes, chunkHeaderBytes = 32 << 10, 7
	for end := start; ; {
		room := blockBytes - end%blockBytes
		if room >= chunkHeaderBytes+length {
			return end + chunkHeaderBytes + length
		}
		end, length = end+room, length-max(room-chunkHeaderBytes, 0)
	}
}

type offHeapBuffer struct{ bytes []byte }

func (b *offHeapBuffer) Write(p []byte) (int, error) {
	offheap.Extend(&b.bytes, p...)
	return len(p), nil
}

// watchedReader tells a disk that fails to read from a log that has ended.
type watchedReader struct {
	io.Reader
	err error
}

func (r *watchedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return n, err
}

// renewWatermark makes sure of a watermark that the last run may have left only in the page cache. Without it, a later
// start on a full disk could leave out what this one shows. It needs no room, and a tear leaves the other copy.
func (s *segment) renewWatermark() error {
	if !s.conclusive || s.newerAt == 0 {
		return nil
	}
	return s.folder.noteInHead(s.name, s.newerAt, s.synced)
}

// resume returns a writer that goes on after the newest segment, which has been replayed from the first.
func (s *segment) resume(first uint64) *logWriter {
	return &logWriter{folder: s.folder, resumed: true, unmarked: first, end: logEnd{s.number, s.end}, stranded: s.pastWatermark, watermark: s.synced}
}

// moveStranded copies to a new segment, atomically, the entries that the last run wrote after its watermark. They
// need syncing, since after a failed sync they may be only in the page cache. They cannot be rewritten in place,
// since they may have been acknowledged and a crash could then tear them.
func (w *logWriter) moveStranded() error {
	if len(w.stranded) == 0 {
		return nil
	}
	var body bytes.Buffer
	if err := writeEntries(record.NewWriter(&body), w.stranded); err != nil {
		return err
	}
	if err := w.folder.publishSegment(w.end.segment+1, w.watermark, body.Bytes()); err != nil {
		return err
	}
	w.end, w.stranded = logEnd{w.end.segment + 1, int64(body.Len())}, nil
	return nil
}
