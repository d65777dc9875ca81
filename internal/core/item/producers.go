package item

import "strings"

// MaxProducersBytes bounds what coordinators remember of one branch's producers: about 3,000 of them.
const MaxProducersBytes = 128 << 10

// ProducersBytes returns the most that these producers can take in JSON, each with a batch number.
func ProducersBytes[V any](producers map[string]V) (n int) {
	for producer := range producers {
		n += len(`"":9223372036854775807,`) + len(producer)
		for _, r := range producer {
			if r < ' ' || r > '~' || strings.ContainsRune(`"\<>&`, r) {
				n += len(`\u0000`) - 1
			}
		}
	}
	return n
}
