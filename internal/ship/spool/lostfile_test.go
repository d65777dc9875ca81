//go:build linux

package spool

import (
	"os"
	"testing"
	"time"
)

func TestEachLossThatNginxNotesIsOneBreak(t *testing.T) {
	t.Parallel()
	s := newShop(t, t.TempDir())
	lost := s.path + LostSuffix
	s.check(os.WriteFile(lost, nil, 0o600))
	s.expect(s.write(lines("before", 3)))
	for _, at := range []time.Time{time.Unix(1_800_000_000, 0), time.Unix(1_700_000_000, 0)} { // a clock may go back
		s.check(os.Truncate(lost, 1))
		s.check(os.Chtimes(lost, at, at))
		s.expect("", "could not write")
		s.start()
		s.expect(s.write(lines("after", 3)))
	}
	s.check(os.Remove(lost))
	s.expect(s.write(lines("later", 3)))
}
