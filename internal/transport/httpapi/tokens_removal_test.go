package httpapi

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// "Delete a line and the token stops working within a second." A mistake elsewhere in the file must not keep it working.
func TestATokenWhoseLineIsGoneStopsWorkingWhateverElseIsWrongWithTheFile(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	withoutMaria := func(t *testing.T, path string) []byte {
		text, err := os.ReadFile(path)
		check(t, err)
		return regexp.MustCompile(`(?m)^maria .*\n`).ReplaceAll(text, nil)
	}
	for name, withdraw := range map[string]func(t *testing.T, path string){
		"a note is left in its place": func(t *testing.T, path string) {
			check(t, os.WriteFile(path, append(withoutMaria(t, path), "maria: withdrawn, her laptop was stolen\n"...), 0o600))
		},
		"another line has an expiry without a time": func(t *testing.T, path string) {
			text := regexp.MustCompile(`(?m)^prometheus .*`).ReplaceAll(withoutMaria(t, path), []byte("$0 2040-06-30"))
			check(t, os.WriteFile(path, text, 0o600))
		},
		"the file is removed": func(t *testing.T, path string) { check(t, os.Remove(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := Config{Tokens: filepath.Join(t.TempDir(), "tokens")}
			stolen, err := AddToken(config.Tokens, Token{Name: "maria", Rights: []Right{Ask, Admin}})
			check(t, err)
			_, err = AddToken(config.Tokens, Token{Name: "prometheus", Rights: []Right{Ask}})
			check(t, err)
			s := serve(t, t.Context(), config, nil)
			works := func() bool {
				status, _ := call(t, http.DefaultClient, "GET", s.URL()+"/rightadmin", "Authorization", "Bearer "+stolen)
				return status == http.StatusOK
			}
			if !works() {
				t.Fatal("the token never worked")
			}
			withdraw(t, config.Tokens)
			for deadline := time.Now().Add(10 * time.Second); works(); time.Sleep(100 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatal("ten seconds after its line was deleted, the token still has the right admin")
				}
			}
		})
	}
}
