package httpapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fernway/treetop/internal/transport/httpapi/signin"
)

func TestATokenThatExpiredAtTheZeroTimeDoesNotLastForEver(t *testing.T) {
	tokens, _ := parseTokens([][]byte{fmt.Appendf(nil, "maria admin %064d 0001-01-01T00:00:00Z\n", 0)})
	if len(tokens) != 0 {
		t.Errorf("got %v", tokens)
	}
}

// Whoever answers for a provider's keys can sign in as anyone. 0.0.0.0 leads to this machine, but is not a name of loopback.
func TestAProviderCannotSendTheNodeToPlainHTTP(t *testing.T) {
	var called atomic.Bool
	plain := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { called.Store(true) }))
	defer plain.Close()
	provider := httptest.NewServer(http.RedirectHandler(strings.Replace(plain.URL, "127.0.0.1", "0.0.0.0", 1), http.StatusFound))
	defer provider.Close()
	config := Config{Tokens: filepath.Join(t.TempDir(), "tokens"), SignIn: signin.Config{Issuer: provider.URL}}
	check(t, os.WriteFile(config.Tokens, nil, 0o600))
	s := serve(t, t.Context(), config, nil)
	if status, _ := call(t, http.DefaultClient, "GET", s.URL()+"/auth/sign-in"); status != http.StatusBadGateway || called.Load() {
		t.Errorf("got %d, and the node called over plain HTTP: %t", status, called.Load())
	}
}
