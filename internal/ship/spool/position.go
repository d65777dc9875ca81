package spool

import (
	"bytes"
	"hash/crc32"
	"time"
)

// tailSize is how many of the bytes before a Position it has the checksum of.
const tailSize = 256

// A Position is how far a reader has come, and which Breaks it has been told of. The reader stores
// it whole, in the same commit as what it made of the lines. The zero Position is a new reader's.
type Position struct {
	ID     string `json:"id"`
	Inode  uint64 `json:"inode"`
	Offset int64  `json:"offset"`
	// Born is the file's time of birth in nanoseconds, or 0. A later file may have the same Inode.
	Born int64 `json:"born,omitzero"`
	// Tail is the checksum of the bytes just before Offset.
	Tail uint32 `json:"tail"`
	// Losses is how many of the header's losses have been reported.
	Losses int64 `json:"losses,omitzero"`
	// LostAt is the time, in Unix nanoseconds, of the last loss of nginx's that has been reported.
	LostAt int64 `json:"lost_at,omitzero"`
	// CaughtUp is a Unix time at which the spool had no whole line beyond Offset, or 0.
	CaughtUp int64 `json:"caught_up,omitzero"`
	// Unfed is the Unix time of the last Break, while the cache may still write to an earlier file.
	// That ends once the spool has grown beyond the offset FedBeyond.
	Unfed     int64 `json:"unfed,omitzero"`
	FedBeyond int64 `json:"fed_beyond,omitzero"`
	// Strays counts the Breaks for later writes to such a file.
	Strays int64 `json:"strays,omitzero"`
	// Earlier is the inode of the last such file, until nothing has it open. Unwatched is the Unix
	// time of the last Break for writes to it that the reader could not have seen.
	Earlier     uint64 `json:"earlier,omitzero"`
	EarlierBorn int64  `json:"earlier_born,omitzero"`
	Unwatched   int64  `json:"unwatched,omitzero"`
	// Gone is the Unix time of the last Break for a spool that could not be opened again.
	Gone int64 `json:"gone,omitzero"`
	// Logged says that a Logger writes the spool, and not the cache itself.
	Logged bool `json:"logged,omitzero"`
	// Unmarked says that the last line did not begin with LineStart.
	Unmarked bool `json:"unmarked,omitzero"`
}

// Lost returns a Position in a spool that was deleted unread, and whose lines came after a time.
func Lost(since time.Time) Position { return Position{ID: "lost", CaughtUp: max(since.Unix(), 0)} }

// A Break says that lines may be missing which would have reached the spool between two times.
// A zero Since is unknown. A Logger can lag, so their requests may be as old as the last line read.
type Break struct {
	Since, Until time.Time
	Reason       string
}

// A Cause is why lines may not have reached the spool.
type Cause string

// The causes that a header can name.
const (
	ReserveUsedUp   Cause = "reserve"
	LoggerAbsent    Cause = "absent"
	RunUnlogged     Cause = "run"
	LoggerOverrun   Cause = "overrun"
	LoggerLostPlace Cause = "place"
	Damaged         Cause = "damage"
	Removed         Cause = "removed"
	MoveUnproven    Cause = "move"
	MoveOverlapped  Cause = "overlap"
	Shortened       Cause = "short"
	Bypassed        Cause = "bypass"
	CutOff          Cause = "cutoff"
	OldWorkers      Cause = "workers"
	DiskFilled      Cause = "filled" // only earlier releases record this
	Unlogged        Cause = "fewer"
	Doubled         Cause = "twice"
	EndedUnseen     Cause = "unasked"
)

func (c Cause) String() string {
	switch c {
	case ReserveUsedUp:
		return "the spool's reserve was used up, so a full disk may have refused lines"
	case DiskFilled:
		return "the spool's disk may have filled and emptied unseen, and its file system then refuses lines"
	case Unlogged:
		return "Squid has served more requests than its spool has lines: see its cache.log, and run 'treetop spool setup squid'"
	case Doubled:
		return "Squid writes each request to its spool twice: name the spool only once in its settings"
	case EndedUnseen:
		return "Squid stopped or started while no keeper was comparing the spool with its count of requests"
	case OldWorkers:
		return oldWorker
	case Damaged:
		return "lines of the spool were damaged after they had been synced"
	case LoggerAbsent:
		return "Varnish was restarted while its logger was not reading"
	case RunUnlogged:
		return "Varnish has run unseen by its logger, which must run with the same -n and mounts: see the log of treetop-varnishncsa"
	case LoggerOverrun:
		return "Varnish overwrote its log before its logger had read it"
	case LoggerLostPlace:
		return "Varnish's logger could not tell which requests had been logged already"
	case MoveUnproven:
		return "at the move to the spool, some requests may have reached neither it nor the old log"
	case MoveOverlapped:
		return "at the move to the spool, some requests may have reached both it and the old log, or neither"
	case Shortened:
		return "the spool has lost its end, with lines that had been synced"
	case Bypassed:
		return "the cache's settings let requests bypass the spool: see 'treetop doctor'"
	case CutOff:
		return "the cache runs, and its requests cannot reach the spool: see the log of treetop-spool@CACHE"
	case Removed:
		return "the spool was taken out of the cache's settings"
	}
	return string(c)
}

// A Chunk is what one Read found. If Next differs from the Position that was given, the reader
// commits Lines, Breaks and Next together.
type Chunk struct {
	// Lines are whole and synced. Each ends in a newline.
	Lines  []byte
	Next   Position
	Breaks []Break
	// Unread is how many bytes follow Next. A line that is still being written is not counted.
	Unread int64
	// Stalled, if not empty, says why new lines may not be reaching the spool. They will arrive
	// later, or be reported as a Break.
	Stalled string
	// Copied is the time up to which a Logger has put all requests in the spool, or a SquidWitness has
	// found them there. It is zero if no running one has shown such a time.
	Copied time.Time
	// Unwatched is a time in which requests may have no line.
	Unwatched Unwatched
}

// over moves p over whole lines. They follow p's own tail in text.
func (p Position) over(text []byte) Position {
	if lines := text[tailSize:]; len(lines) > 0 {
		last := lines[bytes.LastIndexByte(lines[:len(lines)-1], '\n')+1:]
		p.Unmarked = !bytes.HasPrefix(last, []byte(LineStart))
	}
	return p.skip(text)
}

// skip moves p over any bytes. They follow p's own tail in text.
func (p Position) skip(text []byte) Position {
	p.Offset += int64(len(text) - tailSize)
	p.Tail = crc32.ChecksumIEEE(text[len(text)-tailSize:])
	return p
}
