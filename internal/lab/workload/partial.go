package workload

import "math"

// cutShort takes some bytes off a row whose replies were all whole objects of a size. Each partial reply has any part of its object.
func (s *synthetic) cutShort(u *Update, size uint64, r *stream) {
	partial := u.Values[0]
	if kind := s.sizeSeed.fork(^uint64(u.Item)); kind.float() >= s.shape.Ranged {
		partial = min(partial, r.poisson(s.shape.Partial*float64(partial)))
	}
	if partial > 0 {
		share := 0.5 + (r.float()-0.5)/math.Sqrt(float64(partial))
		u.Values[1] -= uint64(share * float64(partial*(size-1)))
	}
}

func (s *synthetic) hasPartialReplies() bool { return s.shape.Partial+s.shape.Ranged > 0 }
