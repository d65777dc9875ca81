package schedule

import (
	"strings"
	"testing"
	"time"
)

// The reports are empty, but each has its own copy of the prefix.
func TestTheTextsInEachBranchsReportCountAsMemory(t *testing.T) {
	t.Parallel()
	const branches, length = 100, 2000
	w := newWorld(Config{NoUpkeep: true})
	for range branches {
		w.add(200*time.Millisecond, 2000, "west", 0)
	}
	w.await(t, &Question{K: 1, Selection: under("/", strings.Repeat("x", length))})
	if got := w.Usage().CacheBytes; got < branches*length {
		t.Errorf("its view counts for %d bytes", got)
	}
}
