package ship

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// A shop logs lines with rising times, and has its branch backed up.
type shop struct {
	*world
	second int
}

func newShop(t *testing.T) *shop {
	s := &shop{world: newNginxWorld(t)}
	s.bookmarks = true
	return s
}

func (s *shop) serve(lines int) {
	s.write(string(requests(s.second, s.second+lines, 1)))
	s.second, s.want["/a"] = s.second+lines, s.want["/a"]+uint64(lines)
}

func (s *shop) backUp() []applied { s.expectAll(); return slices.Clone(s.applied) }

func (s *shop) putBack(backup []applied) { s.applied, s.epoch = slices.Clone(backup), s.epoch+1 }

// loseDisk has a new outbox count the logs into an empty branch.
func (s *shop) loseDisk() {
	s.stop()
	s.must(os.RemoveAll(s.config.Dir))
	s.restore(0)
	s.expectAll()
}

func TestANewOutboxGoesOnFromTheBookmarkInABackup(t *testing.T) {
	for _, rotation := range [][]string{{"create"}, {"create", "compress"}, {"copytruncate", "compress", "delaycompress"}} {
		for nights := range 3 {
			for _, crashAt := range []int{0, 3, 8, 13, 18, 23} {
				t.Run(fmt.Sprint(rotation, nights, crashAt), func(t *testing.T) {
					t.Parallel()
					s := newShop(t)
					night := func() { s.logrotate(append([]string{"rotate 9"}, rotation...)...) }
					s.serve(30)
					night()
					s.serve(30)
					backup := s.backUp()
					for range nights {
						s.serve(30)
						night()
					}
					s.serve(5)
					s.loseDisk()
					s.putBack(backup)
					s.serve(5)
					calls := 0
					s.during = func() bool { calls++; return calls == crashAt }
					s.must(s.poll())
					s.during = func() bool { return false }
					s.expectAll()
					s.stop()
					s.serve(30)
					night()
					s.expectAll()
				})
			}
		}
	}
}

func TestAnyOrderOfRestoresCountsEachLineOnce(t *testing.T) {
	s := newShop(t)
	var disks [][]applied
	for range 2 {
		s.serve(30)
		disks = append(disks, s.backUp())
	}
	s.loseDisk()
	s.serve(30)
	disks = append(disks, s.backUp())
	// The older backup, the newer, and the new disk's own folder.
	for _, i := range []int{0, 0, 1, 2, 0, 2} {
		s.putBack(disks[i])
		s.serve(3)
		s.expectAll()
	}
}

func TestABookmarkThatDoesNotFitNeedsAPerson(t *testing.T) {
	for name, change := range map[string]func(s *shop){
		"its file is gone": func(s *shop) { s.must(s.writer.Truncate(0)); s.serve(30) },
		"a file has lines from both sides of it": func(s *shop) {
			s.put(".1", requests(10, 40, 1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t)
			s.serve(30)
			backup := s.backUp()
			s.loseDisk()
			s.stop()
			change(s)
			s.putBack(backup)
			s.expectRefusal("--from-end")
		})
	}
}

// The old outbox had sent two batches of one line each. Both were of a file that is gone now, or the second was of the file that is left.
func TestABackupWithNoBookmarkDoesNotSayWhereItEnds(t *testing.T) {
	var backups [2][]string
	var logs [2]string
	for counted := range 2 {
		s := &shop{world: newNginxWorld(t)}
		for range 2 - counted {
			s.serve(1)
			s.expectAll()
		}
		s.rename("", ".1")
		s.reopen()
		s.second = 60
		s.serve(1)
		if counted > 0 {
			s.expectAll()
		}
		for _, a := range s.applied {
			if len(a.body) > len("key\trequests\n") {
				backups[counted] = append(backups[counted], a.body)
			}
		}
		logs[counted] = string(s.content(""))
	}
	if !slices.Equal(backups[0], backups[1]) || logs[0] != logs[1] {
		t.Errorf("the backups are %q, and the logs %q", backups, logs)
	}
}

func TestAnOlderBackupIsGoneOnFromToo(t *testing.T) {
	for _, running := range []bool{false, true} {
		s := newShop(t)
		s.serve(30)
		older := s.backUp()
		s.serve(30)
		newer := s.backUp()
		s.serve(30)
		s.loseDisk()
		s.putBack(newer)
		s.must(s.poll())
		s.expectAll()
		if !running {
			s.stop()
		}
		s.putBack(older)
		s.expectAll()
	}
}

func TestAnOlderBackupWhoseFileIsGoneStopsNoShipper(t *testing.T) {
	s := newShop(t)
	s.serve(30)
	older := s.backUp()
	s.logrotate("rotate 1", "create")
	s.serve(30)
	newer := s.backUp()
	s.serve(5)
	s.loseDisk()
	s.putBack(newer)
	s.expectAll()
	s.must(os.Remove(s.path(".1")))
	s.putBack(older)
	s.want["/a"] -= 30
	s.expectAll()
	s.putBack(newer)
	s.want["/a"] += 30
	s.expectAll()
}

func TestAnOutboxOfAnEarlierBuildGoesOnFromEachBackup(t *testing.T) {
	s := newShop(t)
	s.serve(30)
	older := s.backUp()
	s.serve(30)
	newer := s.backUp()
	s.loseDisk()
	s.ship.outbox.Unacquainted = true
	s.must(s.ship.outbox.commit(nil))
	s.stop()
	for _, backup := range [][]applied{older, newer} {
		s.putBack(backup)
		s.expectAll()
	}
}

func TestAFileThatWasOutOfSightAtTheBookmarkDoesNotCountAgain(t *testing.T) {
	s := newShop(t)
	s.serve(20)
	s.logrotate("rotate 1", "create")
	s.serve(30)
	backup, archived := s.backUp(), s.content(".1")
	s.must(os.Remove(s.path(".1")))
	s.want["/a"] -= 20
	s.loseDisk()
	s.putBack(backup)
	s.want["/a"] += 20
	s.expectAll()
	s.stop()
	s.put(".1", archived)
	if err := s.poll(); !errors.As(err, new(*doubt)) {
		t.Errorf("poll = %v", err)
	}
	s.expectCounted()
}

func TestABackupThatLacksAWholeOutboxIsGoneOnFrom(t *testing.T) {
	s := newShop(t)
	var backups [][]applied
	for i := range 2 {
		s.serve(30)
		backups = append(backups, s.backUp())
		s.loseDisk()
		s.putBack(backups[i])
		s.expectAll()
	}
	s.putBack(backups[0])
	s.expectAll()
}

// Bug 426. Neither backup's bookmark fits the files any more.
func TestTheRightBackupCanFollowOneThatWasTooOld(t *testing.T) {
	s := newShop(t)
	var backups [][]applied
	for i := range 2 {
		s.serve(30)
		backups = append(backups, s.backUp())
		s.loseDisk()
		s.putBack(backups[i])
		s.expectAll()
	}
	s.logrotate("rotate 9", "create")
	s.serve(30)
	s.expectAll()
	s.must(os.Remove(s.path(".1")))
	s.stop()
	s.putBack(backups[0])
	s.must(s.poll())
	s.stop()
	s.putBack(backups[1])
	s.expectAll()
}

func TestAClockThatWasAheadPutsOnlyItsOwnFilesInDoubt(t *testing.T) {
	bringBackAFileFromAhead(t, 31, 1)
	bringBackAFileFromAhead(t, 31, 2)
	bringBackAFileFromAhead(t, 400, 1)
}

func TestAFileThatWasDatedAheadDoesNotCountAgainOnThoseDates(t *testing.T) {
	bringBackAFileFromAhead(t, 362, 1)
	bringBackAFileFromAhead(t, 362, 2)
}

// bringBackAFileFromAhead has a backup with a file that is dated 360 to 365 days ahead, and that is out of sight until backOn days from now.
func bringBackAFileFromAhead(t *testing.T, backOn, lostDisks int) {
	s := newShop(t)
	serveOn := func(day int) {
		for i := range 30 {
			at := time.Now().AddDate(0, 0, day).Add(time.Duration(i) * time.Second).Format("02/Jan/2006:15:04:05 -0700")
			s.write(`10.0.0.17 - - [` + at + `] "GET /a HTTP/1.1" 200 1 "-" "curl" HIT` + "\n")
		}
		s.want["/a"] += 30
	}
	night := func() { s.logrotate("rotate 9", "create") }
	serveOn(360)
	serveOn(365)
	night()
	serveOn(-2)
	backup, ahead := s.backUp(), s.content(".1")
	s.must(os.Remove(s.path(".1")))
	s.want["/a"] -= 60
	s.loseDisk()
	s.putBack(backup)
	s.want["/a"] += 60
	s.expectAll()
	for range lostDisks - 1 {
		night()
		serveOn(-1)
		backup = s.backUp()
		s.want["/a"] -= 60
		s.loseDisk()
		s.putBack(backup)
		s.want["/a"] += 60
		s.expectAll()
	}

	s.stop()
	for _, day := range []int{29, 30} {
		night()
		serveOn(day)
	}
	s.expectAll()

	night()
	serveOn(backOn)
	s.expectAll()
	s.put(".9", ahead)
	if err := s.poll(); !errors.As(err, new(*doubt)) {
		t.Errorf("poll = %v", err)
	}
	s.expectCounted()
}

// An outbox that has sent nothing may be of another log, or the old one may only be out of reach. So it does not take up the bookmark.
func TestANewOutboxThatStartsAfterTheRestoreNeedsNoPerson(t *testing.T) {
	if knownbug.Open(t, 111) {
		return
	}
	s := newShop(t)
	s.serve(30)
	s.expectAll()
	s.stop()
	s.must(os.RemoveAll(s.config.Dir))
	s.serve(30)
	s.expectAll()
}

// The shipper is started once on another folder, as before its disk is mounted.
func TestAnOutboxThatWasOutOfReachGoesOnByItself(t *testing.T) {
	s := newShop(t)
	s.serve(30)
	s.expectAll()
	s.stop()
	own := s.config.Dir
	s.config.Dir += "-empty"
	s.serve(30)
	_ = s.poll()
	s.stop()
	s.config.Dir = own
	s.serve(30)
	s.expectAll()
}

func TestABookmarkWithStrayedStretchesFitsItsHeader(t *testing.T) {
	const lastMoment = 253402300799999 // of the year 9999
	text := fmt.Sprintf(bookmarkFormat+aheadFormat, math.MaxInt64, chunkBytes, uint64(math.MaxUint64), lastMoment, lastMoment, make([]byte, stretchSetBytes))
	if len(text) > client.MaxBookmarkBytes {
		t.Errorf("%q has %d bytes", text, len(text))
	}
}
