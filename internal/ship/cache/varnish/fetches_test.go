package varnish

import (
	"encoding/binary"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
)

// wrappedCursor returns a cursor of a ring that has overwritten the start of its run.
func wrappedCursor() *cursor {
	r := &ring{memory: make([]byte, wordsAt), segmentSize: 100}
	r.dialect = dialect{headSize: 8, tagBegin: 1, tagEnd: 2, tagLink: 3, tagLog: 4, tagTime: 5}
	binary.NativeEndian.PutUint32(r.memory[firstWordsAt+8*3:], 300) // where its oldest segment starts
	return newCursor(r, r.size())
}

// waits gives the cursor a fetch that began in some second, and reports whether it is held back.
func (c *cursor) waits(id uint64, begin string, second int, link string) bool {
	d, head := c.ring.dialect, make([]byte, c.ring.headSize)
	return c.withFetches(id, slices.Concat(d.record(head, d.tagBegin, begin),
		d.record(head, d.tagTime, fmt.Sprintf("Start: %d.000000", second)), d.record(head, d.tagLink, link))) == nil
}

func TestAFetchReadAgainWithoutItsRequestIsNotWrittenAgain(t *testing.T) {
	c := wrappedCursor()
	c.waits(3, "bereq 2 fetch", 90, "")
	if again := c.releaseFetches(); len(again) > 0 {
		t.Errorf("a fetch from before the logger's start was written again: %q", again)
	}
}

func TestAFetchWaitsOnlyForARequestThatIsKnownToBeUnderWay(t *testing.T) {
	first, c, saved := wrappedCursor(), wrappedCursor(), filepath.Join(t.TempDir(), "memory")
	first.notePing([]byte("Wr 200 19 PONG 100 1.0"))
	if err := first.remember(saved); err != nil {
		t.Fatal(err)
	}
	c.recall(saved)
	c.notePing([]byte("Wr 200 19 PONG 200 1.0"))
	if c.waits(3, "bereq 2 fetch", 100, "bereq 4 retry") || c.waits(4, "bereq 3 retry", 150, "") {
		t.Error("a fetch waits for a request that may have been overwritten")
	}
	if !c.waits(6, "bereq 5 fetch", 101, "bereq 7 retry") {
		t.Error("a fetch does not wait for a request that is under way")
	}
	if len(c.releaseFetches()) == 0 || c.waits(7, "bereq 6 retry", 150, "") || len(c.releaseFetches()) > 0 {
		t.Error("a release does not end the wait, once")
	}
}

func TestAFetchThatMayHaveEndedUnseenMarksNoStop(t *testing.T) {
	for second, want := range map[int]bool{100: false, 101: true} {
		c := wrappedCursor()
		d, head := c.ring.dialect, make([]byte, c.ring.headSize)
		c.notePing([]byte("Wr 200 19 PONG 100 1.0"))
		c.amend(2, slices.Concat(d.record(head, d.tagBegin, "req 1 esi"),
			d.record(head, d.tagTime, fmt.Sprintf("Start: %d.000000", second)), d.record(head, d.tagLink, "bereq 3 fetch")))
		c.notePing([]byte("Wr 200 19 PONG 200 1.0"))
		if got := c.unfinished() != nil; got != want {
			t.Errorf("the fetch of a request from %d marks the stop: %t", second, got)
		}
	}
}
