package ship

import (
	"testing"
)

func TestEachBatchIsReplayedWithItsOwnID(t *testing.T) {
	w := newWorld(t)
	for range 3 {
		w.serve("/a", 1)
		w.expectExact()
	}
	first := w.backup()
	w.kill()
	w.restore(nil)
	w.expectExact()
	replayed, ids := w.backup(), map[string]string{}
	for _, batch := range first {
		if len(batch.rows()) > 1 {
			ids[batch.id] = batch.contents()
		}
	}
	if len(ids) != 3 {
		t.Fatalf("three batches have the ids %q", ids)
	}
	for _, batch := range replayed {
		if len(batch.rows()) > 1 && ids[batch.id] != batch.contents() {
			t.Errorf("a batch is replayed with the id %q", batch.id)
		}
	}
}
