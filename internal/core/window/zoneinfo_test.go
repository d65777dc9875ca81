package window

import (
	"archive/zip"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// Go reads ZONEINFO once, as it would the machine's own zones, so the test starts itself again.
func TestAMachinesOwnZonesMoveNoMidnight(t *testing.T) {
	if os.Getenv("TREETOP_TEST_ZONES") == "" {
		tier.Slow(t)
		zones, _ := zip.NewReader(strings.NewReader(zoneinfo), int64(len(zoneinfo)))
		other, _ := fs.ReadFile(zones, "Asia/Dhaka")
		dir := t.TempDir()
		if err := os.Mkdir(filepath.Join(dir, "Asia"), 0o700); err != nil {
			t.Fatal(err)
		} else if err := os.WriteFile(filepath.Join(dir, "Asia/Almaty"), other, 0o600); err != nil {
			t.Fatal(err)
		}
		child := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		child.Env = append(os.Environ(), "TREETOP_TEST_ZONES=1", "ZONEINFO="+dir)
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	for _, name := range []string{"Asia/Almaty", "posix/Asia/Almaty"} {
		start := Zones{Zone: name}.Calendar(3600).Start(dateOn(2026, 12, 1))
		if got := time.Unix(start, 0).UTC().Format(time.DateTime); got != "2026-11-30 19:00:00" {
			t.Errorf("December starts in %s at %s UTC", name, got)
		}
	}
}

func TestOnlyAZonesNameIsTaken(t *testing.T) {
	for _, name := range []string{"Local", "localtime", "Europe", "/etc/localtime", "../UTC", "europe/berlin"} {
		if _, err := LoadZone(name); err == nil {
			t.Errorf("%q is taken for a zone", name)
		}
	}
}
