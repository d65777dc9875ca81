package launchtest

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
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

// QuietDisk returns a parent for Folder that is in memory, if that has room. Other tests' syncs then cannot hold up a fleet, nor its syncs them.
func QuietDisk() string {
	const memory, room = "/dev/shm", 2 << 30
	var stat unix.Statfs_t
	if unix.Statfs(memory, &stat) == nil && stat.Bavail*uint64(stat.Bsize) >= room && unix.Access(memory, unix.W_OK) == nil {
		return memory
	}
	return os.TempDir()
}
