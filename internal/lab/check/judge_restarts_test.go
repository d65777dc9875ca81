package check

import (
	"testing"
	"time"
)

func TestOnlyRestartsOfMostBranchesWithinAnOutageOfEtcdExcuseARefusal(t *testing.T) {
	second := func(n int64) time.Time { return time.Unix(n, 0) }
	for _, c := range []struct {
		branches, struck int
		kind             Kind
		when             int64
		excused          bool
	}{{4, 3, kill, 110, true}, {4, 2, kill, 110, false}, {4, 3, cutBoth, 110, false}, {4, 3, kill, 50, false}, {3, 3, kill, 110, false}} {
		j := &judge{Record: &Record{Branches: make([]string, c.branches)}}
		j.faults = map[node][]*Fault{{etcdPart, 0}: {{Kind: kill, Began: second(100), Ended: second(200)}}}
		for i := range c.struck {
			j.faults[node{branchPart, i}] = []*Fault{{Kind: c.kind, Began: second(c.when), Ended: second(c.when + 1)}}
		}
		if j.outdated(&Exchange{Sent: second(150), Received: second(158), Failure: "neither etcd nor most of the branches"}) != c.excused {
			t.Errorf("want %+v", c)
		}
	}
}
