package ship

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/ship/spool"
)

// An outbox of versions 1 to 4 is one bbolt file that says which bytes of the log each
// batch was made of. Numbers in its keys are 8 bytes, big-endian.
//
//	header      "header"      -> a oldHeader, as JSON
//	cursors     cursor's id   -> a oldCursor, as JSON
//	extents     batch number  -> a oldExtent, its fields big-endian in order
//	amendments  batch number  -> what the branch refused of it, as JSON
//
// A migration keeps the producer and its numbers, turns each cursor into a mark, and makes the
// newest batches again from the log. The old outbox is deleted once the new state is saved.
const oldFile = "ledger.db"

type oldHeader struct {
	Version          int
	Producer, Sender string
	Last             uint64
	Rules            []accesslog.Rules
	// These name the other outboxes that it has allowed for, unless it is Unacquainted.
	Others       []string
	OthersUpTo   map[string]uint64
	Unacquainted bool
	// These mean that lines may have been left out, and that no batch has said so.
	Missed, Doubted bool
	// Idle means that the live file had no line. The rest describes that file.
	Idle, IdleAbsent       bool
	IdleInode              uint64
	IdleBorn, IdleModified int64
}

// A oldCursor is how far the shipper had got in the text of one file, and of its copies.
type oldCursor struct {
	ID         uint64
	Offset     int64
	Head, Tail []byte // its first lines, and those just before Offset
	// Inode is that of the live file that had it, or 0. Held means that the cache had not closed that.
	Inode         uint64
	Rotated, Held bool
	// Finished lists the compressed files that hold nothing more.
	Finished []struct {
		Inode          uint64
		Size, Modified int64
	}
}

func (c oldCursor) mark() fileMark {
	k := fileMark{Fed: true}
	k.moveTo(c.Offset, c.Tail)
	return k
}

// A oldExtent of version 3 or less ends after MidLine. One with no Size is an empty batch.
type oldExtent struct {
	Cursor      uint64
	Start, Size int64
	Sum         uint64 // XXH3 of the bytes
	Rules       uint32 // a position in the header's Rules
	MidLine     bool
	_           uint32
	Missed      bool
}

type migration struct {
	Config
	outbox  *outbox
	tx      *bolt.Tx
	header  oldHeader
	cursors []oldCursor
	names   names
	// files are the log's, newest first, and holders those that may hold each cursor's text.
	files   []*file
	holders map[uint64][]*file
	// begun has the cursors that some file begins like.
	begun   map[uint64]bool
	written time.Time // the old outbox's last change
	parsers map[uint32]*accesslog.Parser
}

// oldDigest returns the digest of the old outbox in a folder, or "" if it has none.
func oldDigest(dir string) (string, error) {
	f, err := os.Open(filepath.Join(dir, oldFile))
	if err != nil {
		return "", unlessAbsent(err)
	}
	defer f.Close()
	hash := xxh3.New()
	_, err = f.WriteTo(hash)
	return fmt.Sprintf("%016x", hash.Sum64()), err
}

// migrate fills a new outbox from the old outbox in its folder, if there is one.
func (o *outbox) migrate(config Config) (err error) {
	path := filepath.Join(o.dir, oldFile)
	const firstPages = 4 * 4096 // a shorter file was never finished
	info, err := os.Stat(path)
	if err != nil || info.Size() < firstPages {
		return unlessAbsent(err)
	}
	// bbolt has no checksums on its pages, and panics or faults on a damaged one.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errDamaged, cause)
		}
	}()
	db, err := bolt.Open(path, 0o600, &bolt.Options{Timeout: time.Second, ReadOnly: true})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return errInUse
	} else if errors.Is(err, bolterrors.ErrInvalid) || errors.Is(err, bolterrors.ErrChecksum) {
		return errDamaged
	} else if err != nil {
		return err
	}
	defer db.Close()
	return db.View(func(tx *bolt.Tx) error {
		m := migration{Config: config, outbox: o, tx: tx, written: info.ModTime()}
		m.holders, m.begun, m.parsers = map[uint64][]*file{}, map[uint64]bool{}, map[uint32]*accesslog.Parser{}
		defer func() {
			for _, f := range m.files {
				f.disk.Close()
			}
		}()
		err := m.run()
		o.state.NewDefaults = item.ErrorCounters()
		return err
	})
}

func (m *migration) run() error {
	if err := m.readOld(); err != nil || m.header.Producer == "" {
		return err
	}
	h, st := m.header, &m.outbox.state
	st.Producer, st.NeedsApart = h.Producer, false
	if nameOf(h.Producer) != m.Name {
		return nil // the caller refuses it
	}
	log, rules := m.Log, m.Rules
	if spool.Is(log) {
		log, rules = m.MovedFrom, h.Rules[len(h.Rules)-1]
		if log == "" {
			return errors.New("it has followed another log than this spool: give that log's path as --moved-from")
		}
	}
	log, err := filepath.Abs(log)
	if err != nil {
		return err
	}
	m.names = names{log, m.Rotated}
	scout, err := accesslog.NewParser(rules)
	if err != nil {
		return err
	}
	m.Logger.Info("converting the outbox", "version", h.Version)
	if err := m.openFiles(scout); err != nil {
		return err
	}

	st.Sender, st.Last, st.Offered = cmp.Or(h.Sender, st.Sender), max(h.Last, 1), max(h.Last, 1)
	if h.Version == 4 && !h.Unacquainted && len(h.Others) == 0 {
		st.Others = map[string]uint64{}
		maps.Copy(st.Others, h.OthersUpTo)
	}
	at := &followed{names: m.names, Rules: rules, Marks: m.marks(scout), Search: afterGap}
	for _, mark := range at.Marks {
		st.Latest, at.HadLive = max(st.Latest, mark.Last), at.HadLive || mark.Live
	}
	at.CaughtUp, st.Position.LastLine = st.Latest, st.Latest
	if len(at.Marks) > 0 {
		st.Position.Followed = at
	}
	if err := m.storeBatches(); err != nil {
		return err
	}
	if h.Missed || h.Doubted {
		b := client.NewLogBatch(0, m.Rules.Counters...)
		b.AddGap(time.Time{}, time.Now(), "lines were left out before the shipper's upgrade")
		st.Last++
		err = m.outbox.append(st.Last, m.outbox.appendFrame(nil, st.Last, storedBatch{b, label{Earliest: noLines}}))
	}
	return err
}

func (m *migration) readOld() error {
	bucket := m.tx.Bucket([]byte("header"))
	if bucket == nil || bucket.Get([]byte("header")) == nil {
		return nil
	}
	err := errors.Join(json.Unmarshal(bucket.Get([]byte("header")), &m.header), m.tx.Bucket([]byte("cursors")).ForEach(func(_, raw []byte) error {
		m.cursors = append(m.cursors, oldCursor{})
		c := &m.cursors[len(m.cursors)-1]
		if err := json.Unmarshal(raw, c); err != nil || int64(len(c.Tail)) > c.Offset || len(c.Tail) == 0 && c.Offset != 0 {
			return errDamaged
		}
		return nil
	}))
	if h := m.header; err != nil || h.Version < 1 || h.Version > 4 || h.Producer != "" && nameOf(h.Producer) == "" {
		return errDamaged
	}
	return nil
}

func nameOf(producer string) string {
	name, _ := client.ShipperOf(producer)
	return name
}

// openFiles opens the log's files, and finds those that begin as each cursor does.
func (m *migration) openFiles(scout *accesslog.Parser) error {
	all, _ := m.names.rotated() // the follower reports what cannot be read
	for _, l := range slices.Backward(append(all, listed{path: m.livePath()})) {
		f, err := openFile(l.path)
		if err != nil && l.path == m.livePath() && unlessAbsent(err) != nil {
			return err
		} else if err != nil {
			continue
		}
		m.files = append(m.files, f)
		opening, _ := f.text(0, chunkBytes)
		head, _ := firstRequest(scout, opening)
		begins := func(c oldCursor) bool { sum, _ := firstRequest(scout, c.Head); return sum == head }
		isKnown := slices.ContainsFunc(m.cursors, begins)
		for i, c := range m.cursors {
			// A cursor's Head may have no request, or be damaged. Its Tail then tells the file.
			if !isKnown {
				if fits, _ := c.mark().fits(f); fits && c.Offset > 0 {
					m.cursors[i].Head = bytes.Clone(opening[:min(int64(len(opening)), c.Offset)])
				}
			}
			m.begun[c.ID] = m.begun[c.ID] || begins(m.cursors[i])
			if begins(m.cursors[i]) || !f.encoded {
				m.holders[c.ID] = append(m.holders[c.ID], f)
			}
		}
	}
	return nil
}

func (m *migration) livePath() string {
	if spool.Is(m.Log) {
		return m.names.Log + spool.MovedSuffix
	}
	return m.names.Log
}

// marks converts the cursors. An old outbox knew a file by its contents, so an open cursor goes to the
// newest plain file that has its last lines, unless the file of its inode does.
func (m *migration) marks(scout *accesslog.Parser) (marks []fileMark) {
	live := -1
	for i, c := range m.cursors {
		if c.Inode != 0 && !c.Rotated && !m.header.Idle {
			live = i
		}
	}
	for i, c := range m.cursors {
		k := c.mark()
		k.Live, k.Done, k.Closed = i == live, i != live && !c.Held, i != live && !c.Held
		k.Head, k.First = firstRequest(scout, c.Head)
		k.Last = max(k.First, lastTime(scout, c.Tail))
		if n := len(c.Finished); n > 0 && k.Done {
			k.Inode, k.version = c.Finished[n-1].Inode, version{c.Finished[n-1].Size, c.Finished[n-1].Modified}
		}
		isIn := func(f *file) bool {
			if k.is(f.now.identity) && k.version == f.now.version {
				return true
			}
			fits, _ := k.fits(f)
			return fits
		}
		if m.begun[c.ID] && !slices.ContainsFunc(m.holders[c.ID], isIn) {
			k.Last = max(k.Last, m.written.Unix()) // its Tail may be damaged, and so hide its latest time
		}
		for _, f := range slices.Backward(m.holders[c.ID]) {
			if f.encoded || slices.ContainsFunc(marks, func(other fileMark) bool { return other.identity == f.now.identity }) {
				continue
			}
			if fits, _ := k.fits(f); fits && (k.Inode != c.Inode || c.Inode == 0) && (k.Live || f.disk.Name() != m.livePath()) {
				k.identity, k.version, k.Done = f.now.identity, f.now.version, false
			}
		}
		marks = append(marks, k)
	}
	if live >= 0 {
		marks = append(slices.Concat(marks[:live], marks[live+1:]), marks[live])
	} else if h := m.header; h.Idle && !h.IdleAbsent && h.IdleInode != 0 {
		k := unplaced(byRenaming)
		k.identity, k.version, k.Live = identity{h.IdleInode, h.IdleBorn}, version{Modified: h.IdleModified}, true
		marks = append(marks, k)
	} else if s, err := statPath(m.livePath()); err == nil && s.Size == 0 {
		k := unplaced(byRenaming) // version 3 and less did not note an empty file
		k.identity, k.version, k.Live = s.identity, s.version, true
		marks = append(marks, k)
	}
	return marks
}

// storeBatches makes the newest batches again, from as many bytes of the log as the outbox may have.
func (m *migration) storeBatches() error {
	extents := m.tx.Bucket([]byte("extents")).Cursor()
	var oldest []byte
	var size int64
	for key, raw := extents.Last(); key != nil && size < m.outbox.limit; key, raw = extents.Prev() {
		oldest, size = key, size+decodeExtent(raw).Size+int64(frameHeadBytes)
	}
	var frames []byte
	var first uint64
	for key, raw := extents.Seek(oldest); key != nil; key, raw = extents.Next() {
		number := binary.BigEndian.Uint64(key)
		if number <= 1 || number > m.header.Last {
			continue
		}
		b := m.batch(decodeExtent(raw))
		b.Batch = m.amend(key, b.Batch)
		if b.Batch != nil {
			first, frames = cmp.Or(first, number), m.outbox.appendFrame(frames, number, b)
		}
		if len(frames) >= chunkBytes {
			if err := m.outbox.append(first, frames); err != nil {
				return err
			}
			first, frames = 0, nil
		}
	}
	return m.outbox.append(first, frames)
}

func decodeExtent(raw []byte) (e oldExtent) {
	_, _ = binary.Decode(slices.Concat(raw, make([]byte, binary.Size(e))), binary.BigEndian, &e) // there are bytes enough
	return e
}

// batch returns what an extent counted, which was no errors, or no batch if its lines are gone. Only the label has their times.
func (m *migration) batch(e oldExtent) storedBatch {
	rules := m.header.Rules[e.Rules]
	c := cutter{counters: rules.Counters, newBatch: func() *client.Batch { return client.NewBatch(rules.Counters...) }, untimed: true}
	if m.parsers[e.Rules] == nil {
		if rules.Pattern == "" {
			rules.LogFormats, rules.Fields = m.Rules.LogFormats, m.Rules.Fields
		}
		m.parsers[e.Rules], _ = accesslog.NewParser(rules)
		if p := m.parsers[e.Rules]; p != nil && m.NginxFormats != nil {
			p.NginxFormats = m.NginxFormats(m.names.Log)
		}
	}
	found := e.Size == 0
	for _, f := range m.holders[e.Cursor] {
		if text, _ := f.text(e.Start, min(e.Size, chunkBytes)); !found && xxh3.Hash(text) == e.Sum && m.parsers[e.Rules] != nil {
			for r := range m.parsers[e.Rules].Records(text) {
				if r.Status < 400 {
					c.add(r)
				}
			}
			found = true
			break
		}
	}
	c.seal()
	if !found || len(c.sealed) > 1 {
		return storedBatch{}
	}
	b := storedBatch{Batch: c.newBatch()}
	if len(c.sealed) == 1 {
		b = c.sealed[0]
	}
	if e.Missed {
		b.MarkPartial(rules.Counters...)
	}
	return b
}

// amend leaves out of a batch what the branch had refused. With no key, that was all of it.
func (m *migration) amend(key []byte, b *client.Batch) *client.Batch {
	var refused []struct {
		Without string
		Partial []string
	}
	if bucket := m.tx.Bucket([]byte("amendments")); bucket != nil && bucket.Get(key) != nil && json.Unmarshal(bucket.Get(key), &refused) != nil {
		return nil
	}
	for _, r := range refused {
		if b == nil || r.Without == "" {
			return nil
		}
		b = b.Without(r.Without)
		b.MarkPartial(r.Partial...)
		b.MarkKeysLeftOut()
	}
	return b
}
