package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fernway/treetop/internal/knownbug"
)

// The guide has root run verify and restore on the data folder, which the service's unprivileged user owns and can
// put links in. Neither may change a file outside that folder, and verify promises to change nothing at all.
func TestALinkInADataFolderDoesNotLeadRootToEmptyAnotherFile(t *testing.T) {
	if knownbug.Open(t, 50) {
		return
	}
	for _, command := range [][]string{{"verify"}, {"restore", os.DevNull}} {
		data, outside := t.TempDir(), filepath.Join(t.TempDir(), "shadow")
		const precious = "root:x:0:0\n"
		if err := os.WriteFile(outside, []byte(precious), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := os.Symlink(outside, filepath.Join(data, "lock")); err != nil {
			t.Fatal(err)
		}
		runAsking(t.Context(), append(command, "--data", data)...)
		if text, err := os.ReadFile(outside); string(text) != precious {
			t.Errorf("after treetop %s, a file outside the data folder holds %q (%v), and not %q", command[0], text, err, precious)
		}
	}
}
