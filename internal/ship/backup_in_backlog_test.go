package ship

import (
	"fmt"
	"testing"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// afterABacklog has a shipper come back to two rotated files, and read the live one first. It returns what the branch had at the start, and at the end.
func afterABacklog(t *testing.T, packing string) (s *shop, before int, all []applied) {
	s = newShop(t)
	s.serve(30)
	before = len(s.backUp())
	s.stop()
	for range 2 {
		s.serve(30)
		s.logrotate("rotate 9", "create", packing)
	}
	s.serve(30)
	return s, before, s.backUp()
}

// Bug 554.
func TestABackupFromWithinABacklogSkipsNoFile(t *testing.T) {
	for _, packing := range []string{"nocompress", "compress"} {
		for files := 1; files <= 3; files++ {
			t.Run(fmt.Sprint(packing, ", ", files), func(t *testing.T) {
				t.Parallel()
				s, before, all := afterABacklog(t, packing)
				if len(all) != before+3 {
					t.Fatalf("the three files made %d batches", len(all)-before)
				}
				s.loseDisk()
				own := s.backUp()
				s.putBack(all[:before+files])
				if files < 3 {
					s.expectRefusal("--from-end")
					s.stop()
					s.putBack(own)
				}
				s.expectAll()
			})
		}
	}
}

func TestABackupFromWithinABacklogOrAReplayNeedsNoPerson(t *testing.T) {
	for name, backUp := range map[string]func(s *shop, all []applied) []applied{
		"backlog": func(_ *shop, all []applied) []applied { return all[:len(all)-1] },
		"replay": func(s *shop, _ []applied) []applied {
			s.serve(30)
			s.expectAll()
			s.restore(0)
			return s.backUp()[:4]
		},
	} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Open(t, 111) {
				return
			}
			s, _, all := afterABacklog(t, "nocompress")
			backup := backUp(s, all)
			s.loseDisk()
			s.putBack(backup)
			s.expectAll()
		})
	}
}

// Bug 554. A batch that was recorded before a crash is sent before any file is opened.
func TestABatchThatIsSentAgainWithinABacklogNamesNoPlace(t *testing.T) {
	t.Parallel()
	s := newShop(t)
	s.serve(30)
	before := len(s.backUp())
	last := s.ship.outbox.Last
	s.stop()
	for range 2 {
		s.serve(30)
		s.logrotate("rotate 9", "create")
	}
	s.serve(30)
	s.during = func() bool { return s.ship.outbox.Last > last }
	s.must(s.poll())
	s.during = func() bool { return false }
	if got := s.backUp()[before].bookmark; got != noPlace {
		t.Errorf("the live file's batch has the bookmark %q, while two older files are unread", got)
	}
}
