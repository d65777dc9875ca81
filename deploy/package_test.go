package deploy

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// A new dependency with no licence fails here, and not on the day of a release.
func TestEveryDependencyHasANotice(t *testing.T) {
	notices := exec.Command("package/notices")
	notices.Stderr = t.Output()
	out, err := notices.Output()
	if err != nil || !strings.Contains(string(out), "github.com/quic-go/quic-go@") {
		t.Errorf("the notices have %d bytes: %v", len(out), err)
	}
}

func TestThePackagesFilesExist(t *testing.T) {
	paths := regexp.MustCompile(`\b(?:deploy|docs)/[\w./-]+`).FindAllString(read(t, "package/nfpm.yaml"), -1)
	if len(paths) == 0 {
		t.Fatal("the package names no files")
	}
	for _, path := range paths {
		if _, err := os.Stat("../" + path); err != nil {
			t.Error(err)
		}
	}
}
