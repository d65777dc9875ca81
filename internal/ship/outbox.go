package ship

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/client"
)

// The outbox is one bbolt file with four buckets. Numbers in keys are 8 bytes, big-endian.
//
//	header   "header"      -> a header, as JSON
//	cursors  cursor's id   -> a cursor, as JSON
//	extents  batch number  -> an extent, its fields big-endian in order
//	amendments  batch number  -> what the branch refused of it, as JSON
const (
	outboxFile    = "ledger.db"
	outboxVersion = 4
)

var headerBucket, cursorBucket, extentBucket, amendmentBucket = []byte("header"), []byte("cursors"), []byte("extents"), []byte("amendments")

type header struct {
	Version int
	// Producer is empty until the outbox has been given its name.
	Producer string
	// Others are the producers of other outboxes of this log, none of whose lines this one will send.
	// Unacquainted means that an earlier build, of the shipper or the branch, did not list them: they are those that the branch has beside this one's.
	Others       []string `json:",omitempty"`
	Unacquainted bool     `json:",omitempty"`
	// OthersUpTo has the last batch that this outbox has allowed for, of each that it has gone on from by a bookmark.
	OthersUpTo map[string]uint64 `json:",omitempty"`
	// OthersOnce has what OthersUpTo had before a backup that was too old lowered it. This outbox has none of the lines of those batches either.
	OthersOnce map[string]uint64 `json:",omitempty"`
	// SkippedAt has the last batch of each of the Others when this outbox skipped to the end. A later one may have lines that it did not skip.
	SkippedAt map[string]uint64 `json:",omitempty"`
	// OthersUntil is the latest time in a line that those may have counted, in Unix milliseconds.
	// It leaves out the times that a clock had dated ahead, which go up to OthersAhead, and are in the stretches of OthersStrayed.
	OthersUntil   int64      `json:",omitempty"`
	OthersAhead   int64      `json:",omitempty"`
	OthersStrayed stretchSet `json:",omitempty"`
	// CutEnds are the sums of the records that Squid has cut at the ends of rotated files, so that each is admitted once.
	CutEnds []uint64 `json:",omitempty"`
	// Sender tells this log's reports from those of another that is given the same name. It follows from where the log first was.
	Sender string `json:",omitempty"`
	// Last is the number of the newest batch, and Cursors the newest cursor's id.
	Last, Cursors uint64
	Rules         []Rules
	// Missed means that some lines may never be counted, and that no batch has said so yet.
	Missed bool `json:",omitempty"`
	// Audited means that the batches of earlier builds have been checked for keys that they left out. Until then, those up to AuditedTo have.
	Audited   bool   `json:",omitempty"`
	AuditedTo uint64 `json:",omitempty"`
	// Unfit is how many of the newest lines have not fitted the format.
	Unfit int `json:",omitempty"`
	// Doubted means that a file has been in doubt, and no person has settled that.
	Doubted bool `json:",omitempty"`
	idleness
	// Gap is a missing number that will show a loss unless a rotation under way fills it.
	Gap openGap `json:",omitzero"`
	// Backlog has the rotated files that were new to the shipper, and the live ones that it found while it waited, until it has read them to the end.
	Backlog []headSum `json:",omitempty"`
	// Moved has the files that were live, and that the server may still be writing to under a name that is not listed.
	Moved []movedFile `json:",omitempty"`
	// StatusAt is what the newest lines have shown of the log's format. Sampled means that it has been given a first value.
	StatusAt places `json:",omitempty"`
	Sampled  bool   `json:",omitempty"`
}

// An idleness is what is known of a live file that no cursor stands for.
type idleness struct {
	// Idle means that it had no line at the last look, and IdleAbsent that it was not there.
	Idle       bool `json:",omitempty"`
	IdleAbsent bool `json:",omitempty"`
	// These are the last inode that it had, when that was made, and when it was last written while it had no line.
	IdleInode    uint64 `json:",omitempty"`
	IdleBorn     int64  `json:",omitempty"`
	IdleModified int64  `json:",omitempty"`
	// IdleAfter is the cursor of the newest rotated file that had lines. IdleAfterKept is the same without the files that rotation
	// was about to delete. If an empty one was as new, IdleAfterEmpty has its time, and during a rotation those of the next newest.
	IdleAfterKept  uint64   `json:",omitempty"`
	IdleAfter      uint64   `json:",omitempty"`
	IdleAfterEmpty [4]int64 `json:"IdleAfterEmpties,omitzero"`
	// IdleAfterOld means that the empty one was much newer, so that only it shows anything.
	IdleAfterOld bool `json:",omitempty"`
	// IdleChanged is when a rotated file was last made, written or renamed.
	IdleChanged int64 `json:",omitempty"`
	// Live is the live file's cursor at the last look that read every file, or 0 if that was idle.
	Live uint64 `json:",omitempty"`
	// LiveAlone means that no older file was empty then. The server's late lines would make a new stretch of such a one.
	LiveAlone bool `json:",omitempty"`
	// Numbering is that of the rotated files at that look, and IdleAfterNumber the number of IdleAfter's file.
	Numbering       numbering `json:",omitempty"`
	IdleAfterNumber int       `json:",omitempty"`
}

// An extent says which bytes a batch was made from. The zero extent is an empty batch.
type extent struct {
	Cursor      uint64
	Start, Size int64
	Sum         uint64 // XXH3 of the bytes
	Rules       uint32 // a position in the header's Rules
	MidLine     bool
	// Version 3 ends here, and the rest is then zero.
	StatusAt places
	// Missed makes the batch say that all its counters lack some lines.
	Missed bool
	// Lacked makes it say that any earlier batch may have lacked keys.
	Lacked bool
}

// An amendment is something that a branch has refused of a batch for good. It is recorded before the rest is sent.
type amendment struct {
	// Without is a key to leave out, and Partial the counters that then lack some lines. With no key, the whole batch is given up.
	Without string
	Partial []string
}

// apply returns what is left of a batch, or client.ErrGone.
func (a amendment) apply(batch *client.Batch) (*client.Batch, error) {
	if a.Without == "" {
		return nil, client.ErrGone
	}
	batch = batch.Without(a.Without)
	batch.MarkPartial(a.Partial...)
	batch.MarkKeysLeftOut()
	return batch, nil
}

// An outbox is the shipper's durable state. Its fields run ahead of the disk
// only inside a call or after an error, which ends the shipper.
type outbox struct {
	header
	cursors []*cursor // oldest first
	db      *bolt.DB
}

func openOutbox(dir string) (*outbox, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if err := makeOutbox(dir); err != nil {
		return nil, fmt.Errorf("making the outbox in %s: %w", dir, err)
	}
	db, err := bolt.Open(filepath.Join(dir, outboxFile), 0o600, &bolt.Options{Timeout: time.Second})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, fmt.Errorf("%s is in use by another shipper: give each log a folder of its own", dir)
	} else if err != nil {
		return nil, fmt.Errorf("opening the outbox in %s: %w", dir, err)
	}
	l := &outbox{header: header{Version: outboxVersion}, db: db}
	if err := errors.Join(db.Update(l.load), syncDir(dir), syncDir(filepath.Join(dir, ".."))); err != nil {
		db.Close()
		return nil, fmt.Errorf("reading %s: %w", db.Path(), err)
	}
	return l, nil
}

// makeOutbox makes the file under another name, since bbolt cannot open one whose first pages were half written.
// It replaces a file that is too short to have those pages, and so has nothing.
func makeOutbox(dir string) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	if err := unix.Flock(int(folder.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	const firstPages = 4 * 4096
	path := filepath.Join(dir, outboxFile)
	if info, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) && (err != nil || info.Size() >= firstPages) {
		return err
	}
	if err := os.RemoveAll(path + ".new"); err != nil {
		return err
	}
	db, err := bolt.Open(path+".new", 0o600, nil)
	if err != nil {
		return err
	}
	if err := db.Close(); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

func (l *outbox) load(tx *bolt.Tx) error {
	for _, name := range [][]byte{headerBucket, cursorBucket, extentBucket, amendmentBucket} {
		if _, err := tx.CreateBucketIfNotExists(name); err != nil {
			return err
		}
	}
	if raw := tx.Bucket(headerBucket).Get(headerBucket); raw != nil {
		if err := json.Unmarshal(raw, &l.header); err != nil {
			return err
		}
	}
	if l.Version < 1 || l.Version > outboxVersion {
		return fmt.Errorf("it has version %d, and this treetop reads only 1 to %d", l.Version, outboxVersion)
	}
	err := tx.Bucket(cursorBucket).ForEach(func(_, raw []byte) error {
		c := new(cursor)
		l.cursors = append(l.cursors, c)
		return json.Unmarshal(raw, c)
	})
	if err != nil || l.Version == outboxVersion {
		return err
	}
	l.Unacquainted = l.Producer != ""
	for i := range l.Rules {
		l.Rules[i].Lenient = true
	}
	// Version 2 cut heads and tails within a line. Those still serve.
	if l.Version == 1 {
		l.upgrade()
	}
	l.Version = outboxVersion
	return l.put(tx, l.cursors)
}

// upgrade converts version 1, whose keys were as the log spelt them, and whose heads began at offset 0.
func (l *outbox) upgrade() {
	for i := range l.Rules {
		l.Rules[i].Verbatim = true
	}
	for _, c := range l.cursors {
		if c.Forgotten {
			c.MissedSince = time.Now()
		}
		if bytes.HasPrefix(c.Head, []byte{0}) {
			c.Head = nil // until recoverHeads
		}
	}
}

// recoverHeads gives f's head to each cursor of version 1 whose stretch began with a hole, and is in f.
func (l *outbox) recoverHeads(f *file) error {
	for _, c := range l.cursors {
		if c.Head != nil || len(f.head) == 0 || f.begin == 0 || f.begin >= c.Offset {
			continue
		}
		reach, err := c.reachOf(f)
		if err != nil {
			return err
		}
		if reach == whole || reach == shorter && c.Inode == f.id.inode {
			c.Begin, c.Head = f.begin, bytes.Clone(f.head[:min(int64(len(f.head)), c.Offset-f.begin)])
			if err := l.commit(nil, c); err != nil {
				return err
			}
		}
	}
	return nil
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// An outboxError is a failure to write the outbox.
type outboxError struct{ error }

// commit durably saves the header and the cursors, along with whatever also does.
func (l *outbox) commit(also func(*bolt.Tx) error, cursors ...*cursor) error {
	err := l.db.Update(func(tx *bolt.Tx) error {
		err := l.put(tx, cursors)
		if also != nil {
			err = errors.Join(err, also(tx))
		}
		return err
	})
	if err != nil {
		return outboxError{fmt.Errorf("writing %s: %w", l.db.Path(), err)}
	}
	return nil
}

func (l *outbox) put(tx *bolt.Tx, cursors []*cursor) error {
	err := putJSON(tx.Bucket(headerBucket), headerBucket, l.header)
	for _, c := range cursors {
		err = errors.Join(err, putJSON(tx.Bucket(cursorBucket), numberKey(c.ID), c))
	}
	return err
}

func putJSON(bucket *bolt.Bucket, key []byte, value any) error {
	raw, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return bucket.Put(key, raw)
}

func numberKey(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// adopt gives a cursor its id, if it has none. The next commit of the cursor saves that.
func (l *outbox) adopt(c *cursor) {
	if c.ID == 0 {
		l.Cursors++
		c.ID, c.NotesEnds, l.cursors = l.Cursors, true, append(l.cursors, c)
	}
}

// lastLive returns the newest stretch that was seen in the live file, or nil.
func (l *outbox) lastLive() *cursor {
	for _, c := range slices.Backward(l.cursors) {
		if c.Inode != 0 {
			return c
		}
	}
	return nil
}

// strangers returns the namesakes that have batches which this outbox has not allowed for.
func (l *outbox) strangers(found client.Namesakes) []string {
	return slices.DeleteFunc(slices.Clone(found.Producers), func(p string) bool {
		allowed := max(l.OthersUpTo[p], l.OthersOnce[p])
		wentOn := l.SkippedAt[p] > 0 && found.Batches[p] > l.SkippedAt[p]
		return p == l.Producer || slices.Contains(l.Others, p) && !wentOn || allowed > 0 && found.Batches[p] <= allowed
	})
}

// beginAgain makes the outbox a new producer that has sent nothing, and saves its cursors.
func (l *outbox) beginAgain(producer string, others []string) error {
	if l.Producer != "" {
		others = append(others, l.Producer)
	}
	l.Producer, l.Last, l.Others = producer, 0, append(l.Others, others...)
	l.Audited = false
	return l.commit(func(tx *bolt.Tx) (err error) {
		for _, name := range [][]byte{cursorBucket, extentBucket, amendmentBucket} {
			err = errors.Join(err, tx.DeleteBucket(name))
			_, again := tx.CreateBucket(name)
			err = errors.Join(err, again)
		}
		if err != nil {
			return err
		}
		return l.put(tx, l.cursors)
	})
}

func (l *outbox) amendments(number uint64) (all []amendment, err error) {
	err = l.db.View(func(tx *bolt.Tx) error {
		if raw := tx.Bucket(amendmentBucket).Get(numberKey(number)); raw != nil {
			return json.Unmarshal(raw, &all)
		}
		return nil
	})
	return all, err
}

// hasLeftKeysOut reports whether some batch has been sent without a key whose counter was full.
func (l *outbox) hasLeftKeysOut() (has bool, _ error) {
	err := l.db.View(func(tx *bolt.Tx) error {
		return tx.Bucket(amendmentBucket).ForEach(func(_, raw []byte) error {
			var all []amendment
			err := json.Unmarshal(raw, &all)
			has = has || slices.ContainsFunc(all, func(a amendment) bool { return a.Without != "" })
			return err
		})
	})
	return has, err
}

func (l *outbox) amend(number uint64, a amendment) error {
	all, err := l.amendments(number)
	if err != nil {
		return err
	}
	return l.commit(func(tx *bolt.Tx) error { return putJSON(tx.Bucket(amendmentBucket), numberKey(number), append(all, a)) })
}

// record gives the next batch number to an extent, and saves the cursor that has moved past it.
func (l *outbox) record(e extent, moved ...*cursor) error {
	l.Last++
	return l.commit(func(tx *bolt.Tx) error {
		raw, err := binary.Append(nil, binary.BigEndian, e)
		bucket := tx.Bucket(extentBucket)
		bucket.FillPercent = 1 // numbers only rise
		return errors.Join(err, bucket.Put(numberKey(l.Last), raw))
	}, moved...)
}

// lookUp returns a batch's extent, and false if the outbox does not have it.
func (l *outbox) lookUp(number uint64) (e extent, found bool, err error) {
	err = l.db.View(func(tx *bolt.Tx) (err error) {
		if raw := tx.Bucket(extentBucket).Get(numberKey(number)); raw != nil {
			found = true
			e, err = decodeExtent(raw)
		}
		return err
	})
	return e, found, err
}

// firstAfter returns the first batch after a number that the outbox has, or 0.
func (l *outbox) firstAfter(after uint64) (number uint64, e extent, err error) {
	err = l.db.View(func(tx *bolt.Tx) (err error) {
		if key, raw := tx.Bucket(extentBucket).Cursor().Seek(numberKey(after + 1)); key != nil {
			number = binary.BigEndian.Uint64(key)
			e, err = decodeExtent(raw)
		}
		return err
	})
	return number, e, err
}

func decodeExtent(raw []byte) (e extent, err error) {
	_, err = binary.Decode(slices.Concat(raw, make([]byte, binary.Size(e))), binary.BigEndian, &e)
	return e, err
}

// forget drops a cursor's extents, and the empty ones that come before them.
// Called again, it drops the cursor.
func (l *outbox) forget(c *cursor) error {
	if c.Forgotten {
		l.cursors = slices.DeleteFunc(l.cursors, func(other *cursor) bool { return other == c })
		return l.commit(func(tx *bolt.Tx) error { return tx.Bucket(cursorBucket).Delete(numberKey(c.ID)) })
	}
	c.Forgotten, c.Sums = true, nil
	return l.commit(func(tx *bolt.Tx) error {
		extents := tx.Bucket(extentBucket)
		var doomed, empty []uint64
		err := extents.ForEach(func(key, raw []byte) error {
			switch number := binary.BigEndian.Uint64(key); binary.BigEndian.Uint64(raw) {
			case c.ID:
				doomed, empty = append(append(doomed, empty...), number), nil
			case 0:
				empty = append(empty, number)
			}
			return nil
		})
		for _, number := range doomed {
			err = errors.Join(err, extents.Delete(numberKey(number)), tx.Bucket(amendmentBucket).Delete(numberKey(number)))
		}
		return err
	}, c)
}
