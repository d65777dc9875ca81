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

func TestRestartsOfBranchesBeforeTheCoordinatorsLastStartExcuseNoRefusal(t *testing.T) {
	second := func(n int64) time.Time { return time.Unix(n, 0) }
	for _, c := range []struct {
		kind    Kind
		spans   [][2]int64
		excused bool
	}{
		{kill, [][2]int64{{60, 62}, {71, 73}, {82, 84}, {92, 93}}, false},
		{pause, [][2]int64{{60, 62}, {71, 73}, {82, 84}, {92, 93}}, true},
		// It read etcd as it started, and took no question until it was ready.
		{kill, [][2]int64{{55, 92}}, true},
	} {
		j, coordinator := &judge{Record: &Record{Branches: make([]string, 4)}}, node{coordinatorPart, 0}
		j.faults = map[node][]*Fault{{etcdPart, 0}: {{Kind: kill, Began: second(100), Ended: second(200)}}}
		for _, span := range c.spans {
			j.faults[coordinator] = append(j.faults[coordinator], &Fault{Kind: c.kind, Began: second(span[0]), Ended: second(span[1])})
		}
		for i := range 3 {
			j.faults[node{branchPart, i}] = []*Fault{{Kind: kill, Began: second(56), Ended: second(57)}}
		}
		if j.outdated(&Exchange{Sent: second(150), Received: second(158), Failure: "neither etcd nor most of the branches"}) != c.excused {
			t.Errorf("want %+v", c)
		}
	}
}
