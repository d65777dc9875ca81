package roster_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/knownbug"
	"github.com/fernway/treetop/internal/roster"
	"github.com/fernway/treetop/internal/roster/etcdtest"
)

// Each time that a branch joins again, its earlier identity is revoked, for good. A fleet of 2,400 that has replaced its
// machines four times, or one of 16,384 that has replaced half, must still be able to bar a thief.
func TestAFleetWithManyRevocationsCanRevokeMore(t *testing.T) {
	if knownbug.Open(t, 54) {
		return
	}
	store, err := roster.OpenEtcd([]string{etcdtest.Start(t).URL}, "treetop/fleet/", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	revocation := func(i int) client.Revocation {
		return client.Revocation{Serial: fmt.Sprintf("f%031x", i), Branch: fmt.Sprintf("b%04d", i%2400), Reason: "the branch joined again", At: time.Unix(1_800_000_000, 123456789).UTC()}
	}
	// To save time, the earlier ones are stored at once, as fleet-state.md says that they are.
	earlier := map[string]client.Revocation{}
	for size := 0; size < 3<<19-8<<10; {
		r := revocation(len(earlier))
		text, _ := json.Marshal(map[string]client.Revocation{r.Serial: r})
		earlier[r.Serial], size = r, size+len(text)-1
	}
	err = store.Update(t.Context(), []string{"revocations"}, func(string, []byte) ([]byte, error) {
		return json.Marshal(map[string]any{"revocations": earlier})
	})
	if err != nil {
		t.Fatal(err)
	}

	ledger := roster.NewLedger(store, slog.New(slog.DiscardHandler))
	if err := ledger.Load(t.Context()); err != nil {
		t.Fatal(err)
	}
	for i := len(earlier); i < len(earlier)+60; i++ {
		if _, err := ledger.Revoke(t.Context(), revocation(i)); err != nil {
			t.Fatalf("revocation %d: %v", i+1, err)
		}
	}
}
