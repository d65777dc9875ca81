package outline

import (
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
)

func anyOf[T any](random *rand.Rand) T {
	value, _ := quick.Value(reflect.TypeFor[T](), random)
	return value.Interface().(T)
}

// The snapshots and coverages are drawn by reflection, so a new field that is not saved fails this.
func TestHeadsComeBackAsTheyWere(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	var saved []byte
	var want []Head
	for range 200 {
		r := &Record{Serial: random.Uint64(), Voids: random.Uint64(), Told: append(anyOf[[]byte](random), 1), Base: append(anyOf[[]byte](random), 2)}
		r.Head = proof.Source{
			Branch: anyOf[string](random), Snapshot: anyOf[proof.Snapshot](random), Sender: anyOf[proof.Sender](random),
			Generation: random.Uint64(), Coverage: anyOf[*item.Coverage](random),
		}
		if c := r.Head.Coverage; c != nil && len(c.Gaps) < 25 {
			c.Gaps = nil
		}
		saved, want = r.AppendHead(saved), append(want, r.SavedHead())
		alone := r.AppendHead(nil)
		for _, size := range []int{len(alone) - 1, random.Intn(len(alone))} {
			if _, _, whole := CutHead(alone[:size]); whole {
				t.Fatal("a head that is cut short passes for whole")
			}
		}
	}
	for i := range want {
		got, rest, whole := CutHead(saved)
		if !whole || !reflect.DeepEqual(got, want[i]) {
			t.Fatalf("head %d has changed", i)
		}
		saved = rest
	}
	if len(saved) > 0 {
		t.Errorf("%d bytes are left over", len(saved))
	}
}
