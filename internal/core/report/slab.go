package report

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/fernway/treetop/internal/core/proof"
)

// A Slab has the memory of one round's reports. It is safe for concurrent use, and a nil Slab gives each report its own.
//
// A collection takes a miss of the processor's cache for each live object, and next to nothing for each byte. Most of a coordinator's
// objects would be the parts of reports. Those of a round live and die together, so they are cut from a few large pieces.
// Ceilings are not, since a report often shares them with the next. Only a bare base's are: most are replaced without having been used.
//
// One report keeps its neighbours in memory. So whoever keeps only some of a slab's for long must have them [Report.MovedTo] another.
type Slab struct {
	// expected is how many reports it is for, and made how many it has.
	expected int
	made     atomic.Int64
	// mu guards what is left of the newest pieces. Making one can take milliseconds, and
	// all cores read the same round. So whoever finds mu held takes memory of its own.
	mu       sync.Mutex
	reports  []Report
	lists    []proof.Values
	data     []byte
	ceilings []proof.Ceiling
}

const (
	// leastSlab is the fewest reports that are worth a slab.
	leastSlab = 32
	// A piece has up to pieceReports reports, or the values or the ceilings of up to pieceValues, or pieceBytes of those.
	pieceReports, pieceValues, pieceBytes = 16, 64, 128 << 10
)

// NewSlab returns one for so many reports.
func NewSlab(reports int) *Slab {
	if reports < leastSlab {
		return nil
	}
	return &Slab{expected: reports}
}

// cut takes n from a piece. If that is too short, a new one has room for so many cuts like this.
func cut[T any](piece *[]T, n, cuts int) []T {
	if n == 0 {
		return nil
	}
	if len(*piece) < n {
		*piece = make([]T, n*max(cuts, 1))
	}
	taken := (*piece)[:n:n]
	*piece = (*piece)[n:]
	return taken
}

func (s *Slab) newReport() *Report {
	if s == nil {
		return new(Report)
	}
	left := s.expected - int(s.made.Add(1))
	if !s.mu.TryLock() {
		return &Report{slab: s}
	}
	defer s.mu.Unlock()
	r := &cut(&s.reports, 1, min(pieceReports, left+1))[0]
	r.slab = s
	return r
}

// ForValues implements proof.Room.
func (s *Slab) ForValues(bytes, lists int) ([]byte, []proof.Values) {
	// The end of a piece is wasted, so a list that would be much of one goes on its own.
	if s == nil || bytes > pieceBytes/16 || !s.mu.TryLock() {
		return make([]byte, bytes), make([]proof.Values, lists)
	}
	defer s.mu.Unlock()
	cuts := min(pieceValues, s.expected-s.Len()+1)
	return cut(&s.data, bytes, min(cuts, pieceBytes/max(bytes, 1))), cut(&s.lists, lists, cuts)
}

// ForCeilings implements proof.Room.
func (s *Slab) ForCeilings(n int) []proof.Ceiling {
	bytes := n * int(unsafe.Sizeof(proof.Ceiling(0)))
	if s == nil || bytes > pieceBytes/16 || !s.mu.TryLock() {
		return make([]proof.Ceiling, n)
	}
	defer s.mu.Unlock()
	return cut(&s.ceilings, n, min(pieceValues, s.expected-s.Len()+1, pieceBytes/max(bytes, 1)))
}

// Len returns how many reports have been cut from a slab that is not nil.
func (s *Slab) Len() int { return int(s.made.Load()) }

// Slab returns the one that the report was cut from, or nil.
func (r *Report) Slab() *Slab { return r.slab }

// MovedTo returns the same report in another slab.
func (r *Report) MovedTo(s *Slab) *Report {
	moved := s.newReport()
	*moved = *r
	moved.slab = s
	moved.Values, moved.Also = proof.MoveValues(s, r.Values, r.Also)
	if r.bare {
		moved.Ceilings = r.Ceilings.MovedTo(s)
	}
	return moved
}
