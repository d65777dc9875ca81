//go:build e2e

package e2e

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/cachetest"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// nginx, Varnish and Squid each write a spool at a branch of their own, and get the same requests.
// The fleet's answer must have one key for each object, with the bytes that the origins sent.
func TestThreeCachesGiveOneAnswer(t *testing.T) {
	t.Parallel()
	names := []string{"nginx", "varnish", "squid"}
	fleet := launchtest.Start(t, launch.Spec{Branches: len(names), Links: launch.NoLinks})
	type counts struct{ requests, misses, saved, missed uint64 }
	want := map[string]counts{
		"shop.example/kept/thrice": {requests: 9, misses: 3, saved: 6 * cachetest.ObjectBytes},
		"shop.example/kept/range":  {requests: 3, misses: 3},
	}
	for i, name := range names {
		cache := cachetest.New(t, name)
		cache.Run(launchtest.Binary(t), "ship", "--server", fleet.Branches[i].URL, "--data", cache.Dir+"/outbox", cache.Spool)
		cachetest.Eventually(t, func() error {
			if info, err := os.Stat(cache.Spool); err != nil || info.Size() == 0 {
				return fmt.Errorf("the shipper has not made the spool: %v", err)
			}
			return os.Chmod(cache.Spool, 0o666) // for Squid's user
		})
		cache.Start("")
		for _, request := range [][]string{{"/kept/thrice"}, {"/kept/thrice"}, {"/kept/thrice"}, {"/kept/range", "Range: bytes=0-9"}, {"/error/a"}} {
			if _, _, err := cache.Send(cache.Request(http.MethodGet, cachetest.Host, request[0], request[1:]...)); err != nil {
				t.Fatal(err)
			}
		}
		for path, sent := range cache.Origin.Sent() {
			if c := want[cachetest.Host+path]; sent > 0 {
				c.missed += sent
				want[cachetest.Host+path] = c
			}
		}
	}

	coordinator := must(fleet.Client())(t)
	cachetest.Eventually(t, func() error {
		answer, err := coordinator.Top(t.Context(), client.Question{By: "bytes_missed", Also: []string{"requests", "misses", "bytes_saved"}})
		if err != nil {
			return err
		}
		got := map[string]counts{}
		for _, item := range answer.Items {
			also := func(counter string) uint64 { return uint64(item.Also[counter].Lower) }
			got[item.Key] = counts{also("requests"), also("misses"), also("bytes_saved"), uint64(item.Lower)}
		}
		if answer.Status != client.Exact || answer.BytesServed != nil || !maps.Equal(got, want) {
			return fmt.Errorf("%s, with bytes served at %v\n got %v\nwant %v", answer.Status, answer.BytesServed, got, want)
		} else if first := answer.Items[0]; first.HitRatio == nil || first.ByteHitRatio == nil || *first.HitRatio != 2.0/3 || *first.ByteHitRatio != 2.0/3 {
			return fmt.Errorf("%+v does not have the ratios 2/3", first)
		}
		return nil
	})
}
