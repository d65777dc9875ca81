package ship

import (
	"os"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
	"github.com/fernway/treetop/internal/ship/spool"
)

// newFollowedWorld has shipped a few lines of a followed log.
func newFollowedWorld(t *testing.T) *world {
	w := newWorld(t)
	w.serve("/a", 3)
	w.expectExact()
	return w
}

func newMovedWorld(t *testing.T) *world {
	w := newFollowedWorld(t)
	w.moveToSpool()
	s, err := statPath(w.config.Log)
	w.must(err)
	if s.Born == 0 {
		knownbug.Lacks(t, "the file system keeps no times of birth")
	}
	return w
}

func TestTheGapOfAMoveStartsAtTheMove(t *testing.T) {
	w := newMovedWorld(t)
	w.must(spool.RecordLoss(w.config.Log, spool.MoveUnproven))
	w.expectGap("at the move")
	if gap := w.gaps()[0]; gap.Since != w.clock.Unix() {
		t.Errorf("the gap is %v, and the last line is of %d", gap, w.clock.Unix())
	}
}

func TestASpoolThatIsDeletedJustAfterAMoveIsAGap(t *testing.T) {
	w := newMovedWorld(t)
	w.serve("/lost", 3)
	w.replaceSpool()
	w.serve("/b", 3)
	w.expectGap("replaced")
	delete(w.want, "/lost")
	w.expectCounted()
}

func TestTheFileOfAnEarlierMoveDoesNotCountAgain(t *testing.T) {
	w := newWorld(t)
	w.put(spool.MovedSuffix, w.lines("/counted", 3))
	w.must(os.Chtimes(w.path(spool.MovedSuffix), time.Time{}, w.clock))
	clear(w.want)
	w.clock = w.clock.Add(time.Hour)
	w.serve("/a", 3)
	w.expectExact()
	w.useSpool()
	w.expectGap("was not left as")
	w.expectCounted()
}

func TestAFollowerThatStartsInsideAMoveKeepsOffTheNewLog(t *testing.T) {
	w := newFollowedWorld(t)
	w.kill()
	w.rotate(".1")
	w.serve("/b", 3)
	w.rotate(spool.MovedSuffix)
	w.serve("/spooled", 3)
	delete(w.want, "/spooled")
	w.expectGap("rotated")
	w.expectCounted()
}

func TestAMoveWithNoLastFileReadsNoRotatedOneAgain(t *testing.T) {
	w := newFollowedWorld(t)
	w.rotate(".1")
	w.serve("/b", 3)
	w.expectExact()
	w.useSpool()
	w.expectGap("was not left as")
	w.expectCounted()
}

// Workers flush their buffers in any order.
func TestAnOverlapCountsOnceThoughTheOldLogsLastLineIsNotItsLatest(t *testing.T) {
	w := newFollowedWorld(t)
	early, late := w.lines("/early", 3), w.lines("/late", 3)
	w.write(late + early)
	w.must(os.Chtimes(w.config.Log, time.Time{}, w.clock))
	w.moveToSpool()
	w.must(spool.RecordLoss(w.config.Log, spool.MoveOverlapped))
	w.write(early + late)
	w.clock = w.clock.Add(time.Minute)
	w.serve("/after", 3)
	w.must(w.poll())
	w.expectCounted()
}
