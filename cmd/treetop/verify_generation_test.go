package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fernway/treetop/internal/knownbug"
	"github.com/fernway/treetop/internal/store"
)

// verify checks "every byte of a stopped branch's data folder". A branch does not start with a damaged generation file.
func TestVerifyFindsADamagedGeneration(t *testing.T) {
	if knownbug.Open(t, 87) {
		return
	}
	dir := t.TempDir()
	s, err := store.Open(store.Options{Dir: dir, Branch: "b1"})
	if err != nil {
		t.Fatal(err)
	}
	s.Close()
	if err := os.WriteFile(filepath.Join(dir, "generation"), []byte("treetop-generation-v1 3 00000000\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if code, stdout, _ := runAsking(t.Context(), "verify", "--data", dir); code == 0 {
		t.Errorf("verify says: %s", stdout)
	}
}
