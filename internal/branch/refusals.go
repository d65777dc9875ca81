package branch

import (
	"errors"
	"sync"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/store"
)

// mostRefusals bounds the memory of refusals. A branch has only a few shippers.
const mostRefusals = 1024

// refusals has the number of each shipper's last batch that a full counter has kept out.
// A shipper sends that number again without the key, and one of an earlier build does not say so.
type refusals struct {
	mu      sync.Mutex
	numbers map[string]uint64
}

// note records the store's answer to a batch.
func (r *refusals) note(producer string, number uint64, err error) {
	if err == nil || !errors.As(err, new(*store.OverflowError)) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.numbers == nil || len(r.numbers) >= mostRefusals {
		r.numbers = map[string]uint64{}
	}
	if _, isShipper := client.ShipperOf(producer); isShipper {
		r.numbers[producer] = number
	}
}

// has reports whether a batch of this number was refused.
func (r *refusals) has(producer string, number uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	last, found := r.numbers[producer]
	return found && last == number
}
