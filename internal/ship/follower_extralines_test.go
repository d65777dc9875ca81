package ship

import (
	"errors"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/ship/cache/nginx"
)

func TestLinesThatMayBeSubrequestsAreAGap(t *testing.T) {
	w := newWorld(t)
	w.config.ExtraLines = func(string, time.Time) error { return nginx.ErrSubrequests }
	w.expectExact()
	w.serve("/a", 3)
	w.expectGap("subrequests")
	w.expectCounted()
}

func TestLinesFromJustAfterAChangeOfSettingsAreAGapToo(t *testing.T) {
	w := newWorld(t)
	var cause error
	w.config.ExtraLines = func(string, time.Time) error { return cause }
	w.serve("/a", 3)
	w.expectExact()
	cause = errors.New("each line is there twice")
	w.ship.reader.extraLines.read = time.Now().Add(time.Hour) // the next reading of the settings is not due
	w.serve("/a", 3)
	w.expectExact()
	w.ship.reader.extraLines.read = time.Time{}
	w.expectGap("twice")
}

func TestACauseThatEndsWhileNoLineComesIsAskedAboutThen(t *testing.T) {
	w := newWorld(t)
	var asked time.Time
	w.config.ExtraLines = func(_ string, since time.Time) error { asked = since; return nginx.ErrDoubled }
	w.expectExact()
	asked, w.ship.reader.extraLines.read = time.Time{}, time.Now().Add(-delayEvery)
	w.expectExact()
	if time.Since(asked) > time.Minute {
		t.Errorf("the settings were read for the lines since %v", asked)
	}
}
