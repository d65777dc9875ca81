package rows

import (
	"math"

	"github.com/fernway/treetop/internal/core/item"
)

// Sums has for each counter the sum over all slots, or SumTooLarge.
type Sums [item.MaxCounters]uint64

const SumTooLarge = math.MaxInt64

func (s *Sums) Add(counter int, increment uint64) {
	s[counter] = min(s[counter]+increment, SumTooLarge)
}
