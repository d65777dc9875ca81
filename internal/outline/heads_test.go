package outline

import (
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
)

func anyOf[T any](random *rand.Rand) T {
	value, _ := quick.Value(reflect.TypeFor[T](), random)
	return value.Interface().(T)
}

// The snapshots and coverages are drawn by reflection, so a new field that is not saved fails this.
func TestHeadsComeBackAsTheyWere(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	var records []*Record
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
		records, want = append(records, r), append(want, r.SavedHead())
	}
	saved := HeadsOf(records)
	if got, whole := saved.All(); !whole || !reflect.DeepEqual(got, want) {
		t.Errorf("%d heads of %d came back, or some have changed", len(got), len(want))
	}
	saved.Packed = saved.Packed[:len(saved.Packed)-1]
	if _, whole := saved.All(); whole {
		t.Error("heads that are cut short pass for whole")
	}
}
