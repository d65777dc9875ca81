package launchtest

import (
	"os"
	"testing"
)

// An ending stands for a test that is about to end.
type ending struct {
	testing.TB
	failed  bool
	cleanUp func()
}

func (e *ending) Failed() bool      { return e.failed }
func (e *ending) Cleanup(do func()) { e.cleanUp = do }

func TestOnlyAFailedTestKeepsItsFolder(t *testing.T) {
	for _, fails := range []bool{false, true} {
		test := &ending{TB: t}
		dir := Folder(test, t.TempDir())
		test.failed = fails
		test.cleanUp()
		if _, err := os.Stat(dir); (err == nil) != fails {
			t.Errorf("failed: %t, and of the folder: %v", fails, err)
		}
	}
}
