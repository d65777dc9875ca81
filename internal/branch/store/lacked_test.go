package store

import (
	"testing"

	"github.com/fernway/treetop/internal/core/item"
)

func wantLackedKeys(t *testing.T, s *Store, want bool) {
	t.Helper()
	p := s.Pin()
	defer p.Close()
	if u := must(p.Unnamed(item.Selection{})); (u != item.Unnamed{}) != want {
		t.Fatalf("its unnamed traffic is %v, but lacking keys should be %v", u, want)
	}
}

// 368bc46 wrote both folders. It took 1,100 hits of a terabyte each, and refused the next 100.
func TestKeysThatAnEarlyShipperLeftOutAreMissingFromNoExactAnswer(t *testing.T) {
	for dir, byShipper := range map[string]bool{"format4-full": true, "format4-full-plain": false} {
		s := mustOpen(t, testOptions(newDisk(readImage("testdata/"+dir)), newClock()))
		wantValue(t, s, "/big", 0, 0, 1100)
		wantLackedKeys(t, s, byShipper)
		mustSend(t, s, "new", 1, one("/a", 1))
		wantLackedKeys(t, reopen(t, s), byShipper)
	}
}
