package client

import (
	"slices"
	"testing"
)

// A shipper marks counters for each line. The names go in a header, which a branch limits.
func TestAPartialCounterIsNamedOnce(t *testing.T) {
	marked, old, read := NewBatch("requests", "misses"), NewBatch("requests", "misses"), new(Batch)
	for range 3 {
		marked.MarkPartial("misses")
	}
	old.partial = []string{"misses", "bytes", "misses"} // as an earlier release stored it
	data, _ := old.MarshalBinary()
	if err := read.UnmarshalBinary(data); err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(marked.partial, []string{"misses"}) || !slices.Equal(read.partial, []string{"misses", "bytes"}) {
		t.Errorf("a new batch names %v, and a stored one %v", marked.partial, read.partial)
	}
}
