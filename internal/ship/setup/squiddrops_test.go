package setup

import (
	"errors"
	"os"
	"testing"
)

func TestAWarningOfSquidsIsFoundAcrossARotation(t *testing.T) {
	t.Parallel()
	d := SquidDrops{Machine: Machine{Root: t.TempDir()}}
	path := d.Root + "/var/log/squid/cache.log"
	const start, warning = "2027/01/09 07:00:00| Starting\n", " kid1| Logfile: daemon:/log/access.log: queue is too large; some log messages have been lost.\n"
	if err := write(path, start); err != nil || !d.Last("/log/access.log").IsZero() {
		t.Fatalf("a drop at %v (%v)", d.Last("/log/access.log"), err)
	}
	err := errors.Join(os.WriteFile(path, []byte(start+"2027/01/09 07:05:00"+warning), 0o600), os.Rename(path, path+".1"), write(path, start))
	if at := d.Last("/log/access.log"); err != nil || at.Minute() != 5 {
		t.Errorf("the last drop was at %v (%v)", at, err)
	}
}
