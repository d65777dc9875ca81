package engine

import (
	"slices"
	"testing"
)

func TestALongQuestionDoesNotKeepLaterPins(t *testing.T) {
	var p pins
	long := p.open()
	for range 10 * lingerAfter {
		short := p.open()
		oldest, lingering := p.oldest()
		if oldest > short || oldest > long && !slices.Contains(lingering, long) {
			t.Fatalf("pins %d and %d are open, but all below %d except %v may be freed", long, short, oldest, lingering)
		}
		if short-oldest > lingerAfter {
			t.Fatalf("at pin %d branches still hold all since %d", short, oldest)
		}
		p.close(short)
	}
}
