package report

import (
	"math"
	"math/bits"

	"github.com/fernway/treetop/internal/core/item"
)

// LookupOf returns what an ask's Lookup must be for a key: its id, or for item.AllKeys and its like just that.
func LookupOf(secret item.Secret, key string) []byte {
	if IsSums([]byte(key)) {
		return []byte(key)
	}
	return secret.ID([]byte(key)).Append(nil)
}

// IsSums reports whether a lookup asks for sums over all the selected keys. Those may pass item.MaxValue.
func IsSums(lookup []byte) bool {
	return string(lookup) == item.AllKeys || string(lookup) == item.AllKeysInOneCounter
}

// Sum returns the exact sum of a table's values, or math.MaxUint64 if it is no less. Its Total must not rest on a sample.
func Sum(t Table) (sum uint64) {
	// A float64 holds every whole number below 2^53, and no partial sum is above the total. Without may have taken 2^50 from that.
	if total := t.Total(); total < 1<<52 {
		return uint64(total)
	}
	return SumOfItems(t)
}

// SumOfItems is Sum for any table. It reads every item.
func SumOfItems(t Table) (sum uint64) {
	for _, value := range t.Above(0) {
		var carry uint64
		sum, carry = bits.Add64(sum, value, 0)
		if carry != 0 {
			return math.MaxUint64
		}
	}
	return sum
}
