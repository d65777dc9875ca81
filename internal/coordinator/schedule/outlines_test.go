package schedule

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/core/outline"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

// ticks returns how many empty batches the site has had before a time.
func (s *site) ticks(unix int64) uint64 {
	if s.ticked == 0 {
		return 0
	}
	return uint64(max(0, unix-s.ticked))
}

// date adds the site's ticks to a page's snapshot.
func (s *site) date(page *report.Page, now time.Time) {
	page.Snapshot.SinceSeq, page.Snapshot.Seq = s.ticks(page.Read.Selection.Since), page.Snapshot.Seq+s.ticks(now.Unix())
	if end := s.ticks(page.Read.Selection.Until); end > 0 {
		page.Snapshot.Seq, page.Ahead = end, page.Snapshot.Seq-end
	}
}

// tickingWorld has a slow site and a fast one, with days behind them. Told has the bytes of the outlines of windows that each has sent.
func tickingWorld() (w *world, told []int) {
	w, told = newWorld(Config{Counters: 2}), make([]int, 2)
	for i, kbps := range []int{128, 2000} {
		w.add(300*time.Millisecond, kbps, "north", 3000)
		w.sites[i].ticked = w.now.Add(-100 * time.Hour).Unix()
		w.sites[i].lie = func(ask *wire.Ask, tell *wire.Tell) time.Duration {
			if ask.Outline.GetKept() != 0 {
				told[i] += proto.Size(tell)
			}
			return 0
		}
	}
	return w, told
}

// runSeldomWatched is run with one watch of each site in 20 s, since each costs the world a whole table.
func (w *world) runSeldomWatched(d time.Duration) {
	const period = 20 * time.Second
	for range d / period {
		w.run(watchTurns * watchEvery)
		w.watched = w.now.Add(period - (watchTurns+1)*watchEvery)
		w.run(period - watchTurns*watchEvery)
	}
}

func TestOutlinesKeepUpWithinTheirPartOfALink(t *testing.T) {
	t.Parallel()
	w, told := tickingWorld()
	w.runSeldomWatched(3 * time.Minute)
	if told[0]+told[1] > 0 {
		t.Errorf("the first minutes have had %v bytes of outlines", told)
	}
	w.runSeldomWatched(14 * time.Minute)
	for i, s := range w.sites {
		allowed := 0.03 * s.Link.Share * s.Link.Up * w.now.Sub(w.origin).Seconds()
		if float64(told[i]) > allowed || i == 0 && float64(told[i]) < allowed/3 {
			t.Errorf("%s has sent %d bytes, and may send %.0f", s.Name, told[i], allowed)
		}
		// Older ones have taken what was left.
		record := w.branches[i].record
		if end, _ := record.Edges.At(record.Step); record.Outlined(1, end) != record.Head.Snapshot || len(record.Outlines) <= 2*4 {
			t.Errorf("%s lacks the last step, or all that is older: %+v", s.Name, record.Outlines)
		}
	}

	w.UnsavedOutlines()
	gone := w.sites[1]
	w.sites = w.sites[:1]
	w.config.NoUpkeep = true
	w.observe()
	for range 2 {
		w.expire(w.now)
		w.now = w.now.Add(viewLife + time.Minute)
	}
	if files := w.UnsavedOutlines(); len(files) != 1 || files[0].Name != outline.Folder(gone.Name) || files[0].Write != nil || len(w.OutlineFolders()) != 1 {
		t.Errorf("long after %s has left the roster, %+v are due", gone.Name, files)
	}
}

func TestOutlinesWaitForQuestionsAndForABusyLink(t *testing.T) {
	t.Parallel()
	w, told := tickingWorld()
	w.runSeldomWatched(3 * time.Minute)
	// A question that is held stands in the queue, as those of a rush do.
	held := &Question{K: 10_000, Wait: time.Hour, Hold: make(chan struct{})}
	w.Ask(w.now, held)
	held.job.cost = cost{links: 2 * quietBacklog, breadth: 1}
	w.sites[0].Link.UpCredit = 8 << 10
	w.observe()
	w.runSeldomWatched(time.Minute)
	if told[0]+told[1] > 0 {
		t.Errorf("%v bytes of outlines have passed a queue", told)
	}
	w.Withdraw(w.now, held)
	w.runSeldomWatched(time.Minute)
	if told[0] > 0 || told[1] == 0 {
		t.Errorf("the busy link has carried %d bytes, and the idle one %d", told[0], told[1])
	}
}
