package roster

import "testing"

// The branch is counted on an empty disk, and then goes back to a disk that has accepted a loss of which the coordinator knows nothing.
func TestARestartVoidsJustTheReportsThatWereVoid(t *testing.T) {
	const counted, restored, forgotten = 1, 2, 3
	for forgiven, want := range map[uint64]uint64{forgotten: 0, counted: 1} {
		store := newMemoryStore()
		l := store.ledger()
		check(t, l.Load(t.Context()))
		l.Raise("b", l.Mark("b").Observe(counted, Mark{Progress: Progress{"p": 5}}))
		l.Raise("b", l.Mark("b").Observe(restored, Mark{}.Accept([]uint64{forgiven})))
		check(t, l.Save(t.Context()))
		next := store.ledger()
		check(t, next.Load(t.Context()))
		if before, after := l.Mark("b").Since, next.Mark("b").Since; before != want || after != want {
			t.Errorf("with epoch %d forgiven, reports hold from generation %d, and after a restart from %d; want %d", forgiven, before, after, want)
		}
	}
}
