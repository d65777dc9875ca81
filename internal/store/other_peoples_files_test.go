package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fernway/treetop/internal/knownbug"
)

// docs/format.md: "Numbers in names have twelve digits. … Other names are not the store's, and it leaves them alone."
// The first is what logrotate's dateext makes of a file named "log".
func TestAFileWhoseNumberHasNotTwelveDigitsIsNotTheStores(t *testing.T) {
	if knownbug.Open(t, 15) {
		return
	}
	for _, name := range []string{"log-20270105", "keys-2027", "values-1"} {
		t.Run(name, func(t *testing.T) {
			opts := Options{Dir: t.TempDir(), Branch: "b1", Secret: testSecret, Counters: []string{"requests", "bytes_saved"}}
			s := mustOpen(t, opts)
			mustSend(t, s, "p", 1, one("/a", 1))
			wantError(t, s.Close(), nil)
			path := filepath.Join(opts.Dir, name)
			wantError(t, os.WriteFile(path, []byte("somebody else's\n"), 0o600), nil)

			s, err := Open(opts)
			if err != nil {
				t.Fatalf("the branch does not start: %v", err)
			}
			wantError(t, s.Close(), nil)
			if _, err := os.Stat(path); err != nil {
				t.Errorf("the store has removed it: %v", err)
			}
		})
	}
}
