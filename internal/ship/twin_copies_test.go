package ship

import (
	"os"
	"slices"
	"testing"
	"time"
)

// Bug 606. The folder is copied, and the live file is rotated before the shipper returns.
func TestACopiedFolderWithTwinsThatIsRotatedDoesNotCountTwice(t *testing.T) {
	t.Parallel()
	w := newTwinWorld(t)
	w.ask(60, 8)
	w.expectAll()
	w.stop()
	for _, suffix := range []string{".2", ".1", ""} {
		time.Sleep(20 * time.Millisecond)
		w.put("~", w.content(suffix))
		w.rename(suffix, "~old"+suffix)
		w.rename("~", suffix)
	}
	w.reopen()
	time.Sleep(fileTimeTick + 50*time.Millisecond)
	w.ask(90, 30)
	w.rotateAfterATick("create")
	w.ask(120, 2)
	w.expectAll()
}

// Bug 608. Both twins have been rotated by the time of the restore.
func TestABookmarkThatFitsTwoRotatedTwinsCountsNothingTwice(t *testing.T) {
	t.Parallel()
	w := newTwinWorld(t)
	backup := slices.Clone(w.applied)
	w.stop()
	w.must(os.RemoveAll(w.config.Dir))
	w.rotateAfterATick("create")
	w.restore(0)
	w.must(w.poll())
	w.applied, w.epoch = backup, w.epoch+1
	_ = w.poll() // it may stop until a person decides
	w.expectCounted()
}

// Bug 608. Two files that go on alike after the bookmark's moment are no twins.
func TestABookmarkInTheFirstMomentOfACopiedLogIsUsed(t *testing.T) {
	t.Parallel()
	w := newQuietWorld(t, "create")
	w.bookmarks = true
	w.ask(60, 20)
	w.expectAll()
	backup := slices.Clone(w.applied)
	w.stop()
	w.must(os.RemoveAll(w.config.Dir))
	w.ask(90, 2)
	w.put(".9", w.content(""))
	w.ask(120, 2)
	w.restore(0)
	w.must(w.poll())
	w.applied, w.epoch = backup, w.epoch+1
	w.expectAll()
}
