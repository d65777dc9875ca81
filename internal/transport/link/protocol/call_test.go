package protocol

import (
	"io"
	"runtime"
	"testing"
	"time"
	"weak"
)

// A coordinator's call refers to its reads, and through them to reports that no view has any more.
func TestCallsThatHaveEndedKeepNothingOfTheirOwners(t *testing.T) {
	c := NewCaller(0, Config{RTT: time.Second, HeaderBytes: IPv4Bytes, Send: func(Packet) {}}, NewFleet(0.5, 0, 0), "b", 128)
	var calls []*Call
	var owners []weak.Pointer[[64]int]
	for range 10 {
		owner := new([64]int)
		request := Request{Body: []byte("read"), Deliver: func([]byte, error) { owner[0]++ }, MoreReply: func() int { return owner[0] }}
		calls, owners = append(calls, c.Call(0, request)), append(owners, weak.Make(owner))
	}
	for _, call := range calls {
		call.Cancel(io.ErrClosedPipe)
	}
	runtime.GC()
	for i, owner := range owners {
		if owner.Value() != nil {
			t.Errorf("the owner of call %d is still in memory", i)
		}
	}
	if c.fewCalls[0] != nil || c.fewMessages[0] != nil {
		t.Error("the lists have left copies behind as they grew")
	}
}
