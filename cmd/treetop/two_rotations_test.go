package main

import (
	"path/filepath"
	"sync"
	"testing"

	"github.com/fernway/treetop/internal/knownbug"
	"github.com/fernway/treetop/internal/pki"
)

// Branches that follow coordinator.pem trust only its authority. If the folder has another's key, that authority is lost: when
// the coordinators' certificate is next renewed, every branch refuses it, and each must be invited again.
func TestTwoRotationsAtOnceLeaveTheKeyOfTheCoordinatorsAuthority(t *testing.T) {
	if knownbug.Open(t, 7) {
		return
	}
	for attempt := range 300 {
		dir := filepath.Join(t.TempDir(), "pki")
		runAsking(t.Context(), "pki", "init", "--dir", dir)
		var both sync.WaitGroup
		var codes [2]int
		for i := range codes {
			both.Go(func() { codes[i], _, _ = runAsking(t.Context(), "pki", "rotate", "--stolen", "--dir", dir) })
		}
		both.Wait()
		authority := func() string {
			identity, err := pki.Load(filepath.Join(dir, "coordinator.pem"))
			if err != nil {
				t.Fatal(err)
			}
			return identity.Authority()
		}
		deployed := authority()
		runAsking(t.Context(), "pki", "renew", "coordinator", "--dir", dir)
		if kept := authority(); kept != deployed {
			t.Fatalf("in attempt %d they exit with %v, and leave a coordinator.pem under %q, whose key is gone: authority.key is that of %q", attempt, codes, deployed, kept)
		}
	}
}
