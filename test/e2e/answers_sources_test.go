//go:build e2e

package e2e

import (
	"context"
	"fmt"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/wire"
)

func TestSourcesGoByTheRosterThatChoseTheBranches(t *testing.T) {
	r := newRig(t, 1, "a")
	c := r.coordinator(0)
	// The branch moves to another region while its reply is on the way.
	r.relayed("a", func(ctx context.Context, request *wire.Request, reply *wire.Reply) {
		if prefixedTell(request, reply) != nil {
			_, _ = c.api.SetRoster(ctx, []byte("name,kbps,region\na,100000,moved\n"), client.RosterEdit{Overwrite: true})
		}
	})
	c.await("a", client.StateUp)
	answer := c.top("prefix=/r&where=region=a&sources=region")
	if got := fmt.Sprint(answer.Sources["region"]); got != "[{a 1 0 1000}]" {
		t.Errorf("the sources of region a are %s", got)
	}
}
