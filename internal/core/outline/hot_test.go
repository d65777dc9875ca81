package outline

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/wire"
)

// withHotKey returns a life whose open step has a hot key, and a recap that has been confirmed.
func withHotKey(t *testing.T) *life {
	l := newLife(t, 1)
	l.meter.Fit(1 << 20)
	l.fetchAll(8)
	l.apply(batch{l.millis / 1000, 1, map[string]uint64{"a/hot": 1 << 20, "b/1": 10}})
	l.exchange(Want{})
	l.exchange(Want{})
	return l
}

// openStep returns the threshold of the open step at the head, once its bounds have faced the batches.
func (l *life) openStep() (threshold uint64) {
	head := l.record.Head.Snapshot
	return l.bound(item.Selection{Since: l.record.Step}, Point{head.Epoch, head.Seq}).Threshold
}

func TestAKeyThatWarmsUpUnderTheHottestIsTold(t *testing.T) {
	t.Parallel()
	l := withHotKey(t)
	for _, key := range []string{"b/new", "b/1"} {
		l.apply(batch{l.millis / 1000, 2, map[string]uint64{key: 5000}})
		l.exchange(Want{})
		l.exchange(Want{})
		if threshold := l.openStep(); threshold >= 5000 {
			t.Errorf("after %s, any key may have had %d", key, threshold)
		}
	}
}

func TestHotBucketsOutliveAKillOnlyAtTheirOwnHead(t *testing.T) {
	t.Parallel()
	l := withHotKey(t)
	saved := l.save()
	l.kill(saved)
	if threshold := l.openStep(); threshold >= 5000 {
		t.Errorf("any key may have had %d", threshold)
	}
	// This changes nothing of the recap but its hot buckets.
	l.exchange(Want{})
	saved = l.save()
	l.apply(batch{l.millis / 1000, 2, map[string]uint64{"b/new": 5000}})
	l.exchange(Want{})
	l.kill(saved)
	if threshold := l.openStep(); threshold < 1<<20 || l.record.ID == 0 {
		t.Errorf("any key may have had %d, and the recap's id is %d", threshold, l.record.ID)
	}
}

func TestAHeadIsSavedWithoutHotBuckets(t *testing.T) {
	t.Parallel()
	l, told := withHotKey(t), &wire.Recap{}
	l.check(proto.Unmarshal(l.record.SavedHead().Recap, told))
	for i, roof := range told.Roofs {
		if len(roof.Hot) > 0 || i > 0 && !l.record.Roofs[i].Hot[0].Valid() {
			t.Errorf("the head has %v, and the record %+v", roof, l.record.Roofs[i])
		}
	}
}
