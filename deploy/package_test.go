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

// Go ends a program that panics or runs out of memory with status 2, just as a mistake in its flags does.
func TestTheUnitsRestartWhateverTheStatus(t *testing.T) {
	common := read(t, "systemd/treetop-.service.d/common.conf")
	if !strings.Contains(common, "\nRestart=always\n") || strings.Contains(common, "RestartPreventExitStatus") {
		t.Errorf("a node that crashes may stay down:\n%s", common)
	}
}

func TestTheShippersReadTheTokenThatJoiningMakes(t *testing.T) {
	if unit := read(t, "systemd/treetop-ship@.service"); !strings.Contains(unit, "\nEnvironmentFile=-/etc/treetop/ship.env\n") {
		t.Errorf("the unit is:\n%s", unit)
	}
}
