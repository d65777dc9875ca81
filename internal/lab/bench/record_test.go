package bench

import "testing"

// The first case is from a run in which the branch had taken 82 batches before its host was lost, and the record had 63.
func TestARecordKnowsWhenItMayLackAcknowledgements(t *testing.T) {
	lost := []Outage{{Kind: hostLost, From: at(1.951), To: at(4.063)}}
	for _, test := range []struct {
		name                     string
		outages                  []Outage
		lastAck, lastAnswer, end float64
		mayLack                  bool
	}{
		{"cut off just after a lost host's return", lost, 4.085, 4.080, 4.080, true},
		{"ended while that host was repeating itself", lost, 5, 4.5, 5, true},
		{"cut off just after a bulletin", nil, 4.085, 4.080, 4.080, true},
		{"ended long after the return", lost, 20, 19, 20, false},
		{"ended with no host lost", nil, 5, 4.5, 5, false},
	} {
		r := record{acked: [][]int64{{at(test.lastAck).UnixMilli()}}, hosts: hostsState{At: at(test.end), Outages: test.outages}}
		if got := r.unrecorded(at(test.lastAnswer))(0, at(3600)); got != test.mayLack {
			t.Errorf("a record that %s may lack acknowledgements: %v, want %v", test.name, got, test.mayLack)
		}
	}
}
