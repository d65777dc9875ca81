package client

import "testing"

// While a replay is under way, a request of an earlier run takes one of the lost numbers.
func TestAReplayedBatchWhoseNumberIsTakenIsReportedAsLost(t *testing.T) {
	scripted(t, 0, func(t *testing.T, p *Producer) {
		flush(t, p, 1, "a")
		flush(t, p, 2, "b")
	}, "p? => 1", "p 1 [a 1] => ok", "p 2 [b 1] => 1", "p 1 [a 1] => another", "p.lost-1 2 [] => 1", "p 2 [b 1] => ok")
}
