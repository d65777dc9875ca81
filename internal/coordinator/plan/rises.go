package plan

import "github.com/fernway/treetop/internal/core/proof"

// worthARound is by what factor a further round must lower the bound on unlisted rises, if it is not expected to prove the list.
const worthARound = 1.5

// hasSettledRises reports whether a query by rise can end after its first round. Its own ranking only finds the
// candidates, whose last few come and go with every asking, so that need not be proven for the rises to be.
func (q *Query) hasSettledRises() bool {
	if q.Rises == 0 || q.count != 1 || len(q.lacking) > 0 {
		return false
	}
	rises := q.whole.Judge(q.k, proof.Evidence{Key: q.key, GivenUp: q.absent}).ByRise(q.Rises)
	if rises.AnsweredIsProven() {
		return true
	}
	// No round can bring the bound below this.
	least := float64(q.tau - 1)
	for _, b := range q.present() {
		least += float64(q.reports[b].Before.Floor)
	}
	rows := rises.Rows()
	provable := len(rows) == q.Rises && float64(rises.Share(rows[len(rows)-1]).Lower) > least
	return !provable && float64(rises.AnsweredRest()) <= worthARound*least
}
