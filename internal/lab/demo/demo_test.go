//go:build e2e

package demo

import (
	"context"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

func TestAShopStartsAgainOnItsFolder(t *testing.T) {
	t.Parallel()
	spec := launch.Spec{Branches: 1, Links: launch.NoLinks, Dir: t.TempDir()}
	var kept client.Count
	for _, name := range []string{"first", "second"} {
		t.Run(name, func(t *testing.T) {
			fleet := launchtest.Start(t, spec)
			branch, err := client.New(client.Config{Servers: []string{fleet.Branches[0].URL}})
			if err != nil {
				t.Fatal(err)
			}
			defer branch.Close()
			coordinator, err := fleet.Client()
			if err != nil {
				t.Fatal(err)
			}
			defer coordinator.Close()
			errors := func() client.Count {
				a, err := coordinator.Item(t.Context(), TroubledKey, client.Question{Wait: time.Minute})
				if err != nil || a.Status != client.Exact {
					t.Fatalf("got %+v: %v", a, err)
				}
				return a.Totals["errors_5xx"]
			}

			shop := Shop{Name: TroubledShop, Kbps: 512, Branch: branch, Start: time.Now()}
			if err := shop.Load(t.Context()); err != nil {
				t.Fatal(err)
			}
			loaded := errors()
			if loaded == 0 || kept > 0 && loaded != kept {
				t.Fatalf("it had %d errors when it stopped, and has %d now", kept, loaded)
			}
			ctx, stop := context.WithCancel(t.Context())
			ended := make(chan error, 1)
			go func() { ended <- shop.Run(ctx) }()
			for deadline := time.Now().Add(time.Minute); errors() == loaded && len(ended) == 0 && time.Now().Before(deadline); {
				time.Sleep(50 * time.Millisecond)
			}
			stop()
			err = <-ended
			kept = errors()
			if kept == loaded {
				t.Fatalf("it gets no live traffic: %v", err)
			}
		})
	}
}
