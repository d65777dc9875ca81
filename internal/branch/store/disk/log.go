package disk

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
	"cmp"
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
	previousAt   = HeaderBytes
	WatermarkAt  = 512
	followedAt   = 2*WatermarkAt + 12
	LogHeadBytes = 3 * 512
)

// A LogEnd is a place in the log: after so many bytes of a segment's entries.
type LogEnd struct {
	Segment uint64
	Length  int64
}

func sealLength(name string, offset, length int64) []byte {
	return Seal(name, offset, binary.LittleEndian.AppendUint64(nil, uint64(length)))
}

func LogHead(name string, previous, synced int64) []byte {
	head := make([]byte, LogHeadBytes)
	copy(head, fileHeader(name))
	copy(head[previousAt:], sealLength(name, previousAt, previous))
	copy(head[WatermarkAt:], sealLength(name, WatermarkAt, synced))
	copy(head[2*WatermarkAt:], sealLength(name, 2*WatermarkAt, synced))
	return head
}

func (f Folder) publishSegment(number uint64, previous int64, body []byte) error {
	name := FileName(LogKind, number)
	err := f.publish(name, func(file vfs.File) error {
		_, err := file.Write(append(LogHead(name, previous, int64(len(body))), body...))
		return err
	})
	if err != nil {
		return err
	}
	return f.Sync()
}

type LogWriter struct {
	Folder   Folder
	End      LogEnd // of what is synced
	previous int64  // the length of the segment before end.segment
	// Resumed is set until the first rotation. The last run's watermark may be only in the page cache.
	Resumed bool
	// unmarked is the first segment whose head may not say that it is followed.
	unmarked uint64
	// unused is set while this writer has synced no entry to a segment of its own.
	unused  bool
	file    vfs.File // nil if the next append must start a segment
	records *record.Writer
	Syncs   int64
	// Stranded holds the entries that end at end but come after their segment's watermark, until they have moved.
	Stranded  [][]byte
	watermark int64
}

func (w *LogWriter) Close() {
	if w != nil && w.file != nil {
		_ = w.file.Close() // all that counts is synced
		w.file, w.records = nil, nil
	}
}

// Rotate starts a segment. It replaces an unused one, so that a disk that keeps
// failing does not fill with them.
func (w *LogWriter) Rotate() error {
	w.Close()
	if err := w.MoveStranded(); err != nil {
		return err
	}
	segment, previous := w.End.Segment+1, w.End.Length
	if w.unused {
		segment, previous = w.End.Segment, w.previous
	}
	if err := w.Folder.publishSegment(segment, previous, nil); err != nil {
		return err
	}
	w.End, w.previous, w.unused = LogEnd{segment, 0}, previous, true
	if err := w.markFollowed(); err != nil {
		return err
	}
	w.Resumed = false
	file, err := w.Folder.FS.OpenReadWrite(w.Folder.Path(FileName(LogKind, segment)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.file, w.records = file, record.NewWriter(io.NewOffsetWriter(file, LogHeadBytes))
	return nil
}

// markFollowed notes in each segment but the newest that it has a successor.
func (w *LogWriter) markFollowed() error {
	for ; w.unmarked < w.End.Segment; w.unmarked++ {
		name := FileName(LogKind, w.unmarked)
		if _, err := w.Folder.FS.Stat(w.Folder.Path(name)); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := w.Folder.noteInHead(name, followedAt, 1); err != nil {
			return err
		}
	}
	return nil
}

// noteInHead writes and syncs one field of the head of a segment that is not open for writing.
func (f Folder) noteInHead(name string, at, value int64) error {
	file, err := f.FS.OpenReadWrite(f.Path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(sealLength(name, at, value), at)
	return errors.Join(err, file.SyncData(), file.Close())
}

// Append makes entries durable, calls then, and returns how many bytes they took.
// If then fails, they are disowned like those of any failed write.
func (w *LogWriter) Append(entries [][]byte, then func() error) (int64, error) {
	if w.file == nil {
		if err := w.Rotate(); err != nil {
			return 0, err
		}
	}
	err := WriteEntries(w.records, entries)
	if err == nil {
		err = w.file.SyncData()
	}
	if err == nil {
		err = w.vouch(w.records.Size())
	}
	if err == nil { // a file that has been deleted, or moved away with its folder, takes writes all the same
		_, err = w.Folder.FS.Stat(w.Folder.Path(FileName(LogKind, w.End.Segment)))
	}
	if err == nil {
		err = then()
	}
	if err != nil {
		w.Close()
		return 0, err
	}
	written := w.records.Size() - w.End.Length
	w.End.Length += written
	w.unused = false
	return written, nil
}

// vouch writes and syncs the watermark. It needs a sync of its own, or it could reach the disk before its entries.
func (w *LogWriter) vouch(synced int64) error {
	w.Syncs++
	at := WatermarkAt * (1 + w.Syncs%2)
	if _, err := w.file.WriteAt(sealLength(FileName(LogKind, w.End.Segment), at, synced), at); err != nil {
		return err
	}
	return w.file.SyncData()
}

func WriteEntries(records *record.Writer, entries [][]byte) error {
	for _, entry := range entries {
		if _, err := records.WriteRecord(entry); err != nil {
			return err
		}
	}
	return records.Flush()
}

// A Segment is one file of the log, open for reading.
type Segment struct {
	folder   Folder
	Number   uint64
	Name     string
	File     vfs.File
	size     int64 // of its entries, good or not
	Previous int64
	Synced   int64 // by its watermark
	// Conclusive means that nothing after the watermark was acknowledged: both copies are sound, and were synced first.
	Conclusive bool
	followed   bool // by its head
	// newerAt is the offset of the watermark's larger copy, or 0 if they are equal.
	newerAt int64
	// pastWatermark holds the entries that replay has met after synced.
	pastWatermark [][]byte
	end           int64 // of the last entry that replay has met
	// Edit, if set, may overwrite part of each entry that CopyTo writes.
	Edit func(entry []byte)
}

func (f Folder) OpenSegment(number uint64) (*Segment, error) {
	name := FileName(LogKind, number)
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
	one, errOne := length(WatermarkAt)
	two, errTwo := length(2 * WatermarkAt)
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
		newerAt = WatermarkAt
	} else if two > one {
		newerAt = 2 * WatermarkAt
	}
	return &Segment{
		folder: f, Number: number, Name: name, File: file, size: max(size-LogHeadBytes, 0), Previous: previous, Synced: max(one, two),
		Conclusive: format >= watermarkFormat && errOne == nil && errTwo == nil, followed: errFollowed == nil, newerAt: newerAt,
	}, nil
}

// replay passes on each whole entry in the first limit bytes, and returns where
// the last one ends. That must not be before sure.
func (s *Segment) replay(sure, limit int64, apply func([]byte) error) (int64, error) {
	return s.replayFrom(io.NewSectionReader(s.File, LogHeadBytes, limit), sure, apply)
}

// CopyTo writes out the synced part of the segment, and fails if the entries that it has written are not sound.
func (s *Segment) CopyTo(w io.Writer) error {
	if _, err := w.Write(LogHead(s.Name, s.Previous, s.Synced)); err != nil {
		return err
	}
	if s.Edit != nil {
		records := record.NewWriter(w)
		var failure error // of w, which is no damage
		_, err := s.replay(s.Synced, s.Synced, func(entry []byte) error {
			s.Edit(entry)
			_, failure = records.WriteRecord(entry)
			return failure
		})
		return cmp.Or(failure, err, records.Flush())
	}
	_, err := s.replayFrom(io.TeeReader(io.NewSectionReader(s.File, LogHeadBytes, s.Synced), w), s.Synced, func([]byte) error { return nil })
	return err
}

func (s *Segment) replayFrom(body io.Reader, sure int64, apply func([]byte) error) (int64, error) {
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
		if err == nil && records.Offset() != EntryEnd(end, int64(len(entry.bytes))) {
			err = ErrMalformed
		}
		switch {
		case source.err != nil:
			return 0, fmt.Errorf("reading %s after offset %d: %w", s.folder.Path(s.Name), LogHeadBytes+end, source.err)
		case err != nil && end < sure:
			return 0, s.folder.Damage(s.Name, LogHeadBytes+end, "%d bytes of acknowledged entries cannot be read", sure-end)
		case err != nil:
			return end, nil
		}
		if end >= s.Synced {
			s.pastWatermark = append(s.pastWatermark, bytes.Clone(entry.bytes))
		}
		if err := apply(entry.bytes); err != nil {
			return 0, s.folder.Damage(s.Name, LogHeadBytes+end, "%v", err)
		}
	}
}

// EntryEnd returns where an entry of so many bytes ends, if the one before it ended at start.
func EntryEnd(start, length int64) int64 {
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

// RenewWatermark makes sure of a watermark that the last run may have left only in the page cache. Without it, a later
// start on a full disk could leave out what this one shows. It needs no room, and a tear leaves the other copy.
func (s *Segment) RenewWatermark() error {
	if !s.Conclusive || s.newerAt == 0 {
		return nil
	}
	return s.folder.noteInHead(s.Name, s.newerAt, s.Synced)
}

// Resume returns a writer that goes on after the newest segment, which has been replayed from the first.
func (s *Segment) Resume(first uint64) *LogWriter {
	return &LogWriter{Folder: s.folder, Resumed: true, unmarked: first, End: LogEnd{s.Number, s.end}, Stranded: s.pastWatermark, watermark: s.Synced}
}

// MoveStranded copies to a new segment, atomically, the entries that the last run wrote after its watermark. They
// need syncing, since after a failed sync they may be only in the page cache. They cannot be rewritten in place,
// since they may have been acknowledged and a crash could then tear them.
func (w *LogWriter) MoveStranded() error {
	if len(w.Stranded) == 0 {
		return nil
	}
	var body bytes.Buffer
	if err := WriteEntries(record.NewWriter(&body), w.Stranded); err != nil {
		return err
	}
	if err := w.Folder.publishSegment(w.End.Segment+1, w.watermark, body.Bytes()); err != nil {
		return err
	}
	w.End, w.Stranded = LogEnd{w.End.Segment + 1, int64(body.Len())}, nil
	return nil
}

// AppendSegment adds a segment of one entry to a log that nobody is writing, and that starts at the segment first.
// Root may be restoring into another user's folder, so this only ever writes to a file that it has just created.
func (f Folder) AppendSegment(first uint64, entry []byte) error {
	newest, err := f.lastSegment(first)
	if err != nil {
		return err
	}
	last, err := f.OpenSegment(newest)
	if err != nil {
		return err
	}
	last.File.Close()
	w := &LogWriter{Folder: f, End: LogEnd{newest, last.Synced}, watermark: last.Synced, Stranded: [][]byte{entry}}
	return w.MoveStranded()
}

// AsFollowed returns the contents of a segment, with a head that says that it has a successor.
func AsFollowed(name string, contents io.Reader) (io.Reader, error) {
	head := make([]byte, LogHeadBytes)
	if _, err := io.ReadFull(contents, head); err != nil {
		return nil, err
	}
	copy(head[followedAt:], sealLength(name, followedAt, 1))
	return io.MultiReader(bytes.NewReader(head), contents), nil
}

// lastSegment returns the number of the newest segment, which is at least first.
func (f Folder) lastSegment(first uint64) (uint64, error) {
	names, err := f.FS.List(f.Dir)
	for _, name := range names {
		if kind, number, ok := ParseName(name); ok && kind == LogKind {
			first = max(first, number)
		}
	}
	return first, err
}

// ReplayLog passes on the entries of the log from a segment on. It returns the newest segment, closed, and the size of the log.
func (f Folder) ReplayLog(first uint64, toWatermark bool, apply func([]byte) error) (_ *Segment, bytes int64, _ error) {
	newest, err := f.lastSegment(first)
	if err != nil {
		return nil, 0, err
	}
	current, err := f.OpenSegment(first)
	if err != nil {
		return nil, 0, err
	}
	defer func() { current.File.Close() }()
	for number := first; number < newest; number++ {
		next, err := f.OpenSegment(number + 1)
		if err != nil {
			return nil, 0, err
		}
		_, err = current.replay(next.Previous, next.Previous, apply)
		current.File.Close()
		current = next
		if err != nil {
			return nil, 0, err
		}
		bytes += next.Previous
	}
	if current.followed {
		return nil, 0, f.Damage(FileName(LogKind, newest+1), 0, "the file is missing")
	}
	if toWatermark && current.Conclusive {
		current.size = current.Synced
	}
	current.end, err = current.replay(current.Synced, current.size, apply)
	return current, bytes + current.end, err
}
