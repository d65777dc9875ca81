package protocol

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestTheWindowAgainstASetOfArrivals(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var a ack
		arrived, newest, reach := map[uint32]bool{0: true}, uint32(0), 1+random.IntN(200)
		for range 300 {
			number := uint32(max(int(newest)+random.IntN(2*reach+1)-reach, 0))
			fresh := !arrived[number] && number+windowPackets >= newest
			if a.add(number) != fresh {
				t.Fatalf("%+v: packet %d is fresh: %v", a, number, fresh)
			}
			arrived[number], newest = arrived[number] || fresh, max(newest, number)
			for n := uint32(max(int(newest)-80, 1)); n < newest+3; n++ {
				if a.has(n) != (arrived[n] && n+windowPackets >= newest) {
					t.Fatalf("%+v is wrong about packet %d", a, n)
				}
			}
		}
	}
}

func TestAPacketIsTakenOnlyOnce(t *testing.T) {
	for _, packetType := range []byte{Untracked, Tracked, Awaited} {
		c := unconnected(nil)
		if p := packetOf(packetType, 5, padding(1)); !c.Receive(0, p) || c.Receive(0, p) {
			t.Errorf("a packet of type %d must be taken once", packetType)
		}
	}
}

func TestTheLongestPacketsFit(t *testing.T) {
	const call = MaxPackets - 1
	open := make([]uint64, MaxCalls)
	for i := range open {
		open[i] = call / MaxCalls * uint64(i)
	}
	most := [slots]int(slices.Repeat([]int{math.MaxInt32}, slots))
	longest := beat{openCalls{call, open}, maxRate, 1, IdleTimeout, time.Hour, true, math.MaxInt32, longestTrip, &traffic{most, most}, maxRate}
	for _, f := range []frame{
		piece{header{call, 0, MaxPackets - 1}, MaxMessage, MaxMessage / minShard, make([]byte, maxShard), delay{}},
		piece{header{call: call}, MaxMessage, MaxMessage / minShard, make([]byte, maxShard), delay{time.Hour, time.Hour, true}},
		status(open), longest, padding(maxShard), Closed{Reason: strings.Repeat("x", 5000)},
	} {
		c := unconnected(nil)
		c.received = ack{newest: MaxPackets - 1, missing: 1<<windowPackets - 1}
		if size := len(c.build(maxDelay, nil, Awaited, f).Body); size > MaxBody {
			t.Errorf("a body with a %T takes %d bytes", f, size)
		}
	}
}
