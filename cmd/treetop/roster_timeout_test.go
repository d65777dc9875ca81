package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// A coordinator holds these requests for up to 25 s while it waits for witnesses.
func TestChangesOutlastAWaitForWitnesses(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		time.Sleep(client.DefaultPatience + time.Second)
		w.WriteHeader(http.StatusBadRequest)
		_, _ = io.WriteString(w, `{"detail":"it has waited"}`)
	}))
	defer server.Close()
	file := filepath.Join(t.TempDir(), "roster.csv")
	if err := os.WriteFile(file, []byte("name,kbps\na,128\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	var all sync.WaitGroup
	for _, args := range [][]string{{"invite", "a"}, {"revoke", "5e1a1", "--force"}, {"roster", file}, {"accept-roster", "--reason", "gone"}} {
		all.Go(func() {
			if _, stdout, stderr := runAsking(t.Context(), append(args, "--server", server.URL)...); !strings.Contains(stdout+stderr, "it has waited") {
				t.Errorf("%v: %s%s", args, stdout, stderr)
			}
		})
	}
	all.Wait()
}
