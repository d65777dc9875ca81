package httpapi

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func TestABadLineOrAShortAbsenceCostsNoOtherToken(t *testing.T) {
	tier.Slow(t)
	config := Config{Addr: "127.0.0.1:0", Tokens: filepath.Join(t.TempDir(), "tokens")}
	secret, err := AddToken(config.Tokens, Token{Name: "maria", Rights: []Right{Ask}})
	check(t, err)
	text, err := os.ReadFile(config.Tokens)
	check(t, err)
	text = append([]byte("leaver ask,adm\n"), text...)
	check(t, os.WriteFile(config.Tokens, text, 0o600))
	s := serve(t, t.Context(), config, nil)
	works := func() bool {
		status, _ := call(t, http.DefaultClient, "GET", s.URL()+"/rightask", "Authorization", "Bearer "+secret)
		return status == http.StatusOK
	}
	if !works() {
		t.Error("a bad line has cost the token after it")
	}
	check(t, os.Remove(config.Tokens))
	eventually(t, "the token stops working", func() bool { return !works() })
	check(t, os.WriteFile(config.Tokens, text, 0o600))
	if !works() {
		t.Error("the same file is back, and its token does not work")
	}

	check(t, os.WriteFile(config.Tokens, []byte("name,kbps\n"), 0o600))
	if _, err := Listen(config, slog.New(slog.DiscardHandler), prometheus.NewRegistry()); err == nil {
		t.Error("a node starts with a file of some other kind")
	}
}

func TestATokenWorksAsSoonAsItIsMade(t *testing.T) {
	config := Config{Addr: "127.0.0.1:0", Tokens: filepath.Join(t.TempDir(), "tokens")}
	check(t, os.WriteFile(config.Tokens, nil, 0o600))
	s := serve(t, t.Context(), config, nil)
	for _, name := range []string{"maria", "till", "script"} {
		secret, err := AddToken(config.Tokens, Token{Name: name, Rights: []Right{Ask}})
		check(t, err)
		if status, _ := call(t, http.DefaultClient, "GET", s.URL()+"/rightask", "Authorization", "Bearer "+secret); status != http.StatusOK {
			t.Errorf("the new token of %s got %d", name, status)
		}
	}
}
