package spool

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"slices"
	"time"
)

const (
	// longestLine is far beyond what any cache logs for one request.
	longestLine = 1 << 20
	// bypassUnseen is how long other lines may have come before a bypass was found: three of the keeper's looks.
	bypassUnseen = 30 * time.Second
	// repeatEvery is how often a Break is reported again while its cause lasts.
	repeatEvery = 30 * time.Second
)

// A Spool is a spool that is open for its one reader. It is not for concurrent use.
type Spool struct {
	// Reserve is how many bytes Read keeps allocated beyond the end. Open sets DefaultReserve.
	Reserve int64

	file  *file
	steps steps
	audit audit
	// earlier watches the files that had the path before. An old worker of the cache may still log there.
	earlier writeWatch
	// watched says that it has every such file that may be open.
	watched bool
}

// Open opens a spool for reading and freeing. It creates one that is missing, if it may.
func Open(path string) (*Spool, error) {
	f, err := openAs(path, readerLock, "shipper")
	if err != nil {
		return nil, err
	}
	return &Spool{Reserve: DefaultReserve, file: f, steps: defaultSteps}, nil
}

// Close lets another reader open the spool.
func (s *Spool) Close() error {
	s.earlier.close()
	return s.file.release()
}

// Read returns the lines that follow a committed Position: at most limit bytes, or else one line.
// It never waits for more, and may stop short, so call it again at once while Unread is not 0.
// It also renews the reserve.
//
// The zero Position gives no lines, only a Next to commit. Only a later Read marks the spool as
// taken. That tells a reader which was killed before its first commit from one that lost its state.
func (s *Spool) Read(at Position, limit int) (Chunk, error) {
	c, err := s.read(at, limit)
	if err == nil && (c.Next != at || c.Unread > 0) || !s.file.displaced() {
		return c, err
	}
	// The old file has nothing more.
	successor, openErr := openAs(s.file.path, readerLock, "shipper")
	if openErr != nil {
		return Unopened(s.file.path, at, openErr)
	}
	old := s.file
	s.file = successor
	s.watched = s.earlier.add(old.fd) == nil && (s.watched || at.Earlier == 0)
	c, err = s.read(at, limit)
	return c, errors.Join(err, old.fd.Close())
}

// Unopened stands in for Read where Open has failed, and returns that error unless the file of the
// Position has left the path. The cache's lines may then reach no spool, which is a Break.
func Unopened(path string, at Position, why error) (Chunk, error) {
	r := chunkBuilder{Chunk: Chunk{Next: at}, now: time.Now()}
	info, err := os.Lstat(Locate(path))
	if gone := errors.Is(err, fs.ErrNotExist) || err == nil && inodeOf(info) != at.Inode; !gone || at.ID == "" {
		return r.Chunk, why
	}
	const reason = "the spool was deleted or replaced"
	r.Stalled = reason + ": " + why.Error()
	if r.now.Sub(time.Unix(at.Gone, 0)).Abs() >= repeatEvery {
		r.report(reason)
		r.Next.Gone = r.now.Unix()
	}
	return r.Chunk, nil
}

func (s *Spool) read(at Position, limit int) (Chunk, error) {
	r := chunkBuilder{file: s.file, audit: &s.audit, now: time.Now(), Chunk: Chunk{Next: at}}
	err := s.file.locked(func() error {
		if err := s.file.renewReserve(s.Reserve); err != nil {
			return err
		}
		if err := r.locate(); err != nil {
			return err
		}
		r.Unread = r.end - r.Next.Offset
		if at.ID == r.header.ID {
			if err := r.take(max(limit, 1)); err != nil {
				return err
			}
		} else if at.Earlier != 0 && r.Next.Unfed == 0 { // the note has gone with the header
			if err := r.noteEarlier(); err != nil {
				return err
			}
		}
		// The last write of a worker comes before its end, so this comes before the watch is read.
		if err := r.forgetEarlier(); err != nil {
			return err
		}
		if s.earlier.written() {
			r.report(unfed)
			r.Next.Strays++
		}
		r.checkEarlier(s.watched)
		if err := r.checkLostFile(); err != nil {
			return err
		}
		return r.checkWriter()
	})
	if err != nil {
		return Chunk{Next: at}, err
	}
	return r.Chunk, nil
}

// A chunkBuilder builds one Chunk, with the spool locked.
type chunkBuilder struct {
	*file
	Chunk
	start Position // before Lines
	text  []byte   // tailSize bytes, and then Lines

	audit *audit
	now   time.Time // not after the spool was measured
}

func (r *chunkBuilder) report(reason string) {
	if slices.ContainsFunc(r.Breaks, func(b Break) bool { return b.Reason == reason }) {
		return
	}
	b := Break{Until: time.Now(), Reason: reason}
	if r.Next.CaughtUp != 0 && r.Next.CaughtUp <= b.Until.Unix() {
		b.Since = time.Unix(r.Next.CaughtUp, 0)
	}
	r.Breaks = append(r.Breaks, b)
}

// locate checks that Next is a place in this spool. If it is not, locate reports a Break, and
// moves Next to the first line that cannot have been counted.
func (r *chunkBuilder) locate() error {
	h, at := r.header, r.Next
	r.Next.ID, r.Next.Inode, r.Next.Born, r.Next.Logged = h.ID, r.inode, r.born, h.Logger != nil
	if at.ID != "" && at.Inode != r.inode && !at.Logged {
		r.Next.Earlier, r.Next.EarlierBorn = at.Inode, at.Born
	}
	if at.ID != "" && (at.Inode != r.inode || at.ID != h.ID && (at.Logged || at.Unfed != 0)) {
		r.Next.Unfed, r.Next.FedBeyond = r.now.Unix(), r.end
		if at.ID != h.ID && !h.Taken {
			r.Next.FedBeyond = 0 // a new spool has only lines that the cache wrote to it
		}
	}
	if at.ID != h.ID {
		r.Next.Losses = 0
		if at.ID != "" {
			r.report("the spool was emptied, damaged or replaced")
		} else if h.Taken {
			r.report("the outbox is new, and cannot tell which of the spool's lines were counted")
		}
		r.Next.Unmarked = true // no line has shown otherwise, so none after zeros may be skipped
		if h.Taken {
			return r.moveTo(r.end)
		}
		if h.Dropped {
			r.report(droppedReason)
		}
		return r.moveTo(r.firstOffset())
	}

	if at.Inode != r.inode {
		r.report("the spool was replaced by a copy")
	}
	switch {
	case at.Offset < r.firstOffset() && h.Dropped:
		r.report(droppedReason)
		return r.moveTo(r.firstOffset())
	case at.Offset < r.firstOffset():
		r.report("the outbox is older than the spool, which has freed lines that it lacks")
		return r.moveTo(r.end)
	case at.Offset > r.end:
		r.report("the spool is shorter than what was read from it")
		return r.moveTo(r.end)
	}
	tail, err := r.bytesAt(at.Offset-tailSize, at.Offset)
	if err == nil && crc32.ChecksumIEEE(tail) != at.Tail {
		r.report("the spool was rewritten")
		return r.moveTo(r.end)
	}
	return err
}

const droppedReason = "unread lines were dropped from the spool, because its disk was nearly full"

// firstOffset returns the lowest offset whose tail has not been freed. The tail of a new spool's
// first offset is the header's padding.
func (f *file) firstOffset() int64 {
	if f.header.Freed == headerSize {
		return headerSize
	}
	return min(f.header.Freed+tailSize, f.end)
}

func (r *chunkBuilder) moveTo(offset int64) error {
	tail, err := r.bytesAt(offset-tailSize, offset)
	r.Next.Offset, r.Next.Tail = offset, crc32.ChecksumIEEE(tail)
	return errors.Join(err, r.fd.Sync())
}

// take skips any torn remains at Next, and then takes whole lines up to the next such remains.
func (r *chunkBuilder) take(limit int) error {
	sound, err := r.verify(int64(limit))
	if err != nil || sound == 0 {
		return err
	}
	from := r.Next.Offset
	text, err := r.bytesAt(from-tailSize, from+min(int64(limit), sound))
	if err == nil && bytes.IndexByte(text[tailSize:], '\n') < 0 && limit < longestLine {
		text, err = r.bytesAt(from-tailSize, from+min(longestLine, sound))
	}
	if err != nil {
		return err
	}
	body := text[tailSize:]
	skipped := remains(text[tailSize-1], body, r.Next.Unmarked && !bytes.Contains(body, []byte(LineStart)))
	if skipped == 0 && int64(len(body)) == sound && sound < r.Unread && bytes.IndexByte(body, '\n') < 0 {
		skipped = len(body) // a damaged stretch has lost its last newline
	}
	// Only a Break leaves Next inside a line, and the rest of that one needs no other.
	if prior := text[tailSize-1]; (prior == '\n' || prior == 0) && r.header.wasWhole(from, from+int64(skipped)) ||
		r.header.hasNewZeros(from, body[:skipped]) {
		r.report(Damaged.String())
	}
	if skipped == 0 && len(body) >= longestLine && bytes.IndexByte(body, '\n') < 0 {
		r.report("the spool has a line of over 1 MiB")
		skipped = len(body)
	}
	taken := skipped + wholeLines(body[skipped:], limit)
	if int64(len(body)) == r.Unread && bytes.IndexByte(body[taken:], '\n') < 0 {
		r.Unread = 0
	} else {
		r.Unread -= int64(taken)
	}
	if taken == 0 {
		return nil
	}

	r.start, r.text = r.Next.skip(text[:tailSize+skipped]), text[skipped:tailSize+taken]
	r.Lines, r.Next = r.text[tailSize:], r.start.over(r.text)
	if !r.header.Taken {
		r.header.Taken = true
		return r.save()
	}
	return r.fd.Sync()
}

// remains returns how many bytes at the start of text belong to no whole line. The byte before
// text is prior. In a log whose lines are unmarked, what follows zeros is taken for a line.
func remains(prior byte, text []byte, unmarked bool) int {
	line, _, whole := bytes.Cut(text, []byte{'\n'})
	zeros := bytes.LastIndexByte(line, 0) + 1
	if !whole {
		return zeros
	}
	if mark := bytes.LastIndex(line, []byte(LineStart)); mark >= zeros {
		return mark
	}
	if zeros > 0 {
		prior = 0
	}
	if prior == '\n' || prior == 0 && unmarked {
		return zeros
	}
	return len(line) + 1
}

// wholeLines returns the length of the untorn lines that start text: up to limit, or one line.
func wholeLines(text []byte, limit int) (n int) {
	for line := range bytes.Lines(text) {
		if isTorn(line) || line[len(line)-1] != '\n' || n > 0 && n+len(line) > limit {
			break
		}
		n += len(line)
	}
	return n
}

// isTorn reports whether a line has zeros, or a piece of an earlier line.
func isTorn(line []byte) bool {
	return bytes.IndexByte(line, 0) >= 0 || bytes.Contains(line[1:], []byte(LineStart))
}

const unfed = "the cache may have gone on writing to an earlier spool, until it was reloaded"

// checkWriter reports what may have kept lines from reaching the file.
func (r *chunkBuilder) checkWriter() (err error) {
	if r.Next.Losses != r.header.Losses {
		r.report(r.header.Cause.String())
		if b := &r.Breaks[len(r.Breaks)-1]; (r.header.Cause == Bypassed || r.header.Cause == CutOff) && !b.Since.IsZero() {
			b.Since = b.Since.Add(-bypassUnseen)
		}
		r.Next.Losses = r.header.Losses
	}
	r.Copied = r.loggerReached()
	if err := r.checkWitness(); err != nil {
		return err
	}
	if r.loggerIsAbsent() {
		r.Stalled = "Varnish's logger is not running"
	}
	r.Unwatched = r.unwatched()
	if r.nginxIsUnwitnessed() {
		r.Stalled = nginxUnwitnessed
	}
	if r.header.Checks.Off {
		r.Stalled = Removed.String() + ": run 'treetop spool setup', or stop the shipper and run 'treetop retire-feed'"
	} else if r.end+slack > r.header.Reserved {
		r.Stalled = ReserveUsedUp.String()
	}
	// A cache writes to a deleted file until it is reloaded. Only a new line shows that it was.
	if r.Next.Unfed != 0 {
		if len(r.Lines) > 0 && r.end > r.Next.FedBeyond {
			r.report(unfed)
			r.Next.Unfed = 0
			err = r.noteEarlier()
		} else {
			r.Stalled = "the spool was replaced, and has had no line since: reload the cache"
			if r.now.Sub(time.Unix(r.Next.Unfed, 0)).Abs() >= repeatEvery {
				r.report(unfed)
				r.Next.Unfed = r.now.Unix()
			}
		}
	}
	r.start.Losses, r.start.Unfed = r.Next.Losses, r.Next.Unfed
	if r.Unread == 0 && r.Stalled == "" && (len(r.Lines) > 0 || r.Next.CaughtUp == 0) {
		r.Next.CaughtUp = r.now.Unix()
		if c := r.header.Checks.Squid; c.Expected {
			r.Next.CaughtUp = min(r.Next.CaughtUp, c.Proven)
		}
	}
	return err
}
