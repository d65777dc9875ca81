package varnish

import (
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

func TestAFetchReadAgainWithoutItsRequestIsNotWrittenAgain(t *testing.T) {
	if knownbug.Open(t, 1320, "written again") {
		return
	}
	d := dialect{headSize: 8, tagBegin: 1, tagEnd: 2, tagLink: 3, tagLog: 4, tagTime: 5}
	c := &cursor{ring: &ring{dialect: d}, place: 100, from: 200}
	c.Fetched = map[uint64][][]byte{}
	head := make([]byte, d.headSize)
	c.withFetches(3, slices.Concat(d.record(head, d.tagBegin, "bereq 2 fetch"), d.record(head, d.tagEnd, "")))
	if again := c.orphans(); len(again) > 0 {
		t.Errorf("a fetch from before the logger's start was written again: %q", again)
	}
}
