package schedule

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/outline"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

// The record has no edge for the window, so no recap would show that a flaw has touched it.
func TestAFlawOutdatesAnAnswerOnAnUnvouchedWindowWhereverItWasInItsCall(t *testing.T) {
	t.Parallel()
	for place := range 2 {
		w := newWorld(Config{NoUpkeep: true})
		w.add(100*time.Millisecond, 1000, "west", 20)
		windowed := Question{K: 3, MaxAge: time.Hour, Selection: item.Selection{Since: w.now.AddDate(0, 0, -100).Unix()}}
		questions := [2]Question{{K: 3}, {K: 3}}
		questions[place] = windowed
		var calls []*Call
		w.sent = func(sent []*Call) { calls = append(calls, sent...) }
		w.put(questions[0])
		w.put(questions[1])
		w.run(5 * time.Second)
		if reads := calls[0].Reads.Reads; len(reads) != 2 || !reads[place].Selection.Item().Windowed() {
			t.Fatalf("the first call has the reads %v", reads)
		}
		isKept := func() bool {
			calls = nil
			w.answerTo(windowed)
			return calls == nil
		}
		if !isKept() {
			t.Fatal("the answer was not kept")
		}

		b := w.branches[0]
		flawed := &report.Reply{Source: b.record.Head}
		flawed.Asked, flawed.Coverage = w.now, &item.Coverage{Seq: flawed.Snapshot.Seq, LastFlaw: flawed.Snapshot.Seq}
		if err := w.hear(b, &wire.Ask{}, &Part{Reply: flawed}); err != nil || isKept() {
			t.Errorf("as read %d of its call, the answer has outlived the flaw (%v)", place, err)
		}
	}
}

func TestAnEarlierWindowCanBeUnvouchedToo(t *testing.T) {
	t.Parallel()
	record := &outline.Record{History: proof.History{Edges: item.Edges{{Time: 300}, {Time: 600}}}}
	for since, want := range map[int64]bool{300: false, 60: true} {
		reply := &report.Reply{Source: proof.Source{Selection: item.Selection{Since: 600}, Before: &proof.Earlier{Window: item.Window{Since: since, Until: 600}}}}
		if got := isUnvouched(record, reply); got != want {
			t.Errorf("with an earlier window from %d: got %v", since, got)
		}
	}
}
