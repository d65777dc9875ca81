package roster

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// A slowStore takes some time to read and as long to write, and gives up as etcd's client does.
type slowStore struct {
	*memoryStore
	each time.Duration
}

func (s slowStore) Update(ctx context.Context, keys []string, change func(string, []byte) ([]byte, error)) error {
	return s.memoryStore.Update(ctx, keys, func(key string, old []byte) ([]byte, error) {
		sleep(ctx, s.each)
		value, _ := change(key, old)
		sleep(ctx, s.each)
		return value, ctx.Err()
	})
}

// A coordinator that is short of processors may take longer to pack a roster than it waits for etcd.
func TestOnlyTheStoresTimeCountsAgainstIt(t *testing.T) {
	const work = 2 * storeTimeout
	for each, want := range map[time.Duration]time.Duration{time.Second: work + 2*time.Second, 3 * time.Second: work + storeTimeout} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			err := update(t.Context(), slowStore{newMemoryStore(), each}, []string{rosterKey}, func(string, *record) error {
				time.Sleep(work)
				return nil
			})
			if took := time.Since(began); took != want || (err == nil) != (2*each < storeTimeout) {
				t.Errorf("with %v for each exchange, the update took %v and gave %v", each, took, err)
			}
		})
	}
}
