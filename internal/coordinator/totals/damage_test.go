package totals

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	bolterrors "go.etcd.io/bbolt/errors"
)

func TestAFileThatIsCutShortFailsWithoutAWaitAndCanBeMovedAway(t *testing.T) {
	path := filepath.Join(t.TempDir(), FileName)
	s := openAt(t, path)
	add(t, s, december, entry(1, 5, 0, 100))
	s.Close()
	if err := os.Truncate(path, 2*int64(os.Getpagesize())); err != nil {
		t.Fatal(err)
	}
	s = openAt(t, path)
	for range 3 {
		if _, err := s.Get(december, nil); err == nil || errors.Is(err, bolterrors.ErrTimeout) {
			t.Fatalf("got %v, want damage", err)
		}
	}
	if err := os.Rename(path, path+".old"); err != nil {
		t.Fatal(err)
	}
	add(t, s, december, entry(1, 5, 0, 100))
}
