package fleet

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/roster"
	"github.com/fernway/treetop/internal/wire"
)

// Each standing is within the border's limit by itself, and has the seq of the one before.
func TestARoguesClaimsDoNotAddUp(t *testing.T) {
	r, p := single(t)
	replies := 0
	p.editReplies(func(_ *wire.Request, reply *wire.Reply) {
		replies++
		reply.Standing.Tip = &wire.Tip{Run: 9, Claims: map[string]*wire.Claim{}}
		for i := range 400 {
			name := fmt.Sprint(replies, strings.Repeat("x", 200), i)
			reply.Standing.Progress[name], reply.Standing.Tip.Claims[name] = 1, &wire.Claim{Batch: 1}
		}
	})
	for range 30 {
		must(0, r.poll())
	}
	p.advance(6)
	_ = r.poll()
	if n := r.ledger.Mark(first).Bytes(); n > 5*roster.MaxProgressBytes {
		t.Errorf("its mark takes %d bytes", n)
	}
}
