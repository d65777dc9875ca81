package launchtest

import (
	"os"
	"testing"
)

// Folder makes one under parent, or with "" in the usual place, for a fault test's record and logs.
// A failure may never come again, so the folder outlasts a test that fails, or that is killed.
func Folder(t testing.TB, parent string) string {
	t.Helper()
	dir, err := os.MkdirTemp(parent, "treetop-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the record and the logs are in %s", dir)
		} else {
			os.RemoveAll(dir)
		}
	})
	return dir
}
