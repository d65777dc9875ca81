package ship

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/sys/durable"
)

const (
	// DefaultOutboxBytes holds over a day of batches at 3,000 requests a second.
	DefaultOutboxBytes = 4 << 30
	// One part in waitingShare of the outbox is kept free for batches that wait for the branch.
	waitingShare = 8
	// keptFor is how far back the acknowledged batches reach, if there is room.
	keptFor = 30 * 24 * time.Hour
	// Acknowledged batches give way when the disk has less free than a tenth, or this if it is less.
	diskSlack = 2 << 30
	// A segment is a sixteenth of the outbox, and at most this.
	mostSegmentBytes = 4 << 20
)

// An outbox is the shipper's durable state: its finished batches, and how far it has read and sent.
// A commit appends the batches to a segment, and then saves the state. Frames beyond what the state
// names were never sent, and are dropped. It is safe for concurrent use.
type outbox struct {
	codec
	dir    string
	logDir string // where lines wait while the outbox is full
	limit  int64
	folder *os.File      // locked
	added  chan struct{} // nudged by each commit

	mu       sync.Mutex
	state    state
	segments []segment // oldest first
	// frames indexes one segment, the one whose first batch is framesOf.
	frames   map[uint64]extent
	framesOf uint64
	// forfeit lets batches that have not been sent give way too, since a gap will cover them.
	forfeit bool
}

func openOutbox(config Config) (*outbox, error) {
	if err := os.MkdirAll(config.Dir, 0o700); err != nil {
		return nil, err
	}
	folder, err := os.Open(config.Dir)
	if err != nil {
		return nil, err
	}
	o := &outbox{codec: newCodec(), dir: config.Dir, logDir: filepath.Dir(config.Log), limit: cmp.Or(config.OutboxBytes, DefaultOutboxBytes), folder: folder, added: make(chan struct{}, 1)}
	err = o.lock()
	if err == nil {
		err = o.load(config)
	} else if !isShipped(config.Log) { // or else this is a second start, and the first has the lines
		err = refusal{err}
	}
	if err != nil {
		o.close()
		return nil, fmt.Errorf("the outbox in %s: %w", o.dir, err)
	}
	return o, nil
}

var errInUse = errors.New("it is in use by another shipper: give each log a folder of its own")

// lock waits a second, for a shipper that has just been killed.
func (o *outbox) lock() error {
	for range 20 {
		if err := durable.TryLock(o.folder); !errors.Is(err, durable.ErrLocked) {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
	return errInUse
}

func (o *outbox) close() {
	_ = durable.Unlock(o.folder) // closing unlocks too, unless a child shares the folder
	o.folder.Close()
}

func newProducer(name string) string { return name + "." + strings.ToLower(rand.Text()[:8]) }

// senderOf returns the Sender of a new outbox.
func senderOf(log string) string {
	path, _ := filepath.Abs(log)
	return fmt.Sprintf("%08x", uint32(xxh3.HashString(path)))
}

// newState has only a producer's first batch, which holds no lines and is not stored.
func newState(config Config) state {
	return state{
		Version: outboxVersion, Sender: senderOf(config.Log), NeedsApart: true,
		sending: sending{Producer: newProducer(config.Name), Offered: 1}, Last: 1,
	}
}

func (o *outbox) load(config Config) (err error) {
	old, err := oldDigest(o.dir)
	if err != nil {
		return err
	}
	o.state, err = loadState(o.dir)
	if errors.Is(err, fs.ErrNotExist) || err == nil && o.state.isBlank() {
		o.state = newState(config)
		err = o.dropUncommitted()
		if err == nil {
			err = o.migrate(config)
		}
	} else if err == nil && old != "" && old != o.state.Converted {
		return fmt.Errorf("it has both an outbox and the %s of an earlier release, as after a rollback: "+
			"if that release ran last, move all the other files away, and otherwise move %[1]s away", oldFile)
	}
	if errors.Is(err, errDamaged) {
		config.Logger.Error("the outbox is damaged, so a new one takes its place", "folder", o.dir, "error", err)
		o.state = newState(config)
		o.state.TookOver = time.Now().Unix()
	} else if err != nil {
		return err
	}
	if err := o.keepToLog(config, old != ""); err != nil {
		return err
	}
	if err := o.dropUncommitted(); err != nil {
		return err
	}
	o.state.Converted, o.state.Server = old, config.Branch
	if err := o.takeName(config.Branch); err != nil {
		return err
	}
	// The two copies of the state must agree before anything is sent.
	if err := errors.Join(o.save(o.state), syncData(o.folder)); err != nil {
		return err
	}
	if parent, err := os.Open(filepath.Join(o.dir, "..")); err == nil {
		_ = errors.Join(syncData(parent), parent.Close()) // it need not be ours to sync
	}
	return errors.Join(os.RemoveAll(filepath.Join(o.dir, oldFile)), os.RemoveAll(filepath.Join(o.dir, branchFile)))
}

// keepToLog refuses another name than the outbox's. But one that has sent nothing takes a new name
// for the same log, as after a clash of names: a spool no longer has the lines that it has read.
func (o *outbox) keepToLog(config Config, isOld bool) error {
	st, name := &o.state, nameOf(o.state.Producer)
	if name == config.Name {
		return nil
	}
	err := fmt.Errorf("it is of the log named %q, not %q: give each log a folder of its own", name, config.Name)
	if st.Sender != senderOf(config.Log) {
		return refusal{err}
	} else if isOld || st.Others != nil || st.Offered > 1 || st.TookOver != 0 {
		return refusal{misnamed{err, name}}
	}
	st.FormerNames = slices.DeleteFunc(append(st.FormerNames, name), func(former string) bool { return former == config.Name })
	st.Producer = newProducer(config.Name)
	return nil
}

// dropUncommitted lists the segments, and cuts off what the state does not name.
func (o *outbox) dropUncommitted() (err error) {
	o.segments, err = listSegments(o.dir)
	for err == nil && len(o.segments) > 0 {
		last := &o.segments[len(o.segments)-1]
		if last.first <= o.state.Last {
			if last.first == o.state.Segment && last.size > o.state.SegmentBytes {
				last.size, err = o.state.SegmentBytes, os.Truncate(last.path(o.dir), o.state.SegmentBytes)
			}
			break
		}
		o.segments, err = o.segments[:len(o.segments)-1], os.Remove(last.path(o.dir))
	}
	return err
}

func (o *outbox) current() state {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.state
}

// update durably changes the sender's part of the state. After an error it is as it was.
func (o *outbox) update(change func(*sending)) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	next := o.state
	change(&next.sending)
	return o.save(next)
}

func (o *outbox) save(next state) error {
	if n := len(o.segments); n > 0 {
		next.Segment, next.SegmentBytes = o.segments[n-1].first, o.segments[n-1].size
	}
	if err := saveState(o.dir, next); err != nil {
		return o.unwritten(err)
	}
	o.state = next
	return nil
}

// unwritten explains a failed write. A folder that was deleted does not come back, so it stops the
// shipper, whose next start makes a new outbox.
func (o *outbox) unwritten(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return refusal{fmt.Errorf("the outbox in %s has been deleted: start the shipper again", o.dir)}
	}
	return fmt.Errorf("writing the outbox: %w", err)
}

// commit stores batches together with the position after their lines, which is nil if they have
// none. After an error it may be called again.
func (o *outbox) commit(at *position, batches ...storedBatch) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	next := o.state
	if at != nil {
		next.Position = *at
	}
	var frames []byte
	for _, b := range batches {
		next.Last, next.Latest = next.Last+1, max(next.Latest, b.Latest)
		b.Latest, b.Tag = next.Latest, mathrand.Uint64()
		frames = o.appendFrame(frames, next.Last, o.admitPersonal(b, &next))
	}
	if o.state.Position.Followed != nil {
		next.LastFollowed = next.Last
	}
	if since := cmp.Or(next.Position.doubtedSince(), o.state.Position.doubtedSince()); since != 0 {
		if next.Offered < next.LastDoubted {
			since = min(since, next.DoubtedSince)
		}
		next.LastDoubted, next.DoubtedSince = next.Last, since
	}
	if err := o.append(o.state.Last+1, frames); err != nil {
		return o.unwritten(err)
	}
	if err := o.save(next); err != nil {
		// The first copy may name the new frames, so they stay unless it is put back.
		if undo := saveState(o.dir, o.state); undo != nil {
			return refusal{err}
		}
		o.frames = nil
		return errors.Join(err, o.dropUncommitted())
	}
	nudge(o.added)
	return nil
}

// append adds frames, the first of which has an index, to the last segment or to a new one.
// Each day has its own, so that the batches of a quiet shop age too.
func (o *outbox) append(index uint64, frames []byte) error {
	if len(frames) == 0 {
		return nil
	}
	if n := len(o.segments); n > 0 {
		if last := &o.segments[n-1]; last.size < min(o.limit/16, mostSegmentBytes) && last.modified.YearDay() == time.Now().YearDay() {
			return o.extend(last, frames)
		}
	}
	fresh := segment{first: index}
	if err := errors.Join(o.extend(&fresh, frames), syncData(o.folder)); err != nil {
		return errors.Join(err, os.RemoveAll(fresh.path(o.dir)))
	}
	o.segments = append(o.segments, fresh)
	return nil
}

func (o *outbox) extend(s *segment, frames []byte) error {
	if err := writeAt(s.path(o.dir), frames, s.size); err != nil {
		_ = os.Truncate(s.path(o.dir), s.size) // or else the next start does
		return err
	}
	if o.frames != nil && o.framesOf == s.first {
		indexFrames(o.frames, frames, s.size)
	}
	s.size, s.modified = s.size+int64(len(frames)), time.Now()
	return nil
}

// segmentOf returns the segment that would hold a batch, or nil.
func (o *outbox) segmentOf(index uint64) *segment {
	if i := sort.Search(len(o.segments), func(i int) bool { return o.segments[i].first > index }); i > 0 {
		return &o.segments[i-1]
	}
	return nil
}

// get returns a stored batch, or client.ErrGone if it has been dropped or is damaged.
func (o *outbox) get(index uint64) (storedBatch, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	b, err := o.read(index)
	if errors.Is(err, errDamaged) || errors.Is(err, fs.ErrNotExist) {
		err = client.ErrGone
	}
	return b, err
}

func (o *outbox) read(index uint64) (storedBatch, error) {
	s := o.segmentOf(index)
	if s == nil {
		return storedBatch{}, client.ErrGone
	}
	if o.frames == nil || o.framesOf != s.first {
		data, err := os.ReadFile(s.path(o.dir))
		if err != nil {
			return storedBatch{}, err
		}
		o.frames, o.framesOf = map[uint64]extent{}, s.first
		indexFrames(o.frames, data, 0)
	}
	e, found := o.frames[index]
	if !found {
		return storedBatch{}, client.ErrGone
	}
	return o.readFrame(s.path(o.dir), e)
}

// replace stores other contents for a batch that the branch has refused, and so does not have.
func (o *outbox) replace(index uint64, batch *client.Batch) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if batch.HasPersonal() { // a new stamp could keep them too long
		batch = batch.WithoutPersonal()
	}
	old, err := o.read(index)
	if err == nil {
		err = o.extend(o.segmentOf(index), o.appendFrame(nil, index, storedBatch{batch, old.label}))
	}
	if err != nil {
		return err
	}
	return o.save(o.state)
}

func (o *outbox) size() (bytes int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range o.segments {
		bytes += s.size
	}
	return bytes
}

func (o *outbox) setForfeit(forfeit bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.forfeit = forfeit
}

var errFull = errors.New("the outbox is full of batches that wait for the branch, so further lines wait in the log")

// makeRoom drops the oldest acknowledged batches that are in the way. It returns errFull if those that
// wait for the branch have taken the rest of the room.
//
// A branch that is away may come back restored, and need every batch since its backup. So the acknowledged
// batches have a share of the outbox, and an age, that only further acknowledgements use up. Lines that
// can wait in the log never push them out: only a disk that is filling does.
func (o *outbox) makeRoom() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	var size, acknowledged int64
	var newest time.Time // of the acknowledged batches
	for _, s := range o.segments {
		size += s.size
		if s.first <= o.state.Offered {
			newest = s.modified
		}
	}
	spent := 0 // so many segments have only acknowledged batches
	for ; spent+1 < len(o.segments) && (o.forfeit || o.segments[spent+1].first <= o.state.Offered); spent++ {
		acknowledged += o.segments[spent].size
	}
	for ; spent > 0; spent-- {
		oldest := o.segments[0]
		isSurplus := acknowledged > o.limit-o.limit/waitingShare || min(newest.Sub(oldest.modified), time.Since(oldest.modified)) >= keptFor
		linesCannotWait := size >= o.limit && (o.forfeit || diskIsShort(o.logDir))
		if !isSurplus && !linesCannotWait && !diskIsShort(o.dir) {
			break
		}
		if err := os.RemoveAll(oldest.path(o.dir)); err != nil {
			return err
		}
		o.segments, size, acknowledged = o.segments[1:], size-oldest.size, acknowledged-oldest.size
	}
	if size >= o.limit && !o.forfeit && o.state.Offered < o.state.Last {
		return errFull
	}
	return nil
}

// diskIsShort is a variable so that tests need not fill a disk.
var diskIsShort = func(dir string) bool {
	var disk unix.Statfs_t
	return unix.Statfs(dir, &disk) == nil && disk.Bavail < disk.Blocks/10 && disk.Bavail*uint64(disk.Bsize) < diskSlack
}
