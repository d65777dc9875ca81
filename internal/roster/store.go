package roster

import "context"

// A Store keeps a Ledger's records durably, and shows it those of other coordinators.
type Store interface {
	// Load returns every record, including all changes finished before the call.
	Load(ctx context.Context) (map[string][]byte, error)
	// Update replaces each record with change(key, old), where old is nil if
	// there is none. Each record changes atomically, but not all together.
	// change may be called again after a conflict, and concurrently for different keys.
	Update(ctx context.Context, keys []string, change func(key string, old []byte) ([]byte, error)) error
	// Follow calls seen, one call at a time, for what other coordinators have
	// written and then for what they write, until ctx ends or the store fails.
	Follow(ctx context.Context, seen func(key string, value []byte)) error
	Close() error
}
