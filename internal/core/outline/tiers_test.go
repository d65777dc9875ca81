package outline

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/wire"
)

const hotGain = 1 << 20

// withHotKey returns a life in whose every step a key outside a/ is hot. The last few closed steps have no outlines.
func withHotKey(t *testing.T, unoutlined int) *life {
	l := newLife(t, 1)
	l.keepsFiles = true
	for left := 8; left >= 0; left-- {
		l.add("b/y/hot", hotGain)
		l.add("a/x/1", 100)
		if left > unoutlined {
			l.fetchAll(1)
		} else if left > 0 {
			l.millis += 1000 - l.millis%1000
		}
	}
	return l
}

// add counts one batch, and has the coordinator hear and confirm its recap.
func (l *life) add(key string, increment uint64) {
	l.apply(batch{l.millis / 1000, l.Uint64(), map[string]uint64{key: increment}})
	l.exchange(Want{})
	l.exchange(Want{})
}

// thresholdAtHead returns that of all time under a prefix, once its bounds have faced the batches.
func (l *life) thresholdAtHead(prefix string) uint64 {
	head := l.record.Head.Snapshot
	return l.bound(item.Selection{Prefix: prefix}, Point{head.Epoch, head.Seq}).Threshold
}

func TestAKeyThatWasHotElsewhereSetsNoRoof(t *testing.T) {
	t.Parallel()
	for unoutlined, lowered := range []bool{true, true, false} {
		l := withHotKey(t, unoutlined)
		if threshold := l.thresholdAtHead("a/x/"); threshold < hotGain/10 != lowered {
			t.Errorf("with %d steps not outlined, the threshold is %d", unoutlined, threshold)
		}
		for _, prefix := range []string{"", "b/", "b/y/"} {
			l.thresholdAtHead(prefix)
		}
	}
}

func TestAKeyThatTurnsHotUnderTheHottestIsTold(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"a/x/new", "a/x/1"} {
		l := withHotKey(t, 0)
		l.add(key, hotGain/4)
		if threshold := l.thresholdAtHead("a/x/"); threshold < hotGain/4 || threshold >= hotGain {
			t.Errorf("after %s, the threshold is %d", key, threshold)
		}
	}
}

func TestTiersOutliveAKillOnlyAtTheirOwnHead(t *testing.T) {
	t.Parallel()
	l := withHotKey(t, 0)
	l.kill(l.save())
	if threshold := l.thresholdAtHead("a/x/"); threshold >= hotGain/10 {
		t.Errorf("the threshold is %d", threshold)
	}
	l.exchange(Want{})
	saved := l.save()
	l.add("a/x/new", hotGain/4) // which changes nothing of the recap but its tiers
	l.kill(saved)
	if threshold := l.thresholdAtHead("a/x/"); threshold < hotGain || l.record.ID == 0 {
		t.Errorf("the threshold is %d, and the recap's id %d", threshold, l.record.ID)
	}
}

func TestAHeadIsSavedWithoutTiers(t *testing.T) {
	t.Parallel()
	l, told := withHotKey(t, 0), &wire.Recap{}
	l.check(proto.Unmarshal(l.record.SavedHead().Recap, told))
	for i, roof := range told.Roofs {
		if len(roof.Tiers) > 0 || roof.Earlier > 0 || i > 0 && l.record.Roofs[i].Tiers[0].Top == 0 {
			t.Errorf("the head has %v, and the record %+v", roof, l.record.Roofs[i])
		}
	}
}
