package squid

import (
	"errors"
	"os"
	"testing"

	"github.com/fernway/treetop/internal/lab/testkit/fakeprocess"
	"github.com/fernway/treetop/internal/ship/cache"
)

func TestAWarningOfSquidsIsFoundAcrossARotation(t *testing.T) {
	t.Parallel()
	d := dropWarnings{Machine: cache.Machine{Root: t.TempDir()}}
	path := d.Root + "/var/log/squid/cache.log"
	const start, warning = "2027/01/09 07:00:00| Starting\n", " kid1| Logfile: daemon:/log/access.log: queue is too large; some log messages have been lost.\n"
	if err := cache.WriteFile(path, start); err != nil || !d.Last("/log/access.log").IsZero() {
		t.Fatalf("a drop at %v (%v)", d.Last("/log/access.log"), err)
	}
	err := errors.Join(os.WriteFile(path, []byte(start+"2027/01/09 07:05:00"+warning), 0o600), os.Rename(path, path+".1"), cache.WriteFile(path, start))
	if at := d.Last("/log/access.log"); err != nil || at.Minute() != 5 {
		t.Errorf("the last drop was at %v (%v)", at, err)
	}
}

func TestAWarningIsFoundThroughTheSettingsThatSquidStartedFrom(t *testing.T) {
	dir := t.TempDir()
	err := errors.Join(cache.WriteFile(dir+"/own.conf", "cache_log "+dir+"/own.log\naccess_log daemon:"+dir+"/access.log\n"),
		cache.WriteFile(dir+"/own.log", "2027/01/09 07:05:00| Logfile: daemon:"+dir+"/access.log: queue is too large; some log messages have been lost.\n"))
	fakeprocess.Start(t, "squid", "squid", "-f", dir+"/own.conf")
	if at := new(dropWarnings).Last(dir + "/access.log"); err != nil || at.Minute() != 5 {
		t.Errorf("the last drop was at %v (%v)", at, err)
	}
	other := dropWarnings{Machine: cache.Machine{Root: t.TempDir()}}
	if at := other.Last("/other/access.log"); !at.IsZero() {
		t.Errorf("another Squid's log has a drop at %v", at)
	}
}
