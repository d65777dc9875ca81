package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// A power cut keeps of a file only what was synced after it was written, and of a folder only the names that were synced after they were made.
// The commands' system calls are played against that rule.
func TestWhatThePKIAndTokenCommandsWriteSurvivesAPowerCut(t *testing.T) {
	t.Parallel()
	dir, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	trace := filepath.Join(t.TempDir(), "trace")
	// A call that another thread interrupts takes two lines, and the first has all of its arguments.
	call, path := regexp.MustCompile(`(?m)^\d+ +(\w+)\((.*)`), regexp.MustCompile(regexp.QuoteMeta(dir)+`[^">]*`)
	for _, line := range []string{
		"pki init --dir DIR/pki", "pki issue --dir DIR/pki b0 b1", "pki renew --dir DIR/pki b0", "pki renew --dir DIR/pki coordinator",
		"pki rotate --dir DIR/pki", "pki rotate --stolen --dir DIR/pki", "token --tokens DIR/tokens --rights ask maria",
	} {
		exists := map[string]bool{}
		_ = filepath.WalkDir(dir, func(name string, _ os.DirEntry, _ error) error { exists[name] = true; return nil })
		args := []string{"-f", "-y", "-s", "0", "-o", trace, "-e", "trace=/^(openat|mkdirat|write|fsync|fdatasync|linkat|renameat2?)$", launchtest.Binary(t)}
		if out, err := exec.Command(launchtest.Need(t, "strace"), append(args, strings.Fields(strings.ReplaceAll(line, "DIR", dir))...)...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", line, err, out)
		}
		calls, err := os.ReadFile(trace)
		if err != nil {
			t.Fatal(err)
		}
		unsynced, writes := map[string]bool{}, 0
		for _, c := range call.FindAllStringSubmatch(string(calls), -1) {
			switch paths := path.FindAllString(c[2], -1); {
			case paths == nil:
			case c[1] == "write":
				unsynced[paths[0]] = true
				writes++
			case strings.HasSuffix(c[1], "sync"):
				delete(unsynced, paths[0])
			case c[1] == "linkat" || strings.HasPrefix(c[1], "rename"):
				from, to := paths[0], paths[1]
				if exists[to] && (unsynced[from] || unsynced[dir+"/pki/issued.crt"]) {
					t.Errorf("%s: %s is replaced before its successor and the record of both are on the disk", line, to)
				}
				unsynced[to], unsynced[filepath.Dir(to)], unsynced[from] = unsynced[from], true, false
			case !exists[paths[0]] && (c[1] == "mkdirat" || strings.Contains(c[2], "O_CREAT")):
				exists[paths[0]], unsynced[filepath.Dir(paths[0])] = true, true
			}
		}
		if writes == 0 {
			t.Errorf("%s: the trace shows no write", line)
		}
		for name, lost := range unsynced {
			if lost {
				t.Errorf("%s: a power cut can undo what it did to %s", line, name)
			}
		}
	}
}
