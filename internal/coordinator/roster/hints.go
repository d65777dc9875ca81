package roster

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	hintsKey = "hints"
	// Hints are dropped after hintLife, and the oldest go first past maxHintBytes.
	hintLife     = time.Hour
	maxHintBytes = 768 << 10
	// hintsEvery is how soon a coordinator has the hints of another.
	hintsEvery = 2 * time.Second
)

// hints are a cache. Losing them costs rounds, so no failure to read or write them is reported.
type hints struct {
	due chan struct{}
	// met is the stored record that was last merged. It belongs to whoever calls swap.
	met []byte

	mu sync.Mutex
	// all is by the key in hexadecimal, since JSON would mangle one that is not UTF-8.
	all     map[string]hint
	unsaved bool
}

type hint struct {
	Value []byte `json:"value"`
	// Shared is when a coordinator last had the view in use, in Unix seconds.
	Shared int64 `json:"shared"`
}

type hintsRecord struct {
	Hints map[string]hint `json:"hints"`
}

// ShareHints offers other coordinators, and this one after a restart, some opaque values.
func (l *Ledger) ShareHints(values map[string][]byte) {
	h := &l.hints
	h.mu.Lock()
	defer h.mu.Unlock()
	for key, value := range values {
		h.all[hex.EncodeToString([]byte(key))] = hint{Value: value, Shared: time.Now().Unix()}
	}
	h.prune()
	h.unsaved = true
	signal(h.due)
}

// Hints returns what any coordinator has shared in the last hour.
func (l *Ledger) Hints() map[string][]byte {
	h := &l.hints
	h.mu.Lock()
	defer h.mu.Unlock()
	h.prune()
	values := make(map[string][]byte, len(h.all))
	for encoded, hint := range h.all {
		if key, err := hex.DecodeString(encoded); err == nil {
			values[string(key)] = hint.Value
		}
	}
	return values
}

// lastSwapPatience outlasts a busy etcd, and is all that one which is down adds to a stop.
const lastSwapPatience = 2 * time.Second

// exchange keeps swapping hints with the store, and does so once more when ctx ends.
func (h *hints) exchange(ctx context.Context, store Store) {
	for await(ctx, h.due, hintsEvery) {
		h.swap(ctx, store)
		sleep(ctx, max(minRest, time.Duration(len(h.met))*restPerByte))
	}
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastSwapPatience)
	defer cancel()
	h.swap(last, store)
}

// swap merges the stored hints into memory, and stores the result if this process has added to them.
func (h *hints) swap(ctx context.Context, store Store) {
	write := false
	err := Update(ctx, store, hintsKey, func(old []byte) ([]byte, error) {
		var stored hintsRecord
		if !bytes.Equal(old, h.met) {
			_ = json.Unmarshal(old, &stored) // the next write replaces a damaged record
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		for key, theirs := range stored.Hints {
			if theirs.Shared > h.all[key].Shared {
				h.all[key] = theirs
			}
		}
		h.prune()
		h.met, write, h.unsaved = old, write || h.unsaved, false
		if !write {
			return old, nil
		}
		return json.Marshal(hintsRecord{h.all})
	})
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unsaved = h.unsaved || write && err != nil
}

// prune is called with mu.
func (h *hints) prune() {
	newestFirst := slices.SortedFunc(maps.Keys(h.all), func(a, b string) int {
		return cmp.Or(cmp.Compare(h.all[b].Shared, h.all[a].Shared), strings.Compare(a, b))
	})
	size := 0
	for _, key := range newestFirst {
		cost := len(key) + len(h.all[key].Value)
		if size+cost > maxHintBytes || time.Since(time.Unix(h.all[key].Shared, 0)) > hintLife {
			delete(h.all, key)
		} else {
			size += cost
		}
	}
}
